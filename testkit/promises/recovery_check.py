"""Checks reboots, replaced disks, recoveries and Kafka. Exits with 1 on a violation; see docs/fault-testing.md."""

import argparse
import random
import secrets
import signal
import sys
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import duplicates
import reboots
import recoveries
import replays
from bulk_load import API_CHECKS, KAFKA_CHECKS, ApiLoad, KafkaLoad
from checker import check_history, find_missing_checks
from cluster import ClusterLauncher
from history import CELLS, Fault, History
from kafka import CHECKOUT, Consumer, start_broker
from population import Population
from population_checker import check_population
from population_reader import PopulationReader
from population_writer import PopulationWriter
from scenario import LOAD_SECONDS, Scenario, Testbed
from sequence_checker import check_sequences
from sequences import Sequences
from transport import send_until_success
from upgrade import upgrade_cluster
from user_ids import generate_populations
from workload import Workload
from writers import WRITER_TYPES, ImportingWriter, Session

LOSSLESS_SCENARIOS = reboots.SCENARIOS | duplicates.SCENARIOS | recoveries.LOSSLESS_SCENARIOS
LOSSY_SCENARIOS = recoveries.LOSSY_SCENARIOS | replays.SCENARIOS
SCENARIOS = LOSSLESS_SCENARIOS | LOSSY_SCENARIOS
GROUPS = {
    "reboots": reboots.SCENARIOS,
    "duplicates": duplicates.SCENARIOS,
    "recoveries": recoveries.LOSSLESS_SCENARIOS,
    "losses": LOSSY_SCENARIOS,
}
REQUIRED_CHECKS = ["sequence reads", "sequence counts", "marker removal", "service", *API_CHECKS, *KAFKA_CHECKS]
MAX_PRINTED_VIOLATIONS = 20


def parse_arguments() -> argparse.Namespace:
    def parse_scenarios(text: str) -> list[tuple[str, Scenario]]:
        groups = GROUPS | {name: {name: scenario} for name, scenario in SCENARIOS.items()}
        if unknown := set(text.split(",")) - set(groups):
            raise argparse.ArgumentTypeError(f"{sorted(unknown)} are not among {', '.join(groups)}")
        return [
            item for name in text.split(",") for item in random.sample(list(groups[name].items()), len(groups[name]))
        ]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", type=parse_scenarios, required=True, help=f"names, or {', '.join(GROUPS)}")
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for logs and history.jsonl")
    parser.add_argument("--base-port", type=int, required=True, help="the first of about 100 ports")
    parser.add_argument("--kafka-class-path", required=True, help="the jars of a Kafka broker")
    parser.add_argument("--nodes", type=int, default=3, help="at least 3 (default: %(default)s)")
    parser.add_argument("--ext4", action="store_true", help="a reboot drops the writes without an fsync; needs root")
    parser.add_argument("--program", type=Path, default=CHECKOUT / "bin" / "orthant")
    parser.add_argument("--upgrade-from", type=Path, help="the program of a release that writes the first data")
    parser.add_argument("--lose-node-in-upgrade", action="store_true", help="continue with orthant recover and a seek")
    parser.add_argument("--no-saves", action="store_true", help="for release 0.1.0, whose saves are not atomic")
    return parser.parse_args()


def start_clients(testbed: Testbed, is_lossless: bool, has_saves: bool) -> None:
    """Only the sequences can be checked across a loss."""
    workload, sequences = testbed.workload, testbed.sequences
    session = workload.session
    for cell in CELLS[4::4]:
        send_until_success(session.urls[0], "/v1/admin/split", {"at_id": cell})
    session.populations.append(Population(f"{session.prefix}population/", generate_populations("hashed", 1)[0]))
    if is_lossless:
        workload.reader.load_slots()
        workload.reader.load_constants()
        for register in ("abandoned", "replayed", "deleted", *(["saved"] if has_saves else [])):
            workload.start_loop(partial(workload.write_and_read, WRITER_TYPES[register][0](session, register)), 0.2)
        workload.start_loop(workload.read_anything, 0.1)
    testbed.start_consumers()
    for sequence in sequences.api:
        workload.start_loop(sequence.write_step, 0.05)
    workload.start_loop(sequences.produce_step, 0.05)
    workload.start_loop(sequences.record_commits, 0.5)
    workload.start_loop(sequences.read_anything, 0.1)
    workload.start_loop(sequences.read_anything, 0.1)
    workload.start_loop(testbed.disturb_consumer, 40)
    # Without a fourth node, each change is a split.
    workload.start_loop(workload.change_placement, 2 if len(session.urls) > 3 else 15)


