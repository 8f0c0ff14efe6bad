"""Checks repeated counts, stored sets, values, reports and erasures under faults; see docs/fault-testing.md."""

import argparse
import gzip
import random
import re
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from audience_reader import AudienceReader
from audience_writer import BACKUP_NAME, UNERASED, AudienceWriter
from audiences import generate_users
from checker import check_history, find_missing_checks
from cluster import ClusterLauncher
from faults import FaultInjector
from kafka import CHECKOUT
from object_storage import pause_object_storage, start_object_storage
from population import Population, State
from population_checker import check_population
from readers import RECOVERY_TIMEOUT_SECONDS
from recovery_check import print_report
from roaring import list_bits
from transport import send_request, send_until_success, wait_until
from user_ids import ID_KINDS
from workload import Workload, list_range_bounds
from writers import Session

READER_COUNT = 4
# Few ranges, so that each has enough users for stored sets.
PLACEMENT_PAUSE_SECONDS = 6
# Lets the nodes store sets and results, which the next fault then meets.
FAULT_PAUSE_SECONDS = 8
# docs/backup.md: erasures reach the backup location within about a second.
ERASURE_DELAY_SECONDS = 3
STORAGE_PAUSE_INTERVAL_SECONDS = 20
FINAL_CHECK_COUNT = 20
FAULTS = "kill,pause,kill_in_turn,kill_all,partition,cut_outgoing,empty_disk,old_disk"
# The patterns of the metrics that prove reuse.
REUSE_METRICS = {
    "range counts": "orthant_read_pass_counts_total",
    "range counts without a scan": "orthant_read_maintained_counts_total",
    "counts from other replicas": 'orthant_read_received_counts_total[^ ]*"stored"',
    "bytes of stored sets": "orthant_read_stored_sets_bytes",
}
REQUIRED_CHECKS = [
    *REUSE_METRICS,
    *("repeated count", "new count", "count of a definition", "aggregate", "histogram", "crosstab", "index", "lookup"),
    *("band", "crosstab by prefixes"),
    *("assign", "put", "increment", "delete", "replace", "save", "drop by tag", "final state", "restore with erasures"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for logs and histories")
    parser.add_argument("--base-port", type=int, required=True, help="the first of 3 ports per node and 17 more")
    parser.add_argument("--duration", type=float, default=180, help="seconds of load (default: %(default)s)")
    parser.add_argument("--ids", choices=ID_KINDS, default="dense", help="the kind of user ID (default: %(default)s)")
    parser.add_argument("--nodes", type=int, default=4, help="at least 3 (default: %(default)s)")
    parser.add_argument("--faults", default=FAULTS, help="comma-separated names (default: %(default)s)")
    parser.add_argument("--ext4", action="store_true", help="add power losses to the faults; needs root")
    parser.add_argument("--seaweedfs", type=Path, help="the program weed, to keep the backup in object storage")
    parser.add_argument("--program", type=Path, default=CHECKOUT / "bin" / "orthant")
    return parser.parse_args()


def sample_metrics(session: Session, last_values: dict[tuple[str, str], int]) -> None:
    """Adds each increase of a node's REUSE_METRICS to the coverage. A restart resets them."""
    url = random.choice(session.urls)
    text = send_request(url, "/metrics").body.decode()
    for kind, pattern in REUSE_METRICS.items():
        if match := re.search(rf"^{pattern}\S* (\S+)$", text, re.MULTILINE):
            value = int(float(match[1]))
            session.history.coverage_counts[kind] += max(0, value - last_values.get((url, kind), 0))
            last_values[url, kind] = value


def check_state(writer: AudienceWriter, state: State, kind: str, url: str) -> None:
    reader = writer.audience_reader
    erased_indexes = list_bits(writer.population.all_users & ~writer.state.get_members(UNERASED))
    indexes = writer.hot_indexes + random.sample(erased_indexes, min(len(erased_indexes), FINAL_CHECK_COUNT))
    for check in [
        partial(reader.check_tag_sizes, state, kind, url),
        *(partial(reader.check_count, state, audience, kind, url) for audience in reader.audiences),
        *[partial(reader.check_aggregate, state, kind, url)] * FINAL_CHECK_COUNT,
        partial(reader.check_crosstab, state, kind, url),
        *(partial(reader.check_user, state, index, kind, url) for index in indexes),
    ]:
        wait_until(check, RECOVERY_TIMEOUT_SECONDS, f"a read through {url}")


def run_clients(arguments: argparse.Namespace, session: Session, range_bounds: list[int], stack: ExitStack) -> None:
    """Adds the first ID of each range to range_bounds, also after a timeout."""
    launcher = ClusterLauncher(arguments.program, arguments.work_dir.resolve(), arguments.base_port, session.id_type)
    fault_names = arguments.faults.split(",")
    if arguments.ext4:
        launcher.file_system = "ext4"
        fault_names += ["power_loss", "power_loss_all"]
    storage = stack.enter_context(start_object_storage(arguments.seaweedfs, launcher)) if arguments.seaweedfs else None
    (population,) = session.populations
    reader, workload = AudienceReader(session, population), Workload(session)
    with launcher.start_cluster(arguments.nodes) as cluster:
        session.urls += [node.url for node in cluster.nodes]
        # With its own stop_event, the writer finishes its last write, so the final state is known.
        writer = AudienceWriter(replace(session, stop_event=threading.Event()), reader)
        writer.load_tags()
        send_until_success(session.urls[0], "/v1/admin/split", {"at_id": population.draw_split_point()})
        writer.take_backup()
        workload.start_loop(writer.write_anything, 0.02)
        for _ in range(READER_COUNT):
            workload.start_loop(reader.read_anything, 0.01)
        workload.start_loop(workload.change_placement, PLACEMENT_PAUSE_SECONDS)
        workload.start_loop(partial(sample_metrics, session, {}), 0.5)
        if storage:
            workload.start_loop(partial(pause_object_storage, storage, session), STORAGE_PAUSE_INTERVAL_SECONDS)
        try:
            injector = FaultInjector(cluster, workload)
            injector.inject_faults(arguments.duration, fault_names, FAULT_PAUSE_SECONDS)
        except TimeoutError:
            writer.session.stop_event.set()
            raise
        finally:
            workload.stop_clients()
            range_bounds += list_range_bounds(session)
        time.sleep(ERASURE_DELAY_SECONDS)
        for url in session.urls:
            check_state(writer, writer.state, "final state", url)
    with launcher.start_cluster(3) as cluster:
        send_until_success(cluster.nodes[0].url, "/v1/admin/restore", {"name": BACKUP_NAME})
        check_state(writer, writer.compute_restored_state(), "restore with erasures", cluster.nodes[1].url)


def main() -> int:
    arguments = parse_arguments()
    arguments.work_dir.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    population = Population("check/", generate_users(arguments.ids))
    session = Session([], population.prefix, arguments.ids, [population])
    history = session.history
    range_bounds: list[int] = []
    try:
        with history.record_timeout(), ExitStack() as stack:
            run_clients(arguments, session, range_bounds, stack)
    finally:
        history.write_file(arguments.work_dir / "history.jsonl")
        with gzip.open(arguments.work_dir / "populations.jsonl.gz", "wt", compresslevel=1) as file:
            population.write_history(file)
    results = [check_history(history.events, range_bounds), check_population(population, range_bounds)]
    check_counts: Counter[str] = sum((counts for counts, _ in results), Counter())
    violations = [violation for _, each in results for violation in each]
    violations += find_missing_checks(check_counts + history.coverage_counts, REQUIRED_CHECKS)
    print(f"{len(range_bounds)} ranges")
    print_report(history, check_counts, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
