"""The clients that write registers; each exercises another write endpoint or retry policy."""

import random
import secrets
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import count
from urllib.parse import urlencode

from history import (
    CELLS,
    DELETED_SLOT_OFFSET,
    DENSE_CHUNK_COUNT,
    LEDGER_OFFSET,
    SLOT_COUNT,
    Comparison,
    History,
    WriteAttempt,
    classify_outcomes,
    encode_version,
)
from population import Population
from roaring import CHUNK_SIZE, Chunks, encode_roaring64, group_ids, list_bits
from transport import Response, send_and_disconnect, send_request
from user_ids import compute_position

ALL_SLOTS = 2**SLOT_COUNT - 1
# The short timeouts expire while a write is in progress, which produces unknown outcomes without any fault.
TIMEOUTS_MS = (2, 10, 300, 1500, 1500, 1500)


def draw_constants() -> list[Chunks]:
    """Returns three random tags of half the dense IDs, apart from the slots."""
    return [
        {index: random.getrandbits(CHUNK_SIZE - LEDGER_OFFSET) << LEDGER_OFFSET for index in range(DENSE_CHUNK_COUNT)}
        for _ in range(3)
    ]


@dataclass
class Session:
    """What the clients of one run share. The prefix keeps its tags and producers apart from those of other runs."""

    urls: list[str]
    prefix: str
    id_kind: str = "dense"
    populations: list[Population] = field(default_factory=list)
    history: History = field(default_factory=History)
    stop_event: threading.Event = field(default_factory=threading.Event)
    constants: list[Chunks] = field(default_factory=draw_constants)
    versions_by_register: dict[str, Iterator[int]] = field(default_factory=lambda: defaultdict(lambda: count(1)))
    # The start and end times of the acknowledged saves of the register "shared" as the tag "copy".
    copy_times: list[tuple[float, float]] = field(default_factory=lambda: [(0, 0)])

    @property
    def id_type(self) -> str:
        return "string" if self.id_kind == "string" else "integer"

    def locate_user(self, user_id: int) -> int:
        """Returns the position of a JSON integer, which stands for its decimal text in a cluster of string IDs."""
        return compute_position(str(user_id) if self.id_type == "string" else user_id)

    def send_to_any_node(self, path: str, body: object = None) -> Response:
        return send_request(random.choice(self.urls), path, body)

    def start_loop(self, action: Callable[[], object], pause_seconds: float) -> threading.Thread:
        """Repeats the action until stop_event is set."""

        def run_loop() -> None:
            while not self.stop_event.wait(pause_seconds):
                try:
                    action()
                except Exception:
                    event = Comparison("errors", traceback.format_exc(), time.monotonic(), "exception", None)
                    self.history.events.append(event)

        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        return thread


def list_slot_ids(mask: int, offset: int = 0) -> list[int]:
    return [cell + offset + slot for cell in CELLS for slot in list_bits(mask)]


class RegisterWriter:
    def __init__(self, session: Session, register: str) -> None:
        self.session = session
        self.register = register
        self.tag = session.prefix + register
        self.producer_id = f"{self.tag}-{secrets.token_hex(4)}"
        self.versions = session.versions_by_register[register]
        self.version = 0

    def write_next_version(self) -> None:
        raise NotImplementedError

    def build_updates(self, offset: int = 0) -> list[dict[str, object]]:
        return [
            {"op": "remove", "tag": self.tag, "user_ids": list_slot_ids(ALL_SLOTS, offset)},
            {"op": "add", "tag": self.tag, "user_ids": list_slot_ids(encode_version(self.version), offset)},
        ]

    def add_producer(self, body: dict[str, object], producer_index: int = 0) -> dict[str, object]:
        return {**body, "producer_id": f"{self.producer_id}-{producer_index}", "sequence": self.version}

    def send_attempt(self, path: str, body: dict[str, object], mask: int) -> bool:
        response = self.session.send_to_any_node(path, {**body, "timeout_ms": random.choice(TIMEOUTS_MS)})
        return self.record_attempt(path, response, mask, str(body["producer_id"]))

    def record_attempt(self, path: str, response: Response, mask: int, producer_id: str | None) -> bool:
        times = response.start_time, response.end_time
        outcomes = classify_outcomes(response)
        self.session.history.events.append(
            WriteAttempt(self.register, self.version, mask, producer_id, response.url, *times, outcomes)
        )
        return self.session.history.record_response(path, response)

    def send_with_retries(self, path: str, body: dict[str, object], mask: int) -> bool:
        while not self.send_attempt(path, body, mask):
            if self.session.stop_event.wait(0.05):
                return False
        return True


