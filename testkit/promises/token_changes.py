"""Creates, uses and revokes tokens through all nodes of a cluster with TLS, under faults."""

import random
from functools import partial
from itertools import count, permutations

from cluster import Cluster, Node
from faults import FaultInjector
from transport import send_request, send_until_success, wait_until
from workload import Workload
from writers import Session

FAULT_NAMES = ["kill", "kill_all", "pause", "partition", "cut_outgoing", "cut_incoming"]
CLIENT_COUNT = 4
PROPAGATION_TIMEOUT_SECONDS = 30
# Each client keeps some tokens valid, so that it can revoke one that a node learned of before its fault.
VALID_TOKENS_PER_CLIENT = 3
RECENT_REVOCATION_COUNT = 50
# Lets a request reach a restarted node before the first reply of its peers.
LINK_DELAY_SECONDS = 0.4
START_TIMEOUT_SECONDS = 90


class TokenCheck:
    def __init__(self, session: Session, cluster: Cluster) -> None:
        self.session = session
        self.history = session.history
        self.cluster = cluster
        self.numbers = count()
        self.tokens_by_name: dict[str, str] = {}
        # Each node was absent from the pending_node_ids of that token's revocation.
        self.revocations: list[tuple[str, Node]] = []
        self.incomplete_names: set[str] = set()

    def check_tokens(self, duration_seconds: float) -> None:
        valid_names_by_client: list[list[str]] = [[] for _ in range(CLIENT_COUNT)]
        threads = [self.session.start_loop(partial(self.change_token, names), 0.1) for names in valid_names_by_client]
        threads += [self.session.start_loop(self.use_recently_revoked_token, 0.01) for _ in range(CLIENT_COUNT)]
        try:
            FaultInjector(self.cluster, Workload(self.session)).inject_faults(duration_seconds, FAULT_NAMES)
        finally:
            self.session.stop_event.set()
        for thread in threads:
            thread.join()
        for name in sorted(self.incomplete_names):
            wait_until(partial(self.revoke_token, name), PROPAGATION_TIMEOUT_SECONDS, f"the revocation of {name}")
        for name, node in self.revocations:
            self.use_revoked_token(name, node)
        for name in (name for names in valid_names_by_client for name in names):
            wait_until(partial(self.is_accepted_everywhere, name), PROPAGATION_TIMEOUT_SECONDS, f"the token {name}")

    def check_missed_revocations(self) -> None:
        """Revokes one token while a minority is cut off, and another while a node is down."""
        coordinator, *others = self.cluster.nodes
        minority = others[-(len(others) // 2) :]
        for name in ("cut-off", "down"):
            response = send_until_success(coordinator.url, "/v1/admin/tokens", {"name": name, "roles": ["export"]})
            self.tokens_by_name[name] = response.parse_json()["token"]
            wait_until(partial(self.is_accepted_everywhere, name), PROPAGATION_TIMEOUT_SECONDS, f"the token {name}")

        self.cluster.network.set_cuts(
            {
                (sender.node_id, receiver.node_id)
                for sender, receiver in permutations(self.cluster.nodes, 2)
                if (sender in minority) != (receiver in minority)
            }
        )
        response = send_until_success(coordinator.url, "/v1/admin/tokens/revoke", {"name": "cut-off"})
        pending_ids = response.parse_json().get("pending_node_ids", [])
        minority_ids = sorted(node.node_id for node in minority)
        self.history.record_comparison("revocation", "pending_node_ids", response, pending_ids, minority_ids)
        self.cluster.network.set_cuts(set())
        self.cluster.wait_for_recovery()

        stopped = others[-1]
        stopped.kill_process()
        send_until_success(coordinator.url, "/v1/admin/tokens/revoke", {"name": "down"})
        self.cluster.network.set_delays(
            {(node.node_id, stopped.node_id): LINK_DELAY_SECONDS for node in self.cluster.nodes}
        )
        stopped.start_process()
        wait_until(partial(self.use_revoked_token, "down", stopped), START_TIMEOUT_SECONDS, f"{stopped.url} to answer")
        self.cluster.network.set_delays({})
        self.cluster.wait_for_recovery()

    def change_token(self, valid_names: list[str]) -> None:
        if len(valid_names) <= VALID_TOKENS_PER_CLIENT:
            name = f"token-{next(self.numbers)}"
            body = {"name": name, "roles": ["export"], "timeout_ms": 1000}
            response = self.session.send_to_any_node("/v1/admin/tokens", body)
            if self.history.record_response("token creation", response):
                self.tokens_by_name[name] = response.parse_json()["token"]
                valid_names.append(name)
        if len(valid_names) > VALID_TOKENS_PER_CLIENT:
            self.revoke_token(valid_names.pop(random.choice((0, -1))))

    def revoke_token(self, name: str) -> bool:
        """Returns whether every node has stored the revocation."""
        self.incomplete_names.add(name)
        body = {"name": name, "timeout_ms": random.choice((5, 1000, 1000))}
        response = self.session.send_to_any_node("/v1/admin/tokens/revoke", body)
        if self.history.record_response("token revocation", response):
            pending_ids = response.parse_json().get("pending_node_ids", [])
            self.revocations += [(name, node) for node in self.cluster.nodes if node.node_id not in pending_ids]
            if not pending_ids:
                self.incomplete_names.remove(name)
        return name not in self.incomplete_names

    def use_recently_revoked_token(self) -> None:
        if self.revocations:
            self.use_revoked_token(*random.choice(self.revocations[-RECENT_REVOCATION_COUNT:]))

    def use_revoked_token(self, name: str, node: Node) -> bool:
        """Returns whether the node accepted or refused the token."""
        response = send_request(node.url, "/v1/identity", token=self.tokens_by_name[name])
        self.history.record_response("revoked token", response, (401,))
        if response.status not in (200, 401):
            return False
        self.history.record_comparison("revocation", f"{name} on {node.node_id}", response, response.status, 401)
        return True

    def is_accepted_everywhere(self, name: str) -> bool:
        token = self.tokens_by_name[name]
        return all(send_request(url, "/v1/identity", token=token).status == 200 for url in self.session.urls)
