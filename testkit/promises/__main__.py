"""Checks Orthant's documented promises from outside. Exits with 1 on a violation; see docs/fault-testing.md."""

import argparse
import gzip
import secrets
import sys
import time
from collections import Counter
from pathlib import Path

from api_statements import ApiCheck
from backups import BackupClient, check_backups
from checker import check_history, find_missing_checks, list_required_checks
from cluster import Cluster, ClusterLauncher, wait_for_recovery
from faults import FaultInjector
from history import Fault
from isolation import IsolationCheck, request_outage
from population_checker import check_population
from split_races import race_with_splits
from staged_races import StagedRaces
from token_changes import TokenCheck
from user_ids import ID_KINDS
from workload import Workload, list_range_bounds
from writers import Session

MAX_PRINTED_VIOLATIONS_PER_PROMISE = 8
# One client each, so that some backups overlap.
BACKUP_PAUSES_SECONDS = (4, 5)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 testkit/promises", description=__doc__)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--base-port", type=int, help="start local clusters on 6 ports per node and 27 more")
    target.add_argument("--url", help="comma-separated URLs of a disposable cluster without TLS; injects no faults")
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for logs and history.jsonl")
    parser.add_argument("--duration", type=float, default=180, help="seconds of load (default: %(default)s)")
    parser.add_argument("--ids", choices=ID_KINDS, default="dense", help="the kind of user ID (default: %(default)s)")
    parser.add_argument("--nodes", type=int, default=5, help="at least 3 (default: %(default)s)")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="comma-separated names (default: all)")
    parser.add_argument("--tmpfs", action="store_true", help="mount a tmpfs per node, for full_disk; needs root")
    parser.add_argument("--ext4", action="store_true", help="mount an image per node, for power losses; needs root")
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "bin" / "orthant")
    return parser.parse_args()


def run_workload(arguments: argparse.Namespace, workload: Workload, cluster: Cluster | None) -> list[int]:
    """Returns the first ID of each range after the last read of the workload."""
    session = workload.session
    range_bounds = []
    print("clients started", flush=True)
    with session.history.record_timeout():
        if cluster:
            FaultInjector(cluster, workload).inject_faults(arguments.duration, arguments.faults)
        else:
            time.sleep(arguments.duration)
            with workload.placement_lock:
                IsolationCheck(session).probe_outage(request_outage)
            wait_for_recovery(session.urls)
        workload.stop_clients()
        workload.read_final_state()
        range_bounds = list_range_bounds(session)
        if session.id_kind == "dense":
            ApiCheck(session).check_statements()
            if cluster:
                StagedRaces(cluster, session).run_races()
        race_with_splits(session)
    workload.stop_clients()
    return range_bounds or list_range_bounds(session)


def check_local_clusters(arguments: argparse.Namespace, session: Session) -> list[int]:
    """Runs the workload with backups, then the restores and the token changes. Returns as run_workload does."""
    launcher = ClusterLauncher(arguments.program, arguments.work_dir.resolve(), arguments.base_port, session.id_type)
    launcher.file_system = "ext4" if arguments.ext4 else None
    backup_client = BackupClient(session)
    with launcher.start_cluster(arguments.nodes, uses_tmpfs=arguments.tmpfs) as cluster:
        session.urls = [node.url for node in cluster.nodes]
        workload = Workload(session)
        workload.start_clients()
        for pause_seconds in BACKUP_PAUSES_SECONDS:
            workload.start_loop(backup_client.take_backup, pause_seconds)
        range_bounds = run_workload(arguments, workload, cluster)
    check_backups(session, backup_client.backups, launcher)
    if session.id_kind == "dense":
        with session.history.record_timeout(), launcher.start_cluster(arguments.nodes, is_secure=True) as cluster:
            token_session = Session([node.url for node in cluster.nodes], session.prefix, history=session.history)
            token_check = TokenCheck(token_session, cluster)
            token_check.check_missed_revocations()
            token_check.check_tokens(arguments.duration / 4)
    return range_bounds


def print_report(session: Session, range_bounds: list[int], is_local: bool) -> bool:
    """Returns whether all promises held."""
    history = session.history
    check_counts, violations = check_history(history.events, range_bounds)
    for population in session.populations:
        population_counts, population_violations = check_population(population, range_bounds)
        check_counts += population_counts
        violations += population_violations
    required_checks = list_required_checks(session.id_kind, is_local)
    violations += find_missing_checks(check_counts + history.coverage_counts, required_checks)
    for operation in sorted({operation for operation, _ in history.status_counts}):
        statuses = {status: count for (name, status), count in history.status_counts.items() if name == operation}
        print(f"{operation:20} responses by status: {dict(sorted(statuses.items()))}")
    print("faults:", dict(Counter(event.name for event in history.events if isinstance(event, Fault))))
    print("operations:", dict(sorted(history.coverage_counts.items())))
    print("checks:", dict(sorted(check_counts.items())))
    printed_counts: Counter[str] = Counter()
    for violation in violations:
        promise = violation.partition(" at ")[0]
        printed_counts[promise] += 1
        if printed_counts[promise] <= MAX_PRINTED_VIOLATIONS_PER_PROMISE:
            print("VIOLATION", violation)
    print(f"{len(range_bounds)} ranges, {check_counts.total()} checks, {len(violations)} violations")
    return not violations


def main() -> int:
    arguments = parse_arguments()
    arguments.work_dir.mkdir(parents=True)
    session = Session([], f"check-{secrets.token_hex(3)}/", arguments.ids)
    try:
        if arguments.url:
            session.urls = arguments.url.split(",")
            workload = Workload(session)
            workload.start_clients()
            range_bounds = run_workload(arguments, workload, None)
        else:
            range_bounds = check_local_clusters(arguments, session)
    finally:
        session.history.write_file(arguments.work_dir / "history.jsonl")
        with gzip.open(arguments.work_dir / "populations.jsonl.gz", "wt", compresslevel=1) as file:
            for population in session.populations:
                population.write_history(file)
    return 0 if print_report(session, range_bounds, is_local=not arguments.url) else 1


if __name__ == "__main__":
    sys.exit(main())
