"""The whole cluster returns to an earlier state, and the Kafka consumers replay what it lacks."""

import random
import signal
import time

from cluster import Node, cut_power
from history import CELLS
from kafka import ERASURE_PARTITION
from roaring import CHUNK_SIZE
from scenario import (
    LOAD_SECONDS,
    SERVICE_TIMEOUT_SECONDS,
    Scenario,
    Testbed,
    copy_disk,
    restore_disk,
    start_nodes,
)
from transport import Response, send_request, send_until_success, wait_until


def roll_back_cluster(testbed: Testbed, nodes: list[Node]) -> None:
    """All nodes start from copies that were taken while all were stopped. The consumers keep running."""
    kept_time = time.monotonic()
    cut_power(nodes)
    copies = [copy_disk(node) for node in nodes]
    start_nodes(nodes)
    testbed.expect_service(nodes, "after a power loss")
    time.sleep(3 * LOAD_SECONDS)
    with testbed.accept_loss(CELLS, kept_time):
        cut_power(nodes)
        for node, copy in zip(nodes, copies, strict=True):
            restore_disk(node, copy)
        start_nodes(nodes)
        testbed.expect_service(nodes, "on copied disks")


class ErasureCheck:
    """Users are erased through the API between two records. A replay must apply only the second to them."""

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.client = testbed.sequences.client
        self.prefix = f"{self.client.session.prefix}erasure-{time.monotonic_ns()}/"
        # No other client uses the chunks after the cells from 2^32 on.
        first_ids = [cell + CHUNK_SIZE + random.randrange(CHUNK_SIZE - 4) for cell in CELLS[-3:-1]]
        self.kept_ids, self.erased_ids, self.returning_ids, self.suppressed_ids = (
            [first_id + offset for first_id in first_ids] for offset in range(4)
        )

    def erase_users(self) -> None:
        user_ids = self.kept_ids + self.erased_ids + self.returning_ids + self.suppressed_ids
        self.produce_record("before", user_ids)
        self.wait_for_members("before")
        for ids, suppresses in ((self.erased_ids + self.returning_ids, False), (self.suppressed_ids, True)):
            self.send_until_success("/v1/users/delete", {"user_ids": ids, "suppress": suppresses})
        self.produce_record("after", self.returning_ids + self.suppressed_ids)
        self.check_tags("before the restore")

    def check_tags(self, situation: str) -> None:
        for tag, expected in (("after", self.returning_ids), ("before", self.kept_ids)):
            self.testbed.record_comparison("erasure", f"{tag!r} {situation}", self.wait_for_members(tag), expected)

    def produce_record(self, tag: str, user_ids: list[int]) -> None:
        record = {"op": "add", "tag": self.prefix + tag, "user_ids": user_ids}
        self.testbed.sequences.broker.produce_records(ERASURE_PARTITION, [record])

    def wait_for_members(self, tag: str) -> list[int]:
        """Returns the members once the ranges of both cells have one."""

        def list_members() -> list[int]:
            query = {"expression": self.prefix + tag, "allow_unknown_tags": True}
            return list(self.send_until_success("/v1/users", query).parse_json()["user_ids"])

        wait_until(lambda: len({each // CHUNK_SIZE for each in list_members()}) == 2, SERVICE_TIMEOUT_SECONDS, tag)
        return list_members()

    def send_until_success(self, path: str, body: object) -> Response:
        return send_until_success(self.client.session.urls[0], path, body)


def restore_backup(testbed: Testbed, nodes: list[Node]) -> None:
    """The backup is taken under load, and the new cluster has other ranges."""
    kept_time = time.monotonic()
    body = {"name": f"backup-{time.monotonic_ns()}", "timeout_ms": 15_000}
    wait_until(
        lambda: send_request(nodes[0].url, "/v1/admin/backup", body).status == 200, SERVICE_TIMEOUT_SECONDS, "a backup"
    )
    erasure_check = ErasureCheck(testbed)
    erasure_check.erase_users()
    time.sleep(3 * LOAD_SECONDS)
    with testbed.consumer_lock, testbed.workload.placement_lock, testbed.accept_loss(CELLS, kept_time):
        testbed.stop_consumers(signal.SIGKILL)
        testbed.cluster.stop_nodes()
        testbed.cluster = testbed.exit_stack.enter_context(testbed.launcher.start_cluster(len(nodes)))
        response = send_request(testbed.cluster.nodes[0].url, "/v1/admin/restore", body)
        testbed.workload.session.history.record_comparison("restore", "status", response, response.status, 200)
        testbed.route_clients(testbed.cluster.nodes)
        testbed.start_consumers()
    erasure_check.check_tags("after the replay")


SCENARIOS: dict[str, Scenario] = {"cluster_rollback": roll_back_cluster, "restore": restore_backup}
