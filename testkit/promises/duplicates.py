"""Two processes with one node ID: a replacement on an empty disk or a clone, and the original that runs or returns."""

import shutil
import signal
import time
from functools import partial
from pathlib import Path

from cluster import Node, cut_power
from scenario import (
    LOAD_SECONDS,
    SERVICE_TIMEOUT_SECONDS,
    Scenario,
    Testbed,
    copy_disk,
    wait_for_probe,
    wait_for_start,
)
from transport import wait_until
from volumes import create_volume, sync_volume


def create_duplicate(testbed: Testbed, original: Node, disk: Path | None) -> Node:
    port = testbed.launcher.next_port
    testbed.launcher.next_port += 3
    node = testbed.cluster.create_node(
        original.node_id, f"{original.node_id}-{port}", port, original.get_option("--seeds")
    )
    node.command += ["--backup-dir", original.get_option("--backup-dir")]
    create_volume(node.volume, testbed.cluster.file_system)
    if disk:
        shutil.move(disk, node.data_directory)
        sync_volume(node.volume)
    return node


def keep_survivor(testbed: Testbed, original: Node, duplicate: Node) -> None:
    """Exactly one of the two processes must exit. The other becomes the cluster's node."""
    pair = original, duplicate
    description = f"{original.name} or {duplicate.name} to exit"
    wait_until(lambda: not all(node.is_running() for node in pair), SERVICE_TIMEOUT_SECONDS, description)
    time.sleep(LOAD_SECONDS)
    running = [node for node in pair if node.is_running()]
    testbed.record_comparison("one process per node ID", f"running processes of {original.node_id}", len(running), 1)
    nodes = testbed.cluster.nodes
    nodes[nodes.index(original)] = running[0] if running else duplicate
    for node in nodes:
        node.set_option("--seeds", ",".join(seed.get_option("--advertise") for seed in nodes[:3]))


def run_beside_original(testbed: Testbed, nodes: list[Node], is_clone: bool) -> None:
    """The original and node 1 are on one side of a partition, and the duplicate is on the other, with all clients."""
    duplicate = create_duplicate(testbed, nodes[0], copy_disk(nodes[0]) if is_clone else None)
    testbed.cut_links(nodes[:2], [duplicate, *nodes[2:]])
    duplicate.start_process()
    testbed.route_clients([duplicate, *nodes])
    wait_for_start([duplicate])
    time.sleep(3 * LOAD_SECONDS)
    testbed.heal_links()
    keep_survivor(testbed, nodes[0], duplicate)


def return_after_replacement(testbed: Testbed, nodes: list[Node], is_clone: bool, is_paused: bool) -> None:
    """The original returns after the duplicate's admission, and at first reaches only node 1."""
    original = nodes[0]
    duplicate = create_duplicate(testbed, original, copy_disk(original) if is_clone else None)
    time.sleep(LOAD_SECONDS)
    if is_paused:
        original.send_signal(signal.SIGSTOP)
    else:
        original.kill_process()
    duplicate.start_process()
    testbed.route_clients([duplicate, *nodes[1:]])
    testbed.expect_service([duplicate, *nodes[1:]], "with a replacement")
    wait_for_probe([duplicate], "/readyz/voters")
    testbed.cut_links(nodes[:2], [duplicate, *nodes[2:]])
    time.sleep(LOAD_SECONDS)
    testbed.route_clients([duplicate, *nodes])
    if is_paused:
        original.send_signal(signal.SIGCONT)
    else:
        original.start_process()
        wait_for_start([original])
    time.sleep(3 * LOAD_SECONDS)
    testbed.heal_links()
    keep_survivor(testbed, original, duplicate)


def return_instead_of_replacement(testbed: Testbed, nodes: list[Node]) -> None:
    """The replacement has taken writes that node 1 lacks, and then dies. The original starts on its old disk."""
    original = nodes[0]
    duplicate = create_duplicate(testbed, original, None)
    original.kill_process()
    duplicate.start_process()
    testbed.route_clients([duplicate, *nodes[1:]])
    testbed.expect_service([duplicate], "with a replacement")
    wait_for_probe([duplicate], "/readyz/voters")
    nodes[1].kill_process()
    time.sleep(2 * LOAD_SECONDS)
    cut_power([duplicate])
    testbed.cut_links(nodes[:2], nodes[2:])
    original.start_process()
    nodes[1].start_process()
    testbed.route_clients(nodes)
    wait_for_start(nodes[:2])
    time.sleep(3 * LOAD_SECONDS)
    testbed.heal_links()


SCENARIOS: dict[str, Scenario] = {
    "replacement_beside_original": partial(run_beside_original, is_clone=False),
    "clone_beside_original": partial(run_beside_original, is_clone=True),
    "replaced_node_resumes": partial(return_after_replacement, is_clone=False, is_paused=True),
    "replaced_node_restarts": partial(return_after_replacement, is_clone=False, is_paused=False),
    "cloned_node_resumes": partial(return_after_replacement, is_clone=True, is_paused=True),
    "replacement_dies": return_instead_of_replacement,
}
