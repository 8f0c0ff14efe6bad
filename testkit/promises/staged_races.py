"""Races of a few messages, staged on a quiet range by holding links. Random faults almost never hit them."""

import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import Cluster, Node
from roaring import CHUNK_SIZE
from transport import Response, send_request, send_until_success
from writers import Session

# A round misses its race if a heartbeat or the balancer interferes.
ROUND_COUNT = 5
# An entry above 256 KiB commits in two messages to each follower. A chunk of this many IDs takes 8 KiB.
IDS_PER_CHUNK = 4000
LARGE_WRITE_CHUNK_COUNT = 40
# Long enough to cut a link between an acknowledgment and the messages that were sent with it.
LINK_DELAY_SECONDS = 0.03
# Replicas report their log position to each other every second.
WITNESS_SECONDS = 2.5
# A restart with its wait for unreachable peers, and an election.
RESTART_SECONDS = 8
LOG_FILES = "wal-*"


class StagedRaces:
    def __init__(self, cluster: Cluster, session: Session) -> None:
        self.cluster = cluster
        self.network = cluster.network
        self.session = session
        self.first_id = 0
        self.tag = ""

    def run_races(self) -> None:
        races: list[Callable[..., None]] = [self.restore_block_snapshot, self.erase_log_end] * 2
        races += [self.isolate_leader_after_acknowledgment, self.deliver_parent_after_right_half] * ROUND_COUNT
        for race in races:
            try:
                race(*self.create_range())
            finally:
                self.network.set_cuts(set())
                self.network.set_delays({})
            self.cluster.wait_for_recovery()

    def create_range(self) -> list[Node]:
        """Returns the leader of a new range, its two followers, and then the other nodes."""
        self.first_id = random.randrange(2**20, 2**30) << 24
        self.tag = f"{self.session.prefix}staged:{self.first_id}"
        url = self.cluster.nodes[0].url
        for at_id in (self.first_id, self.first_id + 2**23):
            send_until_success(url, "/v1/admin/split", {"at_id": at_id})
        self.add_users(url, [self.first_id, self.first_id + CHUNK_SIZE])
        time.sleep(1)
        self.cluster.wait_for_recovery()
        entry = self.find_range(url, self.first_id)
        nodes = random.sample(self.cluster.nodes, len(self.cluster.nodes))
        return sorted(nodes, key=lambda node: (node.node_id != entry["leader"], node.node_id not in entry["replicas"]))

    def isolate_leader_after_acknowledgment(self, leader: Node, follower: Node, *others: Node) -> None:
        """The followers answer without the leader, and must already know that the write is committed."""
        user_ids = [
            self.first_id + chunk_index * CHUNK_SIZE + offset
            for chunk_index in range(LARGE_WRITE_CHUNK_COUNT)
            for offset in range(IDS_PER_CHUNK)
        ]
        links = {(leader.node_id, node.node_id) for node in (follower, *others)}
        self.network.set_delays(dict.fromkeys(links, LINK_DELAY_SECONDS))
        self.add_users(leader.url, user_ids)
        self.network.set_cuts(links)
        self.compare_count("exactness", self.count_users(follower.url), len(user_ids))

    def deliver_parent_after_right_half(self, leader: Node, follower: Node, *others: Node) -> None:
        """A count accepts the right half of a split, and only then the delayed evaluation of the whole range."""
        if len(others) < 3:
            return
        _, coordinator, target = others[:3]
        right_id = self.first_id + CHUNK_SIZE
        right_half = {"from_id": right_id, "to_id": right_id + CHUNK_SIZE}
        # With a short timeout, the administration does not wait for a controller that is behind a cut link.
        options = {"timeout_ms": 1000}
        self.network.set_cuts({(node.node_id, coordinator.node_id) for node in (leader, follower)})
        with ThreadPoolExecutor(1) as executor:
            count = executor.submit(self.count_users, coordinator.url)
            time.sleep(0.1)
            send_request(target.url, "/v1/admin/split", {"at_id": right_id, **options})
            # The right half then has a majority that the coordinator hears, and the left half has none.
            move = {"range_id": right_id // CHUNK_SIZE, "from_node": follower.node_id, "to_node": target.node_id}
            send_request(target.url, "/v1/admin/move", {**move, **options})
            # This count tells the coordinator the new route, and the first one retries within 0.1 s.
            send_request(coordinator.url, "/v1/count", {"expression": "ALL", **right_half, "timeout_ms": 300})
            time.sleep(0.3)
            self.network.set_cuts({(follower.node_id, coordinator.node_id)})
            self.compare_count("no double counting", count.result(), 2)

    def restore_block_snapshot(self, leader: Node, restored: Node, laggard: Node, *_: Node) -> None:
        """A follower returns with old files of unchanged identity, beside a replica that missed the last write."""
        snapshot = restored.volume / "snapshot"
        restored.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        contents = link_files(restored.data_directory, snapshot)
        restored.send_signal(signal.SIGCONT)
        self.add_users(leader.url, [self.first_id + 1])
        time.sleep(WITNESS_SECONDS)
        self.network.set_cuts({(leader.node_id, laggard.node_id)})
        self.add_users(leader.url, [self.first_id + 2])
        restored.kill_process()
        leader.kill_process()
        for path, content in contents.items():
            path.write_bytes(content)
        shutil.rmtree(restored.data_directory)
        snapshot.rename(restored.data_directory)
        restored.delete_shared_memory()
        restored.start_process()
        self.count_without_leader(leader, laggard, 4)

    def erase_log_end(self, leader: Node, damaged: Node, laggard: Node, *others: Node) -> None:
        """A follower's log loses its last batches, of which only the stopped leader has heard."""
        self.network.set_cuts({(damaged.node_id, node.node_id) for node in others})
        laggard.kill_process()
        time.sleep(0.2)
        damaged.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        contents = {path: path.read_bytes() for path in damaged.data_directory.glob(LOG_FILES)}
        if not contents:
            raise FileNotFoundError(f"{damaged.data_directory} has no file {LOG_FILES}")
        damaged.send_signal(signal.SIGCONT)
        self.add_users(leader.url, [self.first_id + 1])
        damaged.kill_process()
        leader.kill_process()
        for path in damaged.data_directory.glob(LOG_FILES):
            path.write_bytes(contents.get(path, b""))
        damaged.delete_shared_memory()
        damaged.start_process()
        laggard.start_process()
        self.count_without_leader(leader, laggard, 3)

    def count_without_leader(self, leader: Node, laggard: Node, expected_count: int) -> None:
        """Counts through `laggard` while `leader` is stopped, and again after its restart."""
        deadline = time.monotonic() + RESTART_SECONDS
        while time.monotonic() < deadline:
            self.compare_count("durability", self.count_users(laggard.url), expected_count)
            time.sleep(0.2)
        self.network.set_cuts(set())
        leader.start_process()
        self.cluster.wait_for_recovery()
        self.compare_count("durability", self.count_users(laggard.url), expected_count)

    def find_range(self, url: str, first_id: int) -> Any:
        ranges = send_until_success(url, "/v1/ranges").parse_json()["ranges"]
        return [entry for entry in ranges if entry["from_id"] <= first_id][-1]

    def add_users(self, url: str, user_ids: list[int]) -> None:
        send_until_success(url, "/v1/updates", {"updates": [{"op": "add", "tag": self.tag, "user_ids": user_ids}]})

    def count_users(self, url: str) -> Response:
        interval = {"from_id": self.first_id, "to_id": self.first_id + 2**23}
        return send_request(url, "/v1/count", {"expression": self.tag, **interval, "timeout_ms": 3000})

    def compare_count(self, promise: str, response: Response, expected_count: int) -> None:
        """An error is allowed, since links are cut."""
        if self.session.history.record_response("staged count", response):
            count = response.parse_json()["count"]
            self.session.history.record_comparison(promise, "staged race", response, count, expected_count)


def link_files(source: Path, target: Path) -> dict[Path, bytes]:
    """Hard links keep each file's identity. Returns the present content by link."""
    shutil.copytree(source, target, copy_function=os.link)
    return {path: path.read_bytes() for path in target.rglob("*") if path.is_file()}
