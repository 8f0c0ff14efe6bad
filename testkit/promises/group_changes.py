"""Changes a group through any node, while its members query through all nodes.

Version v of the group has the minimum audience size MIN_SIZE + v, which each withheld count repeats, and may read the
tags of team v % TEAM_COUNT. A node must apply a version between the last that it has confirmed and the last one sent.
"""

import random
from functools import partial
from itertools import product

from cluster import Node
from history import CELLS
from identity_provider import IdentityProvider
from proxy import Network
from transport import Response, send_request, send_until_success, wait_until
from writers import Session

MIN_SIZE = 10
TEAM_COUNT = 3
# Above the minimum size of any version, and a multiple of the number of cells.
LARGE_SIZE = 200 * len(CELLS)
SMALL_SIZE = 3
# Each of these versions deletes the group.
DELETION_INTERVAL = 7
FIRST_OFFSET = 1000
PROPAGATION_TIMEOUT_SECONDS = 30
FORBIDDEN = 403


def list_user_ids(size: int) -> list[int]:
    return [CELLS[index % len(CELLS)] + FIRST_OFFSET + index // len(CELLS) for index in range(size)]


def load_team_tags(url: str) -> None:
    sizes = {"open/small": SMALL_SIZE, "open/large": LARGE_SIZE, "secret/large": LARGE_SIZE}
    sizes |= {f"team-{team}/large": LARGE_SIZE + team for team in range(TEAM_COUNT)}
    updates = [{"op": "add", "tag": tag, "user_ids": list_user_ids(size)} for tag, size in sizes.items()]
    send_until_success(url, "/v1/updates", {"updates": updates})
    send_until_success(url, "/v1/definitions", {"name": "open/leak", "expression": "secret/large"})


def is_deletion(version: int) -> bool:
    return version % DELETION_INTERVAL == DELETION_INTERVAL - 1


class GroupClient:
    def __init__(self, session: Session, nodes: list[Node], name: str, provider: IdentityProvider, key_id: str) -> None:
        self.session = session
        self.history = session.history
        self.nodes = nodes
        self.name = name
        self.sent_version = -1
        self.confirmed_versions = {node.node_id: -1 for node in nodes}
        self.wait_for_change()
        response = send_until_success(nodes[0].url, "/v1/admin/tokens", {"name": name, "groups": [name]})
        self.tokens = {"API": response.parse_json()["token"], "provider": provider.sign_token(key_id, groups=[name])}

    def change_group(self) -> bool:
        """Returns whether every node has stored the new version."""
        self.sent_version = version = self.sent_version + 1
        path = "/v1/admin/groups/delete"
        body: dict[str, object] = {"name": self.name, "timeout_ms": random.choice((5, 1000, 5000))}
        if not is_deletion(version):
            path = "/v1/admin/groups"
            body |= {"roles": ["write", "export"], "provider_groups": [self.name], "write_prefixes": [f"{self.name}/"]}
            body |= {
                "read_prefixes": ["open/", f"team-{version % TEAM_COUNT}/"],
                "min_audience_size": MIN_SIZE + version,
            }
        response = self.session.send_to_any_node(path, body)
        if not self.history.record_response(path, response):
            return False
        pending_ids = response.parse_json()["pending_node_ids"]
        self.confirmed_versions |= {node.node_id: version for node in self.nodes if node.node_id not in pending_ids}
        return not pending_ids

    def wait_for_change(self) -> None:
        """Ends with a version that is no deletion, on all nodes."""
        description = f"a change of {self.name} on all nodes"
        wait_until(
            lambda: self.change_group() and not is_deletion(self.sent_version), PROPAGATION_TIMEOUT_SECONDS, description
        )

    def check_missed_change(self, network: Network) -> None:
        """Changes the group while the last node is cut off. Random faults seldom outlast the wait for that node."""
        *others, isolated = self.nodes
        network.set_cuts(
            {(isolated.name, node.name) for node in others} | {(node.name, isolated.name) for node in others}
        )
        previous_version = self.sent_version

        def is_confirmed() -> bool:
            self.change_group()
            return self.confirmed_versions[others[0].node_id] > previous_version

        wait_until(is_confirmed, 3 * PROPAGATION_TIMEOUT_SECONDS, f"a change of {self.name} without {isolated.name}")
        for node, kind in product(self.nodes, self.tokens):
            self.read_limits(node, kind)
        network.set_cuts(set())

    def send_as_member(self, node: Node, kind: str, path: str, body: object) -> tuple[Response, range]:
        """Also returns the versions that the node may have applied."""
        first_version = self.confirmed_versions[node.node_id]
        response = send_request(node.url, path, body, token=self.tokens[kind])
        return response, range(first_version, self.sent_version + 1)

    def read_anything(self) -> None:
        read = random.choice((self.read_counts, self.read_limits, self.read_breakdown, self.send_forbidden_request))
        read(random.choice(self.nodes), random.choice(list(self.tokens)))

    def read_counts(self, node: Node, kind: str) -> bool:
        """Returns whether the node answered with counts."""
        team = random.randrange(TEAM_COUNT)
        body = {"expressions": ["open/small", f"team-{team}/large"], "timeout_ms": 3000}
        response, versions = self.send_as_member(node, kind, "/v1/counts", body)
        permitting = [version for version in versions if version % TEAM_COUNT == team and not is_deletion(version)]
        compare = partial(self.history.record_comparison, description=f"versions {versions}", response=response)
        if self.history.record_response(f"count with {kind} token", response, (FORBIDDEN,)):
            fields = response.parse_json()
            compare("minimum audience size", actual=fields["counts"], expected=[None, LARGE_SIZE + team])
            version = fields.get("min_audience_size", 0) - MIN_SIZE
            compare(f"group version with {kind} token", actual=version in permitting, expected=True)
        elif response.status == FORBIDDEN:
            # A change during the request may refuse it too.
            compare("unreadable tag", actual=len(versions) == 1 and bool(permitting), expected=False)
        return response.status == 200

    def read_limits(self, node: Node, kind: str) -> None:
        """A node that is cut off answers this too."""
        response, versions = self.send_as_member(node, kind, "/v1/identity", None)
        if self.history.record_response("limits of a member", response, (FORBIDDEN,)):
            version = response.parse_json()["limits"]["min_audience_size"] - MIN_SIZE
            self.history.record_comparison("limits", f"versions {versions}", response, version in versions, True)

    def read_breakdown(self, node: Node, kind: str) -> None:
        body = {"expression": "open/large", "timeout_ms": 3000}
        response, versions = self.send_as_member(node, kind, "/v1/breakdown", body)
        if self.history.record_response("breakdown of a member", response, (FORBIDDEN,)):
            fields = response.parse_json()
            version = fields.get("min_audience_size", 0) - MIN_SIZE
            actual = version in versions, {entry["tag"]: entry["count"] for entry in fields["tags"]}
            counts = {"open/small": None, "open/large": LARGE_SIZE, f"team-{version % TEAM_COUNT}/large": LARGE_SIZE}
            self.history.record_comparison("readable tags", f"versions {versions}", response, actual, (True, counts))

    def send_forbidden_request(self, node: Node, kind: str) -> None:
        """No version of the group permits these."""
        user_ids = list_user_ids(SMALL_SIZE)
        path, body = random.choice(
            (
                ("/v1/count", {"expression": "secret/large"}),
                ("/v1/count", {"expression": "ANY(*)"}),
                ("/v1/count", {"expression": "@open/leak"}),
                ("/v1/aggregate", {"expression": "open/large", "value": "SUM(secret/*)"}),
                ("/v1/export", {"expression": "open/small"}),
                ("/v1/users", {"expression": "open/small"}),
                ("/v1/users/lookup", {"user_id": user_ids[0]}),
                ("/v1/tags/save", {"tag": f"{self.name}/copy", "expression": "open/small"}),
                ("/v1/updates", {"updates": [{"op": "remove", "tag": "open/large", "user_ids": user_ids}]}),
                ("/v1/users/delete", {"user_ids": user_ids}),
            )
        )
        response, _ = self.send_as_member(node, kind, path, body)
        # A definition that a member may not read does not exist for it.
        refusals = (FORBIDDEN, 400) if body == {"expression": "@open/leak"} else (FORBIDDEN,)
        if self.history.record_response("forbidden request", response, refusals) or response.status in refusals:
            self.history.record_comparison(
                "forbidden request", f"{path} {body}", response, response.status != 200, True
            )

    def wait_for_counts(self) -> None:
        """Both tokens must work through every node."""
        for node in self.nodes:
            for kind in self.tokens:
                description = f"a count with the {kind} token through {node.url}"
                wait_until(partial(self.read_counts, node, kind), PROPAGATION_TIMEOUT_SECONDS, description)
