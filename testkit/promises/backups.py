"""Takes backups under load, restores them into new clusters with interruptions, and reads what they hold."""

import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import count, cycle, product

from cluster import Cluster, ClusterLauncher, Node
from history import classify_outcomes
from roaring import CHUNK_SIZE
from transport import Response, send_and_disconnect, send_request, send_until_success, wait_until
from workload import read_everything, read_suppressed_users
from writers import ALL_SLOTS, Session, list_slot_ids

RESTORE_PATH = "/v1/admin/restore"
RESTORE_TIMEOUT_SECONDS = 60
# A restore of this size would end before a client can interrupt it.
LINK_DELAY_SECONDS = 0.03
# No backup holds a user of this chunk.
FIRST_NEW_USER_ID = 2**62
# How long an interrupted restore gets to do harm after its node has returned.
OBSERVATION_SECONDS = 3


@dataclass(frozen=True)
class Backup:
    name: str
    start_time: float
    end_time: float
    user_count: int


class BackupClient:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.backups: list[Backup] = []
        self.numbers = count()

    def take_backup(self) -> None:
        """A backup that fails must be complete or must not verify."""
        name = f"backup-{next(self.numbers)}"
        body = {"name": name, "timeout_ms": random.choice((100, 10_000, 10_000))}
        response = self.session.send_to_any_node("/v1/admin/backup", body)
        start_time = response.start_time
        if not self.session.history.record_response("/v1/admin/backup", response, (409,)):
            response = self.session.send_to_any_node("/v1/admin/backup/verify", {"name": name})
        if response.status == 200:
            self.backups.append(Backup(name, start_time, response.end_time, response.parse_json()["user_count"]))


