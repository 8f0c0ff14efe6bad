"""Upgrades data and restores a backup that an earlier release has written; see docs/fault-testing.md."""

import argparse
import random
import signal
import sys
from collections import defaultdict
from copy import deepcopy
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlencode

from checker import check_history
from cluster import Cluster, ClusterLauncher, cut_power
from history import CELLS, History
from kafka import CHECKOUT
from recovery_check import print_report
from roaring import CHUNK_SIZE
from scenario import start_nodes, stop_orderly, wait_for_probe
from transport import send_until_success
from user_ids import UserId, compute_position, generate_sparse_id

DENSE_USER_COUNT = 8 * CHUNK_SIZE
SPARSE_USER_COUNT = 30_000
TAGS = [*(f"tag:{index}" for index in range(24)), "bought shoes", "région:日本"]
UPDATES_PER_ROUND = 60
BACKUP_NAME = "earlier"


@dataclass
class Model:
    members: dict[str, set[UserId]] = field(default_factory=lambda: defaultdict(set))
    known: set[UserId] = field(default_factory=set)
    suppressed: set[UserId] = field(default_factory=set)

    def add_users(self, tag: str, user_ids: list[UserId]) -> None:
        added_ids = set(user_ids) - self.suppressed
        self.members[tag] |= added_ids
        self.known |= added_ids


