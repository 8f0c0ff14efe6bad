"""Checks the statements of docs/api.md, docs/expressions.md and docs/import.md on a cluster without faults."""

import gzip
import random
import struct
from typing import Any
from urllib.parse import quote

from roaring import decode_roaring64, encode_roaring32, encode_roaring64, group_ids
from transport import Response
from writers import Session

STATUS_BY_CODE = {
    "invalid_request": 400,
    "invalid_expression": 400,
    "unknown_tag": 400,
    "not_found": 404,
    "conflict": 409,
    "limit_exceeded": 413,
}


class ApiCheck:
    """Keeps its users in an interval of its own, which spans two ranges, so that ALL is known there."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.prefix = session.prefix + "api/"
        self.bound = random.randrange(2**20, 2**30) << 24
        self.interval = {"from_id": self.bound - 2**22, "to_id": self.bound + 2**22}

    def compare(self, description: object, response: Response, actual: object, expected: object) -> None:
        self.session.history.record_comparison("API statements", f"{description!r:.200}", response, actual, expected)

    def expect_result(self, path: str, body: object, expected: dict[str, Any]) -> None:
        response = self.session.send_to_any_node(path, body)
        result = response.parse_json() if response.status == 200 else None
        actual = result if result is None else {key: result.get(key, "absent") for key in expected}
        self.compare((path, body), response, actual, expected)

    def expect_error(self, path: str, body: object, code: str, detail: str = "") -> None:
        response = self.session.send_to_any_node(path, body)
        problem = response.parse_json() if response.headers.get("content-type") == "application/problem+json" else {}
        actual = [response.status, problem.get("code"), detail in problem.get("detail", "")]
        self.compare((path, body, detail), response, actual, [STATUS_BY_CODE[code], code, True])

    def expect_users(self, expression: str, expected: set[int], **options: object) -> None:
        body = {"expression": expression, "limit": 1_000_000, **options}
        self.expect_result("/v1/users", body, {"user_ids": sorted(expected), "next_id": None})

    def build_update(self, name: str, user_ids: object, op: str = "add") -> dict[str, object]:
        return {"op": op, "tag": self.prefix + name, "user_ids": user_ids}

    def add_users(self, name: str, user_ids: set[int]) -> None:
        body = {"updates": [self.build_update(name, list(user_ids))]}
        self.expect_result("/v1/updates", body, {"update_count": len(user_ids)})

    def check_statements(self) -> None:
        for _ in range(2):
            self.expect_result("/v1/admin/split", {"at_id": self.bound}, {})
        self.check_queries()
        self.check_user_ids()
        self.check_tag_names()
        self.check_tag_lifecycle()
        self.check_producers()
        self.check_imports()
        self.check_errors()
        self.check_limits()

    def check_queries(self) -> None:
        population = range(self.bound - 100, self.bound + 100)
        members = {name: set(random.sample(population, 90)) for name in ("s:a", "s:b", "s:c")}
        for name, user_ids in members.items():
            self.add_users(name, user_ids)
        a, b, c = members.values()
        known = a | b | c
        for template, expected in {
            "{a} OR {b} XOR {c} AND NOT {a}": a | (b ^ (c - a)),
            "{a} xor {b} Or {c}": (a ^ b) | c,
            "{a} OR {b} but not {c}": a | (b - c),
            "{a} BUT NOT {b} AND {c}": (a - b) & c,
            "NOT {a} AND {b}": b - a,
            "NOT NOT {a}": a,
            "NOT ({a} AND {b})": known - (a & b),
            "{a} XOR {b} XOR {c}": a ^ b ^ c,
            "all": known,
            "ANY({p}s:*)": known,
            'AT_LEAST(2, "{p}s:"*)': a & b | a & c | b & c,
            "AT_LEAST(2, {a}, {a}, {b})": a,
            "AT_LEAST(2, ANY({p}s:*), NOT {b})": known - b,
            "AT_LEAST(4, {p}s:*)": set(),
            "\u201c{a}\u201d AND \u2018{b}\u2019 AND \u00ab{c}\u00bb AND \u201e{a}\u201c AND '{a}'": a & b & c,
        }.items():
            expression = template.format(p=self.prefix, **{name[-1]: self.prefix + name for name in members})
            self.expect_users(expression, expected, **self.interval)
            self.expect_result("/v1/count", {"expression": expression, **self.interval}, {"count": len(expected)})

        tags = [self.prefix + name for name in members]
        self.expect_result("/v1/counts", {"expressions": tags}, {"counts": [90] * 3})
        overlap = [[len(left & right) for right in (a, b, c)] for left in (a, b, c)]
        self.expect_result("/v1/overlap", {"expressions": tags}, {"counts": overlap})
        entries = [{"tag": tag, "count": 90} for tag in tags]
        selections: list[dict[str, object]] = [{"prefix": self.prefix}, {"tags": tags[::-1]}, {}]
        for selection in selections:
            body = {"expression": "ALL", "top": 2, **selection, **self.interval}
            self.expect_result("/v1/breakdown", body, {"count": len(known), "tags": entries[:2]})
        path = f"/v1/tags?prefix={self.prefix}&limit=2"
        self.expect_result(path, None, {"tags": entries[:2], "next_tag": tags[2]})
        self.expect_result(f"{path}&from_tag={tags[2]}", None, {"tags": entries[2:], "next_tag": None})

        ordered = sorted(a)
        self.expect_users(tags[0], set(ordered[5:70]), from_id=ordered[5], to_id=ordered[70])
        self.expect_users(tags[0], set(), from_id=ordered[5], to_id=ordered[5])
        self.expect_users(tags[0], a, to_id=None)
        paged: list[int] = []
        next_id = 0
        while next_id is not None:
            query = {"expression": tags[0], "limit": 7, "from_id": next_id}
            response = self.session.send_to_any_node("/v1/users", query)
            paged += response.parse_json()["user_ids"]
            next_id = response.parse_json()["next_id"]
        self.compare("paging", response, paged, ordered)

    def check_user_ids(self) -> None:
        user_ids = {200, 2**31, 2**32 - 1, 2**53 - 1, 2**63 - 2, 2**63 - 1}
        tag = self.prefix + "wide"
        self.expect_result("/v1/updates", {"updates": [self.build_update("wide", list(map(str, user_ids)))]}, {})
        self.expect_users(tag, user_ids)
        self.expect_users(tag, {2**63 - 1}, from_id=str(2**63 - 1))
        self.expect_users(tag, user_ids - {2**63 - 1}, to_id=2**63 - 1)
        self.expect_users(tag, user_ids, to_id=2**63)
        query = {"expression": tag, "from_id": 2**63 - 2, "limit": 1, "ids_as_strings": True}
        self.expect_result("/v1/users", query, {"user_ids": [str(2**63 - 2)], "next_id": str(2**63 - 1)})
        response = self.session.send_to_any_node("/v1/export", {"expression": tag, "format": "roaring64"})
        self.compare("roaring64", response, decode_roaring64(response.body) == group_ids(user_ids), True)
        response = self.session.send_to_any_node("/v1/export", {"expression": tag, "format": "text"})
        self.compare("text", response, response.body.decode(), "".join(f"{each}\n" for each in sorted(user_ids)))
        for invalid in (-1, 2**63, str(2**63), 2**64 + 1, 1.0, 1.5, "1e3", "", "\u0661", None, True, [1]):
            updates = [self.build_update("invalid", [self.bound]), self.build_update("invalid", [invalid])]
            self.expect_error("/v1/updates", {"updates": updates}, "invalid_request", "user_ids")
        self.expect_error("/v1/count", {"expression": self.prefix + "invalid"}, "unknown_tag")

    def check_tag_names(self) -> None:
        longest = "n/" + "x" * (254 - len(self.prefix))
        names = ["n/A", "n/a", "n/a b", "n/a*", 'n/"\\', "n/caf\u00e9", "n/\u65e5", "n/\uff21", "n/\U0001f600", longest]
        for index, name in enumerate(names):
            self.add_users(name, {self.bound + index})
        for index, name in enumerate(names):
            escaped = name.replace("\\", "\\\\").replace('"', '\\"')
            self.expect_users(f'"{self.prefix}{escaped}"', {self.bound + index})
        self.add_users("n/cafe\u0301", {self.bound + 5})
        self.expect_users(f"{self.prefix}n/cafe\u0301 AND {self.prefix}n/caf\u00e9", {self.bound + 5})
        entries = [{"tag": self.prefix + name, "count": 1} for name in sorted(names)]
        self.expect_result(f"/v1/tags?prefix={self.prefix}n/", None, {"tags": entries})
        self.expect_result("/v1/breakdown", {"expression": "ALL", "prefix": self.prefix + "n/"}, {"tags": entries})
        decomposed = quote(self.prefix + "n/cafe\u0301")
        self.expect_result(f"/v1/tags?prefix={decomposed}", None, {"tags": [entries[5]]})
        for tag in ("", " a", "a ", "a\n", "a\x00b", "\ud800", "x" * 257, "\u00e9" * 129):
            body = {"updates": [{"op": "add", "tag": tag, "user_ids": []}]}
            self.expect_error("/v1/updates", body, "invalid_request", "tag")

    def check_tag_lifecycle(self) -> None:
        left, right = self.bound - 1000, self.bound + 1000
        tag, saved = self.prefix + "cycle", self.prefix + "saved"
        steps = [("add", [left, right, right]), ("remove", [left, right, right + 1]), ("add", [right])]
        updates = [self.build_update("cycle", user_ids, op) for op, user_ids in steps]
        self.expect_result("/v1/updates", {"updates": updates}, {"update_count": 7})
        self.expect_users(tag, {right})
        self.expect_users("ALL", {right}, from_id=right, to_id=right + 2)
        self.add_users("saved", {left})
        self.expect_result("/v1/tags/save", {"tag": saved, "expression": tag}, {"count": 1})
        self.expect_users(saved, {right})
        self.expect_error("/v1/tags/save", {"tag": saved, "expression": tag + "x"}, "unknown_tag", tag)
        self.expect_users(saved, {right})
        self.expect_result("/v1/users/delete", {"user_ids": [right]}, {"deleted_count": 1, "unknown_count": 0})
        self.expect_users(f"{tag} OR {saved}", set())
        self.expect_users("ALL", set(), from_id=right, to_id=right + 2)
        for dropped_count in (1, 0):
            self.expect_result("/v1/tags/drop", {"tag": tag}, {"dropped_count": dropped_count})
        self.expect_result("/v1/updates", {"updates": [self.build_update("cycle", [left], "remove")]}, {})
        self.expect_error("/v1/count", {"expression": tag}, "unknown_tag")
        self.expect_users(f"ANY({tag}*, {tag})", set(), allow_unknown_tags=True)
        self.expect_users("ALL", {left}, from_id=left, to_id=left + 1)
        self.expect_users(self.prefix + "wide", set(), from_id=left, to_id=left + 1)

    def check_producers(self) -> None:
        user_ids = [self.bound - 1, self.bound]
        first = {"updates": [self.build_update("retry", user_ids)], "producer_id": self.prefix, "sequence": 7}
        self.expect_result("/v1/updates", first, {"update_count": 2})
        self.expect_result("/v1/updates", {"updates": [self.build_update("retry", user_ids, "remove")]}, {})
        self.expect_result("/v1/admin/split", {"at_id": self.bound - 65536}, {})
        for _ in self.session.urls:
            self.expect_result("/v1/updates", first, {"update_count": 2})
        self.expect_users(self.prefix + "retry", set())
        self.expect_result("/v1/updates", {**first, "sequence": 2**40}, {"update_count": 2})
        self.expect_error("/v1/updates", first, "conflict")
        self.expect_error("/v1/updates", {**first, "sequence": None}, "invalid_request", "sequence")
        self.expect_error("/v1/updates", {**first, "producer_id": None}, "invalid_request", "producer_id")
        tag = self.prefix + "retry"
        save = {"tag": tag, "expression": f"{tag} XOR {self.prefix}wide", "producer_id": tag, "sequence": 1}
        for _ in range(2):
            self.expect_result("/v1/tags/save", save, {"count": 8})
            self.expect_result("/v1/count", {"expression": tag}, {"count": 8})

    def check_imports(self) -> None:
        tag = self.prefix + "import"
        low, high = {200, 70000, 2**32 - 1}, {self.bound, 2**63 - 1}
        bitmap = encode_roaring64(group_ids(high))
        path = f"/v1/import?tag={tag}&format="
        self.expect_result(path + "roaring32", encode_roaring32(group_ids(low)), {"update_count": 3})
        self.expect_result(path + "roaring64", gzip.compress(bitmap), {"update_count": 2})
        rows = f"\ufeffOperation;Tag name;User ID\r\nadd;{tag};0201\r\nremove;{tag};200\r\nadd;{tag};201.0\r\n"
        self.expect_result("/v1/import?format=csv", rows.encode(), {"update_count": 3})
        expected = (low | high | {201}) - {200}
        for name, body, detail in (
            ("roaring64", bitmap[:-1], ""),
            ("roaring64", bitmap + b"\0", ""),
            ("roaring64", encode_roaring64(group_ids({300, 2**63})), ""),
            ("roaring32", bitmap, ""),
            ("ids", b"300\n1.23457E+15\n", "line 2"),
            ("ids", b"300\n9223372036854775808\n", "line 2"),
            ("ids", gzip.compress(b"300\n" * 1000)[:-5], ""),
            ("ids&mode=replace", b"300\n-1\n", "line 2"),
            ("ids&mode=replace", b"", ""),
            ("parquet", b"300\n", "format"),
        ):
            self.expect_error(path + name, body, "invalid_request", detail)
        self.expect_users(tag, expected)
        self.expect_result(path + "roaring64&mode=replace&allow_shrink=true", bitmap, {"update_count": 2})
        self.expect_users(tag, high)
        entry = struct.pack("<H", len(tag) + 1) + tag.encode() + b"2" + struct.pack("<I", len(bitmap)) + bitmap
        self.expect_error("/v1/import?format=bundle", b"ORB1" + entry, "invalid_request")
        self.expect_result("/v1/import?format=bundle", b"ORB1" + entry + b"\0\0", {"update_count": 2})
        self.expect_users(tag + "2", high)

    def check_errors(self) -> None:
        for expression in (
            "",
            "ALL AND",
            "(ALL",
            "ALL ALL",
            "a*",
            "ANY()",
            "AT_LEAST(0, ALL)",
            '"a',
            '"a\\n"',
            "a & b",
        ):
            self.expect_error("/v1/count", {"expression": expression}, "invalid_expression", "position")
        self.expect_error("/v1/count", {"expression": self.prefix + "wdie"}, "unknown_tag", self.prefix + "wide")
        self.expect_error("/v1/count", {"expression": f"ANY({self.prefix}absent*)"}, "unknown_tag")
        self.expect_error("/v1/export", {"expression": self.prefix + "absent", "format": "text"}, "unknown_tag")
        self.expect_error("/v1/breakdown", {"expression": "ALL", "tags": [self.prefix + "absent"]}, "unknown_tag")
        self.expect_error("/v1/count", {"expression": "ALL", "from_id": 2, "to_id": 1}, "invalid_request", "from_id")
        self.expect_error("/v1/count", {"expression": "ALL", "form_id": 2}, "invalid_request", "form_id")
        for body in (b"", b"[]", b"{}", b'{"expression":"ALL"} x', b'{"expression":"ALL","expression":"ALL"}'):
            self.expect_error("/v1/count", body, "invalid_request")
        self.expect_error("/v1/updates", {"updates": [self.build_update("a", [1], "set")]}, "invalid_request", "set")
        self.expect_error("/v1/admin/split", {"at_id": 65537}, "invalid_request", "65537")
        self.expect_error("/v1/admin/move", {"range_id": "0", "from_node": "x", "to_node": "y"}, "invalid_request")
        self.expect_error("/v1/absent", None, "not_found")
        for path, status in (("/v1/updates", 405), ("/healthz", 200), ("/readyz", 200), ("/openapi.yaml", 200)):
            response = self.session.send_to_any_node(path)
            self.compare(path, response, response.status, status)

    def check_limits(self) -> None:
        """Each limit is met exactly, and then exceeded by one."""
        tag = self.prefix + "wide"
        for excess in (0, 1):
            user_ids = list(range(self.bound, self.bound + 1_000_000 + excess))
            requests: list[tuple[str, dict[str, object]]] = [
                ("/v1/count", {"expression": " OR ".join([tag] * (10_000 + excess))}),
                ("/v1/count", {"expression": "(" * (64 + excess) + tag + ")" * (64 + excess)}),
                ("/v1/counts", {"expressions": [tag] * (1024 + excess)}),
                ("/v1/overlap", {"expressions": [tag] * (64 + excess)}),
                ("/v1/users", {"expression": tag, "limit": 1_000_000 + excess}),
                ("/v1/updates", {"updates": [self.build_update("large", user_ids)], "timeout_ms": 15000}),
                ("/v1/users/delete", {"user_ids": user_ids, "timeout_ms": 15000}),
            ]
            for path, body in requests:
                if excess:
                    self.expect_error(path, body, "limit_exceeded")
                else:
                    self.expect_result(path, body, {})
        self.expect_users(self.prefix + "large", set())
        self.expect_result("/v1/count", {"expression": "NOT " * 100_000 + tag}, {"count": 6})
        self.expect_error("/v1/updates", b'{"updates": []}'.ljust(2**26 + 1), "limit_exceeded")
        self.expect_error("/v1/count", b'{"expression": "ALL"}'.ljust(2**23 + 1), "limit_exceeded")
