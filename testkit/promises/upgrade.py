"""The upgrade with a full stop, by the steps of CHANGELOG.md. The clients and the Kafka producer keep running."""

import signal
import subprocess
import time
from itertools import product

from cluster import Node
from history import CELLS
from kafka import TOPIC
from recoveries import RecoverCommand, bring_back_nodes
from scenario import LOAD_SECONDS, Testbed, start_nodes, stop_orderly


def upgrade_cluster(testbed: Testbed, nodes: list[Node], lost_count: int) -> None:
    """The first lost_count nodes do not start after the stop."""
    time.sleep(6 * LOAD_SECONDS)
    testbed.sequences.read_everything()
    with testbed.consumer_lock:
        testbed.cluster.wait_for_recovery()
        testbed.stop_consumers(signal.SIGTERM)
        # Release 0.1.0 may repeat records after a rebalance, so the removal of markers begins only now.
        for sequence, cell in product(testbed.sequences.kafka, CELLS):
            sequence.remove_markers(cell)
        testbed.start_marker_removal()
        stop_orderly(nodes)
        testbed.launcher.program = testbed.cluster.program = testbed.program
        for node in nodes:
            node.command[0] = str(testbed.program)
        lost, remaining = nodes[:lost_count], nodes[lost_count:]
        start_nodes(remaining)
        if lost:
            RecoverCommand(testbed, remaining, lost).recover_without_loss()
            command = [str(testbed.program), "ingest", "seek", "--url", remaining[0].url, "--to-group-offsets"]
            command += ["--bootstrap-servers", testbed.sequences.broker.address, "--group", TOPIC, "--topic", TOPIC]
            testbed.record_comparison("errors", "exit code of seek", subprocess.run(command, check=False).returncode, 0)
            bring_back_nodes(testbed, remaining, lost)
        testbed.expect_service(remaining, "after the upgrade")
        testbed.start_consumers()