class ReleaseClient:
    """Uses only requests that release 0.1.0 has, apart from suppression."""

    def __init__(self, history: History, id_type: str, has_suppression: bool) -> None:
        self.history = history
        self.has_suppression = has_suppression
        self.model = Model()
        self.sequence = 0
        if id_type == "string":
            self.user_ids: list[UserId] = [f"user-{random.getrandbits(64):016x}" for _ in range(SPARSE_USER_COUNT)]
        else:
            sparse_ids = [generate_sparse_id("snowflake") for _ in range(SPARSE_USER_COUNT)]
            self.user_ids = [*range(DENSE_USER_COUNT), *sorted({*sparse_ids, *CELLS[-3:]}, key=int)]

    def draw_users(self, max_size: int) -> list[UserId]:
        """Returns adjacent or scattered users, for every kind of container."""
        size = min(random.randint(1, random.choice((10, max_size // 30, max_size))), len(self.user_ids) // 2)
        start_index = random.randrange(len(self.user_ids) - size)
        return random.choice((self.user_ids[start_index : start_index + size], random.sample(self.user_ids, size)))

    def write_round(self, url: str) -> None:
        model = self.model
        for tag in TAGS:
            user_ids = self.draw_users(150_000)
            content = "".join(f"{user_id}\n" for user_id in ("user_id", *user_ids)).encode()
            send_until_success(url, "/v1/import?" + urlencode({"format": "csv", "tag": tag}), content)
            model.add_users(tag, user_ids)
        position = compute_position(random.choice(self.user_ids))
        send_until_success(url, "/v1/admin/split", {"at_id": max(1, position // CHUNK_SIZE) * CHUNK_SIZE})
        saved, dropped, left, right = random.sample(TAGS, 4)
        send_until_success(url, "/v1/tags/save", {"tag": saved, "expression": f'"{left}" AND NOT "{right}"'})
        model.members[saved] = model.members[left] - model.members[right]
        send_until_success(url, "/v1/tags/drop", {"tag": dropped})
        del model.members[dropped]
        for options in [{}, {"suppress": True}] if self.has_suppression else [{}]:
            user_ids = self.draw_users(3000)
            send_until_success(url, "/v1/users/delete", {"user_ids": user_ids} | options)
            for users in (model.known, *model.members.values()):
                users.difference_update(user_ids)
            model.suppressed.update(user_ids if options else ())
        for _ in range(UPDATES_PER_ROUND):
            self.update_tag(url, random.choice(("add", "remove")), self.draw_users(5000))

    def update_tag(self, url: str, op: str, user_ids: list[UserId]) -> None:
        tag = random.choice(list(self.model.members))
        self.sequence += 1
        updates = [{"op": op, "tag": tag, "user_ids": user_ids}]
        send_until_success(url, "/v1/updates", {"updates": updates, "producer_id": "check", "sequence": self.sequence})
        if op == "add":
            self.model.add_users(tag, user_ids)
        else:
            self.model.members[tag] -= set(user_ids)

    def check_content(self, cluster: Cluster, situation: str) -> None:
        print(situation, flush=True)
        for node in cluster.nodes:
            response = send_until_success(node.url, "/v1/tags")
            sizes = {entry["tag"]: entry["count"] for entry in response.parse_json()["tags"]}
            expected_sizes = {tag: len(users) for tag, users in self.model.members.items()}
            self.history.record_comparison(situation, "tag sizes", response, sizes, expected_sizes)
        audiences = {f'"{tag}"': users for tag, users in self.model.members.items()} | {"ALL": self.model.known}
        for expression, users in audiences.items():
            response = send_until_success(random.choice(cluster.nodes).url, "/v1/export", {"expression": expression})
            difference = set(response.body.decode().split()) ^ set(map(str, users))
            self.history.record_comparison(situation, f"wrong users of {expression}", response, difference, set())

    def check_new_writes(self, cluster: Cluster, situation: str) -> None:
        url = cluster.nodes[0].url
        self.update_tag(url, "add", [*self.model.suppressed, *self.draw_users(100)])
        self.write_round(url)
        self.check_content(cluster, f"writes after the {situation}")
        cut_power(cluster.nodes)
        start_nodes(cluster.nodes)
        cluster.wait_for_recovery()
        self.check_content(cluster, f"reboot after the {situation}")


def check_release(arguments: argparse.Namespace, history: History) -> None:
    launcher = ClusterLauncher(arguments.release, arguments.work_dir.resolve(), arguments.base_port, arguments.id_type)
    client = ReleaseClient(history, arguments.id_type, not arguments.no_suppression)
    with launcher.start_cluster(3) as cluster:
        url = cluster.nodes[0].url
        client.write_round(url)
        # The restart leaves data in segment files as well as in the log.
        stop_orderly(cluster.nodes)
        start_nodes(cluster.nodes)
        cluster.wait_for_recovery()
        client.write_round(url)
        send_until_success(url, "/v1/admin/backup", {"name": BACKUP_NAME})
        backup_model = deepcopy(client.model)
        client.write_round(url)
        client.check_content(cluster, "earlier release")
        cluster.wait_for_recovery()
        stop_orderly(cluster.nodes[1:])
        cluster.nodes[0].kill_process()
        launcher.program = arguments.program
        for node in cluster.nodes:
            node.command[0] = str(arguments.program)
        start_nodes(cluster.nodes)
        wait_for_probe(cluster.nodes, "/readyz/voters")
        client.check_content(cluster, "upgrade")
        client.check_new_writes(cluster, "upgrade")
    client.model = backup_model
    with launcher.start_cluster(3) as cluster:
        send_until_success(cluster.nodes[0].url, "/v1/admin/restore", {"name": BACKUP_NAME})
        client.check_content(cluster, "restore")
        client.check_new_writes(cluster, "restore")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, required=True, help="the program of an earlier release")
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for data and logs")
    parser.add_argument("--base-port", type=int, required=True, help="the first of 18 ports")
    parser.add_argument("--id-type", choices=("integer", "string"), default="integer")
    parser.add_argument("--no-suppression", action="store_true", help="for release 0.1.0, which lacks it")
    parser.add_argument("--program", type=Path, default=CHECKOUT / "bin" / "orthant")
    arguments = parser.parse_args()
    arguments.work_dir.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    history = History()
    with history.record_timeout():
        check_release(arguments, history)
    check_counts, violations = check_history(history.events, CELLS)
    print_report(history, check_counts, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
