"""Bursts of random expressions over tags of every density, compared with a model in Python integers.

One client alternates between an acknowledged update and a burst, so each answer has exactly one correct value.
"""

import operator
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from typing import NamedTuple

from history import PROBE_OFFSET
from population import select_at_least
from roaring import CHUNK_SIZE, encode_roaring64, pack_bits
from transport import send_request, send_until_success
from writers import Session

CHUNK_COUNT = 14
ID_COUNT = CHUNK_COUNT * CHUNK_SIZE
CHUNK_MASK = (1 << CHUNK_SIZE) - 1
TAG_COUNT = 24
DENSITY_COUNT = 8
BURST_SIZE = 32
# The last one exceeds a chunk.
PAGE_LIMITS = (1, 1000, 70_000)


class Query(NamedTuple):
    """Bit i of members is the user first_id + i. It is set only inside the query's interval."""

    path: str
    body: dict[str, object]
    members: int


def generate_chunk(density: int) -> int:
    """Returns an empty chunk, one of three sparse ones, one of two dense ones, runs, or a full chunk."""
    if density < 4:
        return pack_bits(random.sample(range(CHUNK_SIZE), (0, 20, 400, 3000)[density]))
    if density < 6:
        return reduce(operator.and_, (random.getrandbits(CHUNK_SIZE) for _ in range(density - 3)))
    if density == 6:
        return reduce(operator.xor, ((1 << bound) - 1 for bound in random.sample(range(CHUNK_SIZE), 30)))
    return CHUNK_MASK


class BurstClient:
    """Keeps its users in an interval of its own, so that ALL is known there."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.first_id = random.randrange(2**20, 2**30) << 24
        self.members_by_tag: dict[str, int] = {}
        self.known_users = 0
        self.sequence = 0
        self.executor = ThreadPoolExecutor(BURST_SIZE)
        self.barrier = threading.Barrier(BURST_SIZE)

    def load_tags(self) -> None:
        for tag_index in range(TAG_COUNT):
            densities = [tag_index if random.random() < 0.9 else random.getrandbits(8) for _ in range(CHUNK_COUNT)]
            chunks = [generate_chunk(density % DENSITY_COUNT) for density in densities]
            if tag_index % DENSITY_COUNT == 0:
                # The isolation check may add these users, which must not change ALL.
                chunks = [bits | 1 << PROBE_OFFSET for bits in chunks[: CHUNK_COUNT >> tag_index // DENSITY_COUNT]]
            tag = f"{self.session.prefix}mixed:{tag_index}"
            self.members_by_tag[tag] = sum(bits << index * CHUNK_SIZE for index, bits in enumerate(chunks))
            self.known_users |= self.members_by_tag[tag]
            bitmap = encode_roaring64(
                {key: bits for key, bits in enumerate(chunks, self.first_id // CHUNK_SIZE) if bits}
            )
            send_until_success(self.session.urls[0], f"/v1/import?format=roaring64&tag={tag}", bitmap)

    def update_and_query(self) -> None:
        if self.update_tag():
            url = random.choice(self.session.urls)
            queries = [self.generate_query() for _ in range(BURST_SIZE)]
            for check in [self.executor.submit(self.check_query, url, query) for query in queries]:
                check.result()

    def update_tag(self) -> bool:
        """Returns False if the run ended before the acknowledgment."""
        tag, op = random.choice(list(self.members_by_tag)), random.choice(("add", "remove"))
        offsets = random.sample(range(ID_COUNT), 4)
        update = {"op": op, "tag": tag, "user_ids": [self.first_id + offset for offset in offsets]}
        self.sequence += 1
        producer = {"producer_id": self.session.prefix + "mixed", "sequence": self.sequence}
        body = {"updates": [update], "timeout_ms": 1500, **producer}
        while not self.session.history.record_response(
            "/v1/updates", self.session.send_to_any_node("/v1/updates", body)
        ):
            if self.session.stop_event.wait(0.05):
                return False
        if op == "add":
            self.members_by_tag[tag] |= pack_bits(offsets)
            self.known_users |= pack_bits(offsets)
        else:
            self.members_by_tag[tag] &= ~pack_bits(offsets)
        return True

    def generate_expression(self, depth: int) -> tuple[str, int]:
        if depth == 0:
            text, members = random.choice(list(self.members_by_tag.items()))
        else:
            operands = [
                self.generate_expression(random.randrange(depth)) for _ in range(random.choice((2, 2, 3, 4, 9)))
            ]
            texts, sets = [text for text, _ in operands], [members for _, members in operands]
            keyword = random.choice(("AND", "AND", "OR", "OR", "XOR", "AT_LEAST"))
            if keyword == "AT_LEAST":
                min_count = random.randint(1, 3)
                text, members = f"AT_LEAST({min_count}, {', '.join(texts)})", select_at_least(min_count, sets)
            else:
                combine = {"AND": operator.and_, "OR": operator.or_, "XOR": operator.xor}[keyword]
                text, members = "(" + f" {keyword} ".join(texts) + ")", reduce(combine, sets)
        return (f"NOT {text}", self.known_users ^ members) if random.random() < 0.2 else (text, members)

    def select_interval(self, members: int, from_id: int, to_id: int | None) -> int:
        bounds = from_id, self.first_id + ID_COUNT if to_id is None else to_id
        low, high = (min(max(bound - self.first_id, 0), ID_COUNT) for bound in bounds)
        return members & ((1 << high) - (1 << low))

    def generate_query(self) -> Query:
        expression, members = self.generate_expression(random.randint(1, 3))
        offsets = random.choice(([0, ID_COUNT], sorted(random.sample(range(ID_COUNT), 2))))
        from_id, to_id = (self.first_id + offset for offset in offsets)
        body: dict[str, object] = {"expression": expression, "from_id": from_id, "to_id": to_id, "timeout_ms": 1500}
        (path,) = random.choices(("/v1/count", "/v1/users", "/v1/export/plan"), (BURST_SIZE, 1, 1))
        if path == "/v1/users":
            body["limit"] = random.choice(PAGE_LIMITS)
        return Query(path, body, self.select_interval(members, from_id, to_id))

    def check_query(self, url: str, query: Query) -> None:
        self.barrier.wait()
        response = send_request(url, query.path, query.body)
        if not self.session.history.record_response(f"burst {query.path}", response):
            return
        result = response.parse_json()
        if query.path == "/v1/users":
            members = self.select_interval(query.members, 0, result["next_id"])
            offsets = [user_id - self.first_id for user_id in result["user_ids"]]
            actual, expected = [len(offsets), (pack_bits(offsets) ^ members).bit_count()], [members.bit_count(), 0]
        else:
            actual, expected = [result["count"]], [query.members.bit_count()]
        if query.path == "/v1/export/plan":
            part_counts = [part["count"] for part in result["parts"]]
            part_members = [
                self.select_interval(query.members, part["from_id"], part["to_id"]) for part in result["parts"]
            ]
            actual += [sum(part_counts), *part_counts]
            expected += [members.bit_count() for members in (query.members, *part_members)]
        description = query.path if actual == expected else f"{query.path} {query.body}"
        self.session.history.record_comparison("random expressions", description, response, actual, expected)
