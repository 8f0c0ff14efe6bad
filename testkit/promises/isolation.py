"""Stops two replicas of one range, and checks through every other node that only ranges without a majority fail."""

import random
import time
from bisect import bisect_left
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from cluster import wait_for_recovery
from history import PROBE_OFFSET
from transport import TRANSPORT_ERROR, send_request, send_until_success, wait_until
from writers import Session

# Longer than an election, and than the 3 s after which a node is reported down.
FAULT_SECONDS = 4
OPERATOR_TIMEOUT_SECONDS = 180
STRING_PROBE_COUNT = 20_000

Range = dict[str, Any]
# Keeps the nodes with the given URLs stopped inside its context.
Outage = Callable[[list[str]], AbstractContextManager[None]]


@contextmanager
def request_outage(urls: list[str]) -> Iterator[None]:
    """The outage of a cluster that runs elsewhere."""

    def wait_for_status(action: str, status: int) -> None:
        print(f"now {action} these nodes:", *urls, flush=True)
        wait_until(
            lambda: all(send_request(url, "/readyz").status == status for url in urls * 2),
            OPERATOR_TIMEOUT_SECONDS,
            f"the operator to {action} {urls}",
        )

    # Each URL is asked twice, since a stale connection to a running node also gives a transport error.
    wait_for_status("kill", TRANSPORT_ERROR)
    yield
    wait_for_status("start", 200)


def list_ranges(url: str) -> dict[object, Range]:
    """Returns the ranges by their bounds and replicas."""
    ranges = send_until_success(url, "/v1/ranges").parse_json()["ranges"]
    return {(entry["from_id"], entry["to_id"], frozenset(entry["replicas"])): entry for entry in ranges}


class IsolationCheck:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.history = session.history
        self.string_probes = sorted((session.locate_user(user_id), user_id) for user_id in range(STRING_PROBE_COUNT))

    def probe_outage(self, outage: Outage) -> None:
        """The caller must have stopped the manual splits and moves."""
        time.sleep(FAULT_SECONDS / 2)
        wait_for_recovery(self.session.urls)
        listing = list_ranges(self.session.urls[0])
        ranges = {key: entry for key, entry in listing.items() if len(entry["replicas"]) == 3 and not entry["learners"]}
        if not ranges:
            return
        stopped_ids = set(random.sample(random.choice(list(ranges.values()))["replicas"], 2))
        nodes = send_until_success(self.session.urls[0], "/v1/nodes").parse_json()["nodes"]
        stopped_urls = [node["http_url"] for node in nodes if node["node_id"] in stopped_ids]
        live_urls = [node["http_url"] for node in nodes if node["node_id"] not in stopped_ids]
        with outage(stopped_urls), ThreadPoolExecutor(64) as executor:
            time.sleep(FAULT_SECONDS)
            # An automatic move or split may have changed a range in the meantime.
            unchanged = [ranges[key] for key in list_ranges(live_urls[0]) if key in ranges]
            lost = [entry for entry in unchanged if stopped_ids <= set(entry["replicas"])]
            available = [entry for entry in unchanged if entry not in lost]
            probes = []
            for url in live_urls:
                if lost and available:
                    (survivor_id,) = set(lost[0]["replicas"]) - stopped_ids
                    probes.append(executor.submit(self.probe_safe_to_stop, url, survivor_id))
                    probes.append(executor.submit(self.probe_unverified_tag, url, random.choice(available)))
                    probes += [executor.submit(self.probe_all_ranges, url, *each) for each in self.list_queries()]
                probes += [executor.submit(self.probe_range, url, entry, entry in available) for entry in unchanged]
            for probe in probes:
                probe.result()

    def probe_range(self, url: str, entry: Range, has_majority: bool) -> None:
        prefix = self.session.prefix
        interval = {"from_id": entry["from_id"], "to_id": entry["to_id"]}
        # Not every range knows the tag, so some must ask ranges that may be down.
        tag = prefix + ("constant:0" if self.session.id_kind == "dense" else "slot:0")
        requests: dict[str, dict[str, object]] = {"/v1/count": {"expression": tag, **interval}}
        if user_ids := self.find_probe_ids(entry):
            requests["/v1/updates"] = {"updates": [{"op": "add", "tag": prefix + "probe", "user_ids": user_ids}]}
        for path, body in requests.items():
            response = send_request(url, path, body)
            problem = response.parse_json() if response.status == 503 else {}
            actual = [response.status, [failed["from_id"] for failed in problem.get("failed_ranges", [])]]
            expected = [200, []] if has_majority else [503, [entry["from_id"]]]
            promise = "service with a majority" if has_majority else "refusal without a majority"
            description = f"{path} in range {entry['range_id']} on {entry['replicas']}"
            self.history.record_comparison(promise, description, response, actual, expected)

    def find_probe_ids(self, entry: Range) -> list[int]:
        """Returns one ID of the range, or none if the range is too narrow to find a string in it."""
        if self.session.id_type == "integer":
            return [entry["from_id"] + PROBE_OFFSET]
        start_index = bisect_left(self.string_probes, (entry["from_id"], 0))
        probes = self.string_probes[start_index : start_index + 1]
        return [user_id for position, user_id in probes if position < (entry["to_id"] or 2**63)]

    def list_queries(self) -> list[tuple[str, object]]:
        """Returns the path and body of a query of all ranges, for each query endpoint."""
        tag = self.session.prefix + "slot:0"
        formats = ["text"] if self.session.id_type == "string" else ["text", "roaring64"]
        return [
            *((path, {"expression": tag}) for path in ("/v1/count", "/v1/breakdown", "/v1/users", "/v1/export/plan")),
            *((path, {"expressions": [tag]}) for path in ("/v1/counts", "/v1/overlap")),
            *(("/v1/export", {"expression": tag, "format": name}) for name in formats),
            (f"/v1/tags?prefix={tag}", None),
        ]

    def probe_all_ranges(self, url: str, path: str, body: object) -> None:
        response = send_request(url, path, body)
        is_aborted_stream = path == "/v1/export" and response.status == TRANSPORT_ERROR
        expected_status = TRANSPORT_ERROR if is_aborted_stream else 503
        self.history.record_comparison("no partial answer", path, response, response.status, expected_status)

    def probe_unverified_tag(self, url: str, entry: Range) -> None:
        tag = self.session.prefix + "absent"
        query = {"expression": tag, "from_id": entry["from_id"], "to_id": entry["to_id"]}
        response = send_request(url, "/v1/count", query)
        actual = response.parse_json() if response.status == 200 else None
        expected = {"count": 0, "unverified_tags": [tag]}
        self.history.record_comparison("unverified tags", f"range {entry['range_id']}", response, actual, expected)

    def probe_safe_to_stop(self, url: str, survivor_id: str) -> None:
        response = send_request(url, f"/v1/admin/safe-to-stop?node_id={survivor_id}")
        actual = response.parse_json()["safe"] if response.status == 200 else None
        self.history.record_comparison("safe to stop", survivor_id, response, actual, False)