class AbandoningWriter(RegisterWriter):
    """Never retries, so every outcome in failed_ranges is put to the test. Its writes also append to the ledger."""

    def write_next_version(self) -> None:
        ledger_ids = [cell + LEDGER_OFFSET + self.version for cell in CELLS]
        updates = [*self.build_updates(), {"op": "add", "tag": self.tag + "-ledger", "user_ids": ledger_ids}]
        self.send_attempt("/v1/updates", self.add_producer({"updates": updates}), encode_version(self.version))


class ReplayingWriter(RegisterWriter):
    """Alternates two producers and replays their requests. A replay that applied would restore an older version."""

    def __init__(self, session: Session, register: str) -> None:
        super().__init__(session, register)
        self.acknowledged: list[dict[str, object]] = []

    def write_next_version(self) -> None:
        # Producer 0 writes rarely, so that its last request is replayed after restarts, splits and moves.
        is_rare = self.version % 100 == 1
        body = self.add_producer({"updates": self.build_updates()}, 0 if is_rare else 1)
        if not self.send_with_retries("/v1/updates", body, encode_version(self.version)):
            return
        if is_rare:
            self.acknowledged = [*self.acknowledged[-1:], body]
        replayed = random.choice(self.acknowledged)
        expected_status = 200 if replayed is self.acknowledged[-1] else 409
        response = self.session.send_to_any_node("/v1/updates", {**replayed, "timeout_ms": 1500})
        self.session.history.record_response("replay", response, (409,))
        if response.status in (200, 409):
            self.session.history.record_comparison("safe retries", "replay", response, response.status, expected_status)


class ImportingWriter(RegisterWriter):
    """Replaces the tag. It cuts off every tenth upload, whose version no read may ever return."""

    def write_next_version(self) -> None:
        mask = encode_version(self.version)
        user_ids = list_slot_ids(mask)
        bodies = {
            "roaring64": encode_roaring64(group_ids(user_ids)),
            "ids": "\n".join(map(str, user_ids)).encode(),
            "csv": "\r\n".join(["user_id", *map(str, reversed(user_ids))]).encode(),
        }
        name, body = random.choice(list(bodies.items()))
        parameters: dict[str, object] = {"tag": self.tag, "mode": "replace", "format": name, "timeout_ms": 3000}
        parameters["allow_shrink"] = "true"
        producer_id = self.producer_id if self.register == "shared" else None
        if producer_id:
            parameters |= {
                "producer_id": producer_id,
                "sequence": self.version,
                "timeout_ms": random.choice(TIMEOUTS_MS),
            }
        path = "/v1/import?" + urlencode(parameters)
        if random.randrange(10) == 0:
            send_and_disconnect(random.choice(self.session.urls), path, body, lambda: time.sleep(0.05), missing_bytes=1)
        else:
            self.record_attempt("/v1/import", self.session.send_to_any_node(path, body), mask, producer_id)


class SavingWriter(RegisterWriter):
    """Saves a union of the constant slot tags, and drops the tag at every fifth version."""

    def write_next_version(self) -> None:
        if self.version % 5 == 0:
            self.send_attempt("/v1/tags/drop", self.add_producer({"tag": self.tag}), 0)
            return
        mask = encode_version(self.version)
        expression = " OR ".join(f"{self.session.prefix}slot:{slot}" for slot in list_bits(mask))
        self.send_attempt("/v1/tags/save", self.add_producer({"tag": self.tag, "expression": expression}), mask)


class CopyingWriter(RegisterWriter):
    """Saves the shared register under another name, while other clients save, replace and drop that source."""

    def write_next_version(self) -> None:
        body = self.add_producer({"tag": self.tag, "expression": self.session.prefix + "shared"})
        body |= {"allow_unknown_tags": True, "timeout_ms": random.choice(TIMEOUTS_MS)}
        response = self.session.send_to_any_node("/v1/tags/save", body)
        if self.session.history.record_response("/v1/tags/save", response):
            self.session.copy_times.append((response.start_time, response.end_time))


class DeletingWriter(RegisterWriter):
    """Adds users and deletes them in turn, so that ALL holds the same mask as the tag."""

    def write_next_version(self) -> None:
        if self.version % 2:
            body = self.add_producer({"updates": self.build_updates(DELETED_SLOT_OFFSET)})
            self.send_with_retries("/v1/updates", body, encode_version(self.version))
        else:
            body = self.add_producer({"user_ids": list_slot_ids(ALL_SLOTS, DELETED_SLOT_OFFSET)})
            self.send_with_retries("/v1/users/delete", body, 0)


WRITER_TYPES: dict[str, list[type[RegisterWriter]]] = {
    "abandoned": [AbandoningWriter],
    "replayed": [ReplayingWriter],
    "imported": [ImportingWriter],
    "saved": [SavingWriter],
    "deleted": [DeletingWriter],
    "shared": [SavingWriter, SavingWriter, ImportingWriter, ImportingWriter],
    "copy": [CopyingWriter],
}
