"""Checks groups, sign-on and replaces of prefixes with TLS, under load and faults; see docs/fault-testing.md."""

import argparse
import signal
import sys
from pathlib import Path

from bulk_load import API_CHECKS, ApiLoad
from checker import check_history, find_missing_checks
from cluster import Cluster, ClusterLauncher
from faults import FaultInjector
from group_changes import GroupClient, load_team_tags
from history import CELLS
from identity_provider import IdentityProvider
from kafka import CHECKOUT
from population import Population
from prefix_replaces import PrefixClient, PrefixCommandClient
from recovery_check import print_report
from sequences import SequenceClient
from sign_on import KEY_ID, SignOnClient
from transport import send_until_success
from user_ids import generate_populations
from workload import Workload
from writers import Session

GROUP_COUNT = 3
FAULTS = "kill,pause,kill_all,partition,cut_outgoing,cut_incoming,empty_disk,old_disk"
FAULT_PAUSE_SECONDS = 5
REQUIRED_CHECKS = [
    *API_CHECKS,
    *("group version with API token", "group version with provider token", "minimum audience size", "unreadable tag"),
    *("limits", "readable tags", "forbidden request", "invalid token", "key rotation", "restart without the provider"),
    *("prefix by request", "prefix by command", "replace of a prefix by request", "replace of a prefix by command"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for logs and history.jsonl")
    parser.add_argument("--base-port", type=int, required=True, help="the first of 3 ports per node and 1 more")
    parser.add_argument("--duration", type=float, default=180, help="seconds of faults (default: %(default)s)")
    parser.add_argument("--nodes", type=int, default=4, help="at least 3 (default: %(default)s)")
    parser.add_argument("--faults", default=FAULTS, help="comma-separated names (default: %(default)s)")
    parser.add_argument("--ext4", action="store_true", help="add power losses to the faults; needs root")
    parser.add_argument("--program", type=Path, default=CHECKOUT / "bin" / "orthant")
    return parser.parse_args()


def run_clients(arguments: argparse.Namespace, session: Session, cluster: Cluster, provider: IdentityProvider) -> None:
    workload = Workload(session)
    injector = FaultInjector(cluster, workload)
    for cell in CELLS[4::4]:
        send_until_success(session.urls[0], "/v1/admin/split", {"at_id": cell})
    load_team_tags(session.urls[0])
    sign_on = SignOnClient(session, provider)
    groups = [GroupClient(session, cluster.nodes, f"group-{index}", provider, KEY_ID) for index in range(GROUP_COUNT)]
    groups[0].check_missed_change(cluster.network)
    cluster.wait_for_recovery()
    prefixes = PrefixClient(session), PrefixCommandClient(session, cluster)
    try:
        ApiLoad(SequenceClient(session)).start_clients(workload)
        for group in groups:
            workload.start_loop(group.change_group, 1)
            workload.start_loop(group.read_anything, 0.03)
        for prefix in prefixes:
            workload.start_loop(prefix.write_version, 1)
            workload.start_loop(prefix.read_sizes, 0.2)
        workload.start_loop(sign_on.use_invalid_token, 0.2)
        workload.start_loop(workload.change_placement, 3)
        fault_names = arguments.faults.split(",") + (["power_loss", "power_loss_all"] if arguments.ext4 else [])
        injector.inject_faults(arguments.duration, fault_names, FAULT_PAUSE_SECONDS)
    finally:
        workload.stop_clients()
    for group in groups:
        group.wait_for_change()
    sign_on.check_key_rotation()
    provider.stop_server()
    injector.reboot_nodes(cluster.nodes)
    cluster.wait_for_recovery()
    for group in groups:
        group.wait_for_counts()
    for prefix in prefixes:
        prefix.read_sizes()
    session.history.record_coverage("restart without the provider")


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.work_dir.resolve()
    directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # The population only supplies points at which to split.
    session = Session([], "check/", populations=[Population("", generate_populations("hashed", 1)[0])])
    history = session.history
    provider = IdentityProvider(directory, arguments.base_port)
    launcher = ClusterLauncher(arguments.program, directory, arguments.base_port + 1, "integer")
    launcher.file_system = "ext4" if arguments.ext4 else None
    try:
        with history.record_timeout(), launcher.start_cluster(arguments.nodes, is_secure=True) as cluster:
            session.urls += [node.url for node in cluster.nodes]
            run_clients(arguments, session, cluster, provider)
    finally:
        history.write_file(directory / "history.jsonl")
    check_counts, violations = check_history(history.events, CELLS)
    violations += find_missing_checks(check_counts + history.coverage_counts, REQUIRED_CHECKS)
    print_report(history, check_counts, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