def start_importing_clients(workload: Workload) -> None:
    """Earlier releases refuse their parameter allow_shrink."""
    session = workload.session
    workload.start_loop(partial(workload.write_and_read, ImportingWriter(session, "imported")), 0.2)
    workload.start_loop(PopulationWriter(session, session.populations[0]).write_anything, 0.3)
    workload.start_loop(PopulationReader(session, session.populations[0]).read_anything, 0.3)


def run_scenario(testbed: Testbed, name: str, scenario: Scenario) -> None:
    nodes = random.sample(testbed.cluster.nodes, len(testbed.cluster.nodes))
    fault = Fault(name, [node.name for node in nodes], time.monotonic())
    print(time.strftime("%T"), fault, flush=True)
    testbed.workload.session.history.events.append(fault)
    scenario(testbed, nodes)
    testbed.route_clients(testbed.cluster.nodes)
    testbed.expect_service(testbed.cluster.nodes, f"at the end of {name}")
    testbed.wait_for_stable_cluster()
    testbed.expect_tag_operations(f"after {name}")
    with testbed.consumer_lock:
        consumer = testbed.consumers[0]
        testbed.record_comparison("errors", f"exit code of the consumer after {name}", consumer.get_exit_code(), None)
        if consumer.get_exit_code() is not None:
            consumer.start_process(testbed.program, testbed.workload.session.urls)
    testbed.sequences.read_everything(testbed.cluster.nodes[0].url)


def run_scenarios(arguments: argparse.Namespace, session: Session, is_lossless: bool) -> list[int]:
    """Returns the first ID of each range at the end."""
    directory = arguments.work_dir.resolve()
    launcher = ClusterLauncher(
        arguments.upgrade_from or arguments.program,
        directory,
        arguments.base_port + 2,
        "integer",
        "ext4" if arguments.ext4 else None,
    )
    with ExitStack() as stack, session.history.record_timeout():
        broker = stack.enter_context(start_broker(arguments.kafka_class_path, directory, arguments.base_port))
        cluster = stack.enter_context(launcher.start_cluster(arguments.nodes))
        consumers = [Consumer(broker, directory / f"consumer-{index}.log") for index in range(2)]
        workload = Workload(session)
        sequences = Sequences(session, broker)
        kafka_load = KafkaLoad(sequences.client, broker)
        testbed = Testbed(launcher, cluster, workload, sequences, kafka_load, consumers, arguments.program, stack)
        stack.callback(testbed.stop_consumers, signal.SIGKILL)
        stack.callback(workload.stop_clients)
        testbed.route_clients(cluster.nodes)
        start_clients(testbed, is_lossless, not arguments.no_saves)
        if not arguments.upgrade_from:
            testbed.start_marker_removal()
        time.sleep(LOAD_SECONDS)
        # A consumer exits if it reaches no node at its start.
        testbed.sequences.read_everything()
        if arguments.upgrade_from:
            run_scenario(testbed, "upgrade", partial(upgrade_cluster, lost_count=int(arguments.lose_node_in_upgrade)))
        if is_lossless:
            start_importing_clients(workload)
        # Earlier releases have no values.
        ApiLoad(sequences.client).start_clients(workload)
        kafka_load.start_clients(workload)
        for name, scenario in arguments.scenarios:
            run_scenario(testbed, name, scenario)
        workload.stop_clients()
        if is_lossless:
            workload.read_final_state()
        for url in session.urls:
            testbed.sequences.read_everything(url)
        kafka_load.check_final_values()
        ranges = send_until_success(session.urls[0], "/v1/ranges").parse_json()["ranges"]
        return sorted(entry["from_id"] for entry in ranges)
    return []


def print_report(history: History, check_counts: Counter[str], violations: list[str]) -> None:
    print(
        "successes:", {name: count for (name, status), count in sorted(history.status_counts.items()) if status == 200}
    )
    print("operations:", dict(sorted(history.coverage_counts.items())))
    print("checks:", dict(sorted(check_counts.items())))
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print("VIOLATION", violation)
    print(f"{check_counts.total()} checks, {len(violations)} violations")


def main() -> int:
    arguments = parse_arguments()
    arguments.work_dir.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    session = Session([], f"check-{secrets.token_hex(3)}/")
    history = session.history
    is_lossless = not any(name in LOSSY_SCENARIOS for name, _ in arguments.scenarios)
    try:
        range_bounds = run_scenarios(arguments, session, is_lossless)
    finally:
        history.write_file(arguments.work_dir / "history.jsonl")
    results = [check_history(history.events, range_bounds or CELLS), check_sequences(history.events)]
    if range_bounds:
        results += [check_population(population, range_bounds) for population in session.populations]
    check_counts: Counter[str] = sum((counts for counts, _ in results), Counter())
    violations = [violation for _, each in results for violation in each]
    violations += find_missing_checks(check_counts + history.coverage_counts, REQUIRED_CHECKS)
    print_report(history, check_counts, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
