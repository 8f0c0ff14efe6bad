"""The situations of "After a reboot" in docs/guarantees.md. None of them needs an operator."""

import random
import signal
import time

from cluster import Node, cut_power
from faults import DEAD_NODE_SECONDS, FaultInjector
from scenario import (
    LOAD_SECONDS,
    Scenario,
    Testbed,
    copy_disk,
    erase_disk,
    restore_disk,
    start_nodes,
    stop_orderly,
    wait_for_probe,
    wait_for_start,
)


def reboot_node(testbed: Testbed, nodes: list[Node]) -> None:
    cut_power(nodes[:1])
    testbed.expect_service(nodes[1:], "beside a rebooting node")
    start_nodes(nodes[:1])


def reboot_in_turn(testbed: Testbed, nodes: list[Node]) -> None:
    """A rollout that only /readyz/voters gates."""
    for node in nodes:
        if random.random() < 0.5:
            stop_orderly([node])
        cut_power([node])
        testbed.expect_service([other for other in nodes if other is not node], "during a rollout")
        start_nodes([node])
        wait_for_probe([node], "/readyz/voters")


def lose_power(testbed: Testbed, nodes: list[Node]) -> None:
    """The power fails again while the nodes hold their elections."""
    cut_power(nodes)
    start_nodes(nodes)
    wait_for_start(nodes)
    time.sleep(random.uniform(0, LOAD_SECONDS))
    cut_power(nodes)
    for node in nodes:
        node.start_process()
        time.sleep(random.uniform(0, 3))
    testbed.expect_service(nodes, "after a power loss")


def crash_beside_dead_node(testbed: Testbed, nodes: list[Node]) -> None:
    """The ranges may wait for the dead node, but no longer."""
    cut_power(nodes[:1])
    time.sleep(LOAD_SECONDS)
    cut_power(nodes[1:2])
    start_nodes(nodes[1:2])
    wait_for_start(nodes[1:2])
    time.sleep(2 * LOAD_SECONDS)
    start_nodes(nodes[:1])


def stop_beside_dead_node(testbed: Testbed, nodes: list[Node]) -> None:
    """Each of two nodes is stopped with SIGTERM and reboots, while a third stays down."""
    with testbed.suspend_moves():
        cut_power(nodes[:1])
        testbed.expect_service(nodes[1:], "beside a dead node")
        time.sleep(DEAD_NODE_SECONDS + LOAD_SECONDS)
        for node in nodes[1:3]:
            stop_orderly([node])
            cut_power([node])
            start_nodes([node])
            testbed.expect_service(nodes[1:], "after an orderly reboot beside a dead node")
            time.sleep(LOAD_SECONDS)
    start_nodes(nodes[:1])


def forget_writes(testbed: Testbed, nodes: list[Node], keeps_old_copy: bool) -> None:
    """Node 1 misses writes that node 0 forgets in a reboot. Node 2, which may have their only copy, is then cut off."""
    testbed.cut_links(nodes[1:2], [nodes[0], *nodes[2:]])
    testbed.expect_service([nodes[0]], "beside a node that is cut off")
    # Node 1 is no witness of a later position than the copy has.
    copy = copy_disk(nodes[0]) if keeps_old_copy else None
    time.sleep(LOAD_SECONDS)
    cut_power(nodes[:1])
    # Without this, node 1 would receive the stalled messages, and be a witness of the lost writes.
    nodes[1].kill_process()
    testbed.cut_links(nodes[:2], nodes[2:])
    if copy:
        restore_disk(nodes[0], copy)
    else:
        erase_disk(nodes[0])
    start_nodes(nodes[:2])
    wait_for_start(nodes[:2])
    time.sleep(3 * LOAD_SECONDS)
    testbed.heal_links()


def mix_short_faults(testbed: Testbed, nodes: list[Node]) -> None:
    """Kills, pauses and cuts that overlap with the admission of a rebooted node."""
    injector = FaultInjector(testbed.cluster, testbed.workload)
    for name in random.sample(("kill", "pause", "partition", "cut_outgoing", "cut_incoming"), 3):
        cut_power(nodes[:1])
        start_nodes(nodes[:1])
        wait_for_start(nodes[:1])
        time.sleep(random.uniform(0, 2))
        injector.faults[name](random.sample(nodes, len(nodes)))


def pause_during_reboot(testbed: Testbed, nodes: list[Node]) -> None:
    """A leader may resume after its peers have rebooted."""
    nodes[0].send_signal(signal.SIGSTOP)
    testbed.route_clients(nodes[1:])
    testbed.expect_service(nodes[1:], "beside a paused node")
    cut_power(nodes[1:])
    start_nodes(nodes[1:])
    wait_for_start(nodes[1:])
    testbed.route_clients(nodes)
    time.sleep(LOAD_SECONDS)
    nodes[0].send_signal(signal.SIGCONT)


SCENARIOS: dict[str, Scenario] = {
    "reboot": reboot_node,
    "rollout": reboot_in_turn,
    "power_loss": lose_power,
    "crash_beside_dead_node": crash_beside_dead_node,
    "stop_beside_dead_node": stop_beside_dead_node,
    "empty_disk": lambda testbed, nodes: forget_writes(testbed, nodes, keeps_old_copy=False),
    "rollback": lambda testbed, nodes: forget_writes(testbed, nodes, keeps_old_copy=True),
    "short_faults": mix_short_faults,
    "pause_during_reboot": pause_during_reboot,
}