class RestoreCheck:
    """One restore into an empty cluster of three nodes, beside counts through every node and writes."""

    def __init__(self, source: Session, cluster: Cluster, backup: Backup) -> None:
        self.cluster = cluster
        self.backup = backup
        self.session = replace(source, urls=[node.url for node in cluster.nodes], stop_event=threading.Event())
        self.history = source.history
        # The reads are compared with the time of the backup. audience_check.py restores with the later erasures.
        self.body = {"name": backup.name, "timeout_ms": 15_000, "skip_erasures": True, "new_data_set": True}
        self.new_tag = source.prefix + "during-restore"
        self.executor = ThreadPoolExecutor(2)
        self.has_started = threading.Event()
        self.was_restored = threading.Event()
        self.new_user_ids = count(FIRST_NEW_USER_ID)
        self.acknowledged_ids: set[int] = set()
        self.rejected_ids: set[int] = set()

    def check_restore(self, interrupt: "Interruption") -> None:
        first, second, third = random.sample(self.cluster.nodes, 3)
        threads = [self.session.start_loop(self.probe_start, 0.002), self.session.start_loop(self.add_new_user, 0.005)]
        threads += [self.session.start_loop(self.probe_user_count, 0.02) for _ in range(6)]
        node_ids = [node.node_id for node in self.cluster.nodes]
        self.cluster.network.set_delays(dict.fromkeys(product(node_ids, node_ids), LINK_DELAY_SECONDS))
        try:
            interrupt(self, first, third)
            wait_until(lambda: self.repeat_restore(second), RESTORE_TIMEOUT_SECONDS, "a repeated restore to finish")
            self.session.stop_event.set()
            self.cluster.network.set_delays({})
            self.check_content(second)
            self.check_deletion(second, first)
        finally:
            self.session.stop_event.set()
            first.send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
        query = {"expression": self.new_tag, "allow_unknown_tags": True, "limit": CHUNK_SIZE}
        response = send_until_success(second.url, "/v1/users", query)
        user_ids = set(map(int, response.parse_json()["user_ids"]))
        wrong_ids = sorted((self.acknowledged_ids - user_ids) | (self.rejected_ids & user_ids))
        self.history.record_comparison("restore", "lost or rejected writes", response, wrong_ids, [])
        read_suppressed_users(self.session, second.url, (self.backup.start_time, self.backup.end_time))

    def start_restore(self, node: Node) -> None:
        self.executor.submit(send_request, node.url, RESTORE_PATH, self.body)
        self.wait_for_interruption()

    def wait_for_interruption(self) -> None:
        """Returns at a random moment of the loading or the verification."""
        self.has_started.wait(RESTORE_TIMEOUT_SECONDS)
        time.sleep(random.uniform(0, random.choice((0.2, 1, 3))))

    def disconnect_client(self, coordinator: Node, other: Node) -> None:
        """Another client restores the same backup at the same time."""
        send_and_disconnect(coordinator.url, RESTORE_PATH, self.body, self.wait_for_interruption)
        self.executor.submit(send_request, other.url, RESTORE_PATH, self.body)

    def pause_coordinator(self, coordinator: Node, _: Node) -> None:
        """It stays paused until another restore has finished and users have been deleted."""
        self.start_restore(coordinator)
        self.session.urls.remove(coordinator.url)
        coordinator.send_signal(signal.SIGSTOP)

    def kill_coordinator(self, coordinator: Node, other: Node) -> None:
        """The other node is cut off, so it misses the start of the restore."""
        links = {(other.node_id, node.node_id) for node in self.cluster.nodes}
        self.session.urls.remove(other.url)
        self.cluster.network.set_cuts(links | {(receiver, sender) for sender, receiver in links})
        # The other two elect new leaders first.
        time.sleep(OBSERVATION_SECONDS)
        self.start_restore(coordinator)
        coordinator.kill_process()
        self.cluster.network.set_cuts(set())
        self.session.urls.append(other.url)
        coordinator.start_process()
        time.sleep(OBSERVATION_SECONDS)

    def repeat_restore(self, node: Node) -> bool:
        """A conflict means that another restore is running or has finished."""
        self.history.record_response(RESTORE_PATH, send_request(node.url, RESTORE_PATH, self.body), (409,))
        response = self.count_restored_users(node.url)
        return response.status == 200 and response.parse_json()["count"] > 0

    def probe_start(self) -> None:
        if not self.has_started.is_set():
            query = {"expression": "ALL", "from_id": FIRST_NEW_USER_ID, "to_id": FIRST_NEW_USER_ID + CHUNK_SIZE}
            # A count waits for the end of a restore until its timeout.
            response = self.session.send_to_any_node("/v1/count", {**query, "timeout_ms": 200})
            if response.status == 503 and "restor" in response.parse_json()["detail"]:
                self.has_started.set()

    def add_new_user(self) -> None:
        """A write before the start would make the cluster non-empty, and the restore would rightly be refused."""
        if self.has_started.is_set():
            user_id = next(self.new_user_ids)
            update = {"op": "add", "tag": self.new_tag, "user_ids": [user_id]}
            response = self.session.send_to_any_node("/v1/updates", {"updates": [update], "timeout_ms": 300})
            if self.history.record_response("write in a restore", response):
                self.acknowledged_ids.add(user_id)
            elif classify_outcomes(response, [self.session.locate_user(user_id)]) == ["rejected"]:
                self.rejected_ids.add(user_id)

    def count_restored_users(self, url: str) -> Response:
        query = {"expression": f"NOT {self.new_tag}", "allow_unknown_tags": True, "timeout_ms": 1000}
        return send_request(url, "/v1/count", query)

    def probe_user_count(self) -> None:
        was_restored = self.was_restored.is_set()
        response = self.count_restored_users(random.choice(self.session.urls))
        # After the stop, users are deleted.
        if self.history.record_response("count in a restore", response) and not self.session.stop_event.is_set():
            user_count = response.parse_json()["count"]
            # The cluster is empty before the restore, and never again once a count has seen its users.
            if user_count or was_restored:
                self.was_restored.set()
                self.history.record_comparison("restore", "known users", response, user_count, self.backup.user_count)

    def check_content(self, node: Node) -> None:
        """The checker judges these reads as if they had run on the first cluster during the backup."""
        read_everything(self.session, node.url, (self.backup.start_time, self.backup.end_time))
        response = self.count_restored_users(node.url)
        user_count = response.parse_json().get("count")
        self.history.record_comparison("backup", "known users", response, user_count, self.backup.user_count)

    def check_deletion(self, node: Node, first_coordinator: Node) -> None:
        user_ids = list_slot_ids(ALL_SLOTS)
        send_until_success(node.url, "/v1/users/delete", {"user_ids": user_ids})
        first_coordinator.send_signal(signal.SIGCONT)
        response = send_request(node.url, RESTORE_PATH, self.body)
        self.history.record_comparison("restore", "a restore after a finished one", response, response.status, 409)
        expected = self.backup.user_count - len(user_ids)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            response = self.count_restored_users(node.url)
            actual = response.parse_json()["count"] if response.status == 200 else None
            self.history.record_comparison("restore", "known users after a deletion", response, actual, expected)
            time.sleep(0.1)


Interruption = Callable[[RestoreCheck, Node, Node], None]


def check_backups(session: Session, backups: list[Backup], launcher: ClusterLauncher) -> None:
    interruptions = RestoreCheck.disconnect_client, RestoreCheck.pause_coordinator, RestoreCheck.kill_coordinator
    shuffled = random.sample(backups, len(backups))
    for interrupt, backup in zip(interruptions, cycle(shuffled)):
        print(time.strftime("%T"), f"restoring {backup.name} with {interrupt.__name__}", flush=True)
        with session.history.record_timeout(), launcher.start_cluster(3) as cluster:
            RestoreCheck(session, cluster, backup).check_restore(interrupt)
