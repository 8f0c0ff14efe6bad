"""Clients that read the registers and the constant tags through every query endpoint."""

import random
from functools import partial

from history import CELLS, DELETED_SLOT_OFFSET, DENSE_CHUNK_COUNT, LEDGER_OFFSET, SLOT_COUNT, Read
from roaring import CHUNK_SIZE, Chunks, decode_roaring64, encode_roaring64, group_ids
from transport import Response, send_request, send_until_success, wait_until
from writers import ALL_SLOTS, WRITER_TYPES, Session, list_slot_ids

QUERY_OPTIONS = {"allow_unknown_tags": True, "timeout_ms": 1500}
RECOVERY_TIMEOUT_SECONDS = 90
ID_ENDPOINTS = ("text", "roaring64", "users")
REGISTER_ENDPOINTS = (*ID_ENDPOINTS, "counts", "breakdown", "overlap")


class Reader:
    def __init__(self, session: Session, backup_times: tuple[float, float] | None = None) -> None:
        """With backup_times, the session's cluster was restored from a backup that ran between those times."""
        self.session = session
        self.history = session.history
        self.backup_times = backup_times
        first, second, third = session.constants
        self.expression = "({} AND {}) BUT NOT {}".format(*(f"{session.prefix}constant:{index}" for index in range(3)))
        self.audience = {index: first[index] & second[index] & ~third[index] for index in first}

    def build_constant_import(self, index: int) -> tuple[str, bytes]:
        path = f"/v1/import?format=roaring64&timeout_ms=10000&tag={self.session.prefix}constant:{index}"
        return path, encode_roaring64(self.session.constants[index])

    def load_slots(self) -> None:
        url = self.session.urls[0]
        updates = [
            {"op": "add", "tag": f"{self.session.prefix}slot:{slot}", "user_ids": list_slot_ids(1 << slot)}
            for slot in range(SLOT_COUNT)
        ]
        send_until_success(url, "/v1/updates", {"updates": updates})
        send_until_success(url, "/v1/users/delete", {"user_ids": list_slot_ids(ALL_SLOTS, DELETED_SLOT_OFFSET)})

    def load_constants(self) -> None:
        for index in range(len(self.session.constants)):
            send_until_success(self.session.urls[0], *self.build_constant_import(index))

    def reload_constant(self) -> None:
        """Replaces a tag by its own members, which no reader may notice."""
        path, body = self.build_constant_import(random.randrange(len(self.session.constants)))
        self.history.record_response("bulk import", self.session.send_to_any_node(path + "&mode=replace", body))

    def fetch_ids(self, url: str, endpoint: str, query: dict[str, object]) -> tuple[Response, Chunks | None]:
        if endpoint == "users":
            response = send_request(url, "/v1/users", {**query, "limit": 1_000_000})
        else:
            response = send_request(url, "/v1/export", {**query, "format": endpoint})
        if not self.history.record_response(f"IDs as {endpoint}", response):
            return response, None
        if endpoint == "roaring64":
            return response, decode_roaring64(response.body)
        user_ids = response.parse_json()["user_ids"] if endpoint == "users" else list(map(int, response.body.split()))
        if user_ids != sorted(set(user_ids)):
            self.history.record_comparison("no double counting", endpoint, response, "other", "ascending IDs")
        return response, group_ids(user_ids)

    def read_constants(self, url: str) -> bool:
        endpoint = random.choice(("count", "count", "count", *ID_ENDPOINTS))
        from_id = random.choice((0, random.randrange(DENSE_CHUNK_COUNT * CHUNK_SIZE)))
        # Parsing IDs in Python is slow, so those intervals are short.
        to_id = from_id + random.randrange(2**24 if endpoint in ("count", "roaring64") else 2**18)
        expected: Chunks = {}
        for index, bits in self.audience.items():
            low, high = (min(max(bound - index * CHUNK_SIZE, 0), CHUNK_SIZE) for bound in (from_id, to_id))
            if selected := bits & ((1 << high) - (1 << low)):
                expected[index] = selected
        query = {"expression": self.expression, "from_id": from_id, "to_id": to_id, "timeout_ms": 1500}
        compare = partial(self.history.record_comparison, "no double counting", f"{endpoint} [{from_id}, {to_id})")
        if endpoint == "count":
            response = send_request(url, "/v1/count", query)
            if self.history.record_response("/v1/count", response):
                compare(response, response.parse_json()["count"], sum(bits.bit_count() for bits in expected.values()))
        else:
            response, chunks = self.fetch_ids(url, endpoint, query)
            if chunks is not None:
                compare(
                    response, [index for index in chunks | expected if chunks.get(index) != expected.get(index)], []
                )
        return response.status == 200

    def read_register(self, url: str, register: str, endpoint: str, cells: list[int] | None = None) -> bool:
        tag = self.session.prefix + register
        cells = cells or random.choice((CELLS, CELLS, [random.choice(CELLS)]))
        query: dict[str, object] = {**QUERY_OPTIONS, "expression": tag}
        offset = DELETED_SLOT_OFFSET if register == "deleted" else 0
        if len(cells) == 1:
            query |= {"from_id": cells[0] + offset, "to_id": cells[0] + offset + SLOT_COUNT}
        if register == "deleted":
            endpoint = random.choice(ID_ENDPOINTS)
            query["expression"] = random.choice((tag, "ALL")) if len(cells) == 1 else tag
        masks = slot_counts = None
        if endpoint in ID_ENDPOINTS:
            response, chunks = self.fetch_ids(url, endpoint, query)
            if chunks is not None:
                masks = [chunks.pop(cell // CHUNK_SIZE, 0) >> offset for cell in cells]
                if chunks:
                    self.history.record_comparison("exactness", "chunks outside the cells", response, list(chunks), [])
        else:
            response, slot_counts = self.count_slots(url, endpoint, query)
        if response.status == 200:
            start_time, end_time = self.backup_times or (response.start_time, response.end_time)
            if register == "copy":
                # The copy holds a version that its source had at some time since the last acknowledged save began.
                register = "shared"
                start_time = next(start for start, end in reversed(self.session.copy_times) if end < start_time)
            self.history.events.append(Read(register, endpoint, url, start_time, end_time, cells, masks, slot_counts))
        return response.status == 200

    def count_slots(self, url: str, endpoint: str, query: dict[str, object]) -> tuple[Response, list[int] | None]:
        slot_tags = [f"{self.session.prefix}slot:{slot}" for slot in range(SLOT_COUNT)]
        if endpoint == "breakdown":
            query |= {"prefix": f"{self.session.prefix}slot:", "top": SLOT_COUNT}
        else:
            tag = query.pop("expression")
            operands = slot_tags if endpoint == "overlap" else [f"{tag} AND {slot_tag}" for slot_tag in slot_tags]
            query["expressions"] = [tag, *operands]
        response = send_request(url, f"/v1/{endpoint}", query)
        if not self.history.record_response(f"/v1/{endpoint}", response):
            return response, None
        result = response.parse_json()
        if endpoint == "breakdown":
            counts_by_tag = {entry["tag"]: entry["count"] for entry in result["tags"]}
            total, slot_counts = result["count"], [counts_by_tag.get(slot_tag, 0) for slot_tag in slot_tags]
        else:
            total, *slot_counts = result["counts"][0] if endpoint == "overlap" else result["counts"]
        # Each cell has exactly one of a slot and its complement, unless it is empty.
        cell_counts = {slot_counts[slot] + slot_counts[slot + 16] for slot in range(16)}
        self.history.record_comparison("one version per range", endpoint, response, list(cell_counts), [total / 16])
        return response, slot_counts

    def read_ledger(self, url: str, cell: int) -> bool:
        query = {
            "expression": f"{self.session.prefix}abandoned-ledger",
            "from_id": cell,
            "to_id": cell + CHUNK_SIZE - 1,
        }
        response, chunks = self.fetch_ids(url, "roaring64", {**QUERY_OPTIONS, **query})
        if chunks is not None:
            ledger = f"{chunks.get(cell // CHUNK_SIZE, 0) >> LEDGER_OFFSET:x}"
            times = self.backup_times or (response.start_time, response.end_time)
            self.history.events.append(Read("abandoned", "ledger", url, *times, [cell], ledger=ledger))
        return chunks is not None

    def read_everything(self, url: str) -> None:
        reads = [partial(self.read_register, url, register, "text", CELLS) for register in WRITER_TYPES]
        reads += [partial(self.read_ledger, url, cell) for cell in CELLS]
        for read in [*reads, partial(self.read_constants, url)]:
            wait_until(read, RECOVERY_TIMEOUT_SECONDS, f"a final read through {url}")
