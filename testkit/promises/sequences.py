"""The clients that write sequences through the API and through Kafka, and read them. See sequence_checker.py."""

import random
import re
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from history import CELLS, MarkerRemoval, Runs, SequenceProgress, SequenceRead, classify_outcomes
from kafka import SEQUENCE_PARTITIONS, KafkaBroker
from roaring import CHUNK_SIZE, decode_roaring64
from sequence_checker import LEDGER_REGION, MARKER_REGION, REGION_SIZE, TOKEN_REGION, find_update_count
from transport import Response, send_request, wait_until
from writers import Session

API_WRITER_COUNT = 3
REQUEST_TIMEOUT_MS = 3000
CATCH_UP_TIMEOUT_SECONDS = 180
WRONG_CLUSTER_STATUS = 421


def list_runs(bits: int, region: int) -> Runs:
    return [match.span() for match in re.finditer("1+", f"{bits >> region & (1 << REGION_SIZE) - 1:b}"[::-1])]


def build_updates(tag: str, steps: dict[int, int], regions: tuple[int, ...]) -> list[dict[str, object]]:
    """Returns the two updates of one step in each cell."""
    added_ids = [cell + region + step for cell, step in steps.items() for region in regions]
    added_ids += [cell + TOKEN_REGION for cell, step in steps.items() if step == 1]
    return [
        {"op": "add", "tag": tag, "user_ids": added_ids},
        {"op": "remove", "tag": tag, "user_ids": [cell + TOKEN_REGION + step - 1 for cell, step in steps.items()]},
    ]


class SequenceClient:
    """Sends the requests of all sequences of a run."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self.history = session.history
        # Sent in the header Orthant-Cluster.
        self.cluster_id: str | None = None

    def send(self, path: str, body: dict[str, object], url: str | None = None) -> Response:
        body = body | {"timeout_ms": REQUEST_TIMEOUT_MS}
        response = send_request(url or random.choice(self.session.urls), path, body, cluster_id=self.cluster_id)
        self.history.record_response(f"sequence {path}", response, (WRONG_CLUSTER_STATUS,))
        return response

    def read_count(self, tag: str) -> None:
        response = self.send("/v1/count", {"expression": tag, "allow_unknown_tags": True})
        if response.status == 200:
            times = response.start_time, response.end_time
            self.history.events.append(SequenceRead(tag, response.url, *times, count=response.parse_json()["count"]))

    def read_update_counts(self, tag: str, cell: int | None = None, url: str | None = None) -> dict[int, int]:
        """Reads one cell or all. The result lacks the cells with a wrong content, and is empty after an error."""
        query: dict[str, object] = {"expression": tag, "allow_unknown_tags": True, "format": "roaring64"}
        if cell is not None:
            query |= {"from_id": cell, "to_id": cell + CHUNK_SIZE - 1}
        response = self.send("/v1/export", query, url)
        if response.status != 200:
            return {}
        chunks, contents = decode_roaring64(response.body), {}
        for each in CELLS if cell is None else [cell]:
            list_region = partial(list_runs, chunks.pop(each // CHUNK_SIZE, 0))
            contents[each] = list_region(LEDGER_REGION), list_region(TOKEN_REGION), list_region(MARKER_REGION)
        if chunks:
            self.history.record_comparison("exactness", "chunks outside the cells", response, list(chunks), [])
        self.history.events.append(SequenceRead(tag, response.url, response.start_time, response.end_time, contents))
        counts = {each: find_update_count(ledger, tokens) for each, (ledger, tokens, _) in contents.items()}
        return {each: count for each, count in counts.items() if count is not None}

    def wait_for_updates(self, tag: str, update_counts: dict[int, int], url: str | None = None) -> dict[int, int]:
        """Returns the update counts, once each cell has at least the given one."""
        actual: dict[int, int] = {}

        def has_updates() -> bool:
            nonlocal actual
            actual = self.read_update_counts(tag, url=url)
            return all(actual.get(cell, -1) >= count for cell, count in update_counts.items())

        try:
            wait_until(has_updates, CATCH_UP_TIMEOUT_SECONDS, f"{max(update_counts.values())} updates of {tag}")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; the cells have {actual}") from None
        return actual


class ApiSequence:
    """Each request holds the next step of some cells, so an available range gets writes while another is down."""

    def __init__(self, client: SequenceClient, index: int) -> None:
        self.client = client
        self.tag = f"{client.session.prefix}api-{index}"
        self.producer_id = f"{self.tag}-{secrets.token_hex(4)}"
        self.sequence = 0
        self.acknowledged_steps = dict.fromkeys(CELLS, 0)
        # Held during a request.
        self.lock = threading.Lock()

    def write_step(self) -> None:
        events = self.client.history.events
        with self.lock:
            cells = random.sample(CELLS, random.choice((1, 2, 5, len(CELLS))))
            steps = {cell: min(self.acknowledged_steps[cell] + 1, REGION_SIZE - 2) for cell in cells}
            self.sequence += 1
            events.append(SequenceProgress(self.tag, "sent", time.monotonic(), {c: 2 * s for c, s in steps.items()}))
            updates = build_updates(self.tag, steps, (LEDGER_REGION, TOKEN_REGION))
            body = {"updates": updates, "producer_id": self.producer_id, "sequence": self.sequence}
            response = self.client.send("/v1/updates", body)
            outcomes = zip(cells, classify_outcomes(response, cells), strict=True)
            durable_steps = {cell: steps[cell] for cell, outcome in outcomes if outcome == "durable"}
            self.acknowledged_steps |= durable_steps
            update_counts = {cell: 2 * step for cell, step in durable_steps.items()}
            events.append(SequenceProgress(self.tag, "acknowledged", response.end_time, update_counts))
        self.client.read_update_counts(self.tag, random.choice(cells))

    def rewind_cells(self, cells: list[int]) -> int:
        """Makes the next requests repeat what the cells have lost. Returns the number of those steps."""
        update_counts = self.client.wait_for_updates(self.tag, dict.fromkeys(CELLS, 0))
        steps = {cell: min(update_counts[cell] // 2, self.acknowledged_steps[cell]) for cell in cells}
        lost_count = sum(self.acknowledged_steps[cell] - step for cell, step in steps.items())
        self.acknowledged_steps |= steps
        return lost_count


class KafkaSequence:
    """The records of one partition. Each has users of all cells, and the group's commit is its acknowledgment."""

    def __init__(self, client: SequenceClient, broker: KafkaBroker, partition: int) -> None:
        self.client = client
        self.broker = broker
        self.partition = partition
        self.tag = f"{client.session.prefix}kafka-{partition}"
        self.step = 0
        self.removed_steps = dict.fromkeys(CELLS, 0)
        # Held during a removal of markers.
        self.lock = threading.Lock()

    def record_progress(self, update_count: int, is_acknowledged: bool) -> None:
        counts = dict.fromkeys(CELLS, update_count)
        event = SequenceProgress(self.tag, "acknowledged" if is_acknowledged else "sent", time.monotonic(), counts)
        self.client.history.events.append(event)

    def write_step(self) -> None:
        if self.step < REGION_SIZE - 2:
            self.step += 1
            self.record_progress(2 * self.step, is_acknowledged=False)
            regions = LEDGER_REGION, TOKEN_REGION, MARKER_REGION
            updates = build_updates(self.tag, dict.fromkeys(CELLS, self.step), regions)
            self.broker.produce_records(self.partition, updates)

    def remove_markers(self, cell: int) -> None:
        """Removes the markers whose records the cell has applied."""
        with self.lock:
            last_step = (self.client.read_update_counts(self.tag, cell).get(cell, 0) + 1) // 2
            if steps := range(self.removed_steps[cell] + 1, last_step + 1):
                update = {"op": "remove", "tag": self.tag, "user_ids": [cell + MARKER_REGION + step for step in steps]}
                response = self.client.send("/v1/updates", {"updates": [update]})
                end_time = response.end_time if response.status == 200 else None
                self.client.history.events.append(
                    MarkerRemoval(self.tag, cell, last_step, response.start_time, end_time)
                )
                if end_time:
                    self.removed_steps[cell] = last_step
                    self.client.history.record_coverage("marker removal")


class Sequences:
    """All sequences of a run."""

    def __init__(self, session: Session, broker: KafkaBroker) -> None:
        self.client = SequenceClient(session)
        self.broker = broker
        self.api = [ApiSequence(self.client, index) for index in range(API_WRITER_COUNT)]
        self.kafka = [KafkaSequence(self.client, broker, partition) for partition in SEQUENCE_PARTITIONS]

    def produce_step(self) -> None:
        random.choice(self.kafka).write_step()

    def remove_markers(self) -> None:
        random.choice(self.kafka).remove_markers(random.choice(CELLS))

    def record_commits(self) -> None:
        offsets = self.broker.fetch_commits()
        for sequence in self.kafka:
            sequence.record_progress(offsets[sequence.partition], is_acknowledged=True)

    def read_anything(self) -> None:
        if random.random() < 0.5:
            self.client.read_count(random.choice(self.api).tag)
        else:
            tag = random.choice([each.tag for each in self.api] + [each.tag for each in self.kafka])
            self.client.read_update_counts(tag, random.choice((None, random.choice(CELLS))))

    def read_everything(self, url: str | None = None) -> None:
        """Waits until all cells have the records that were produced so far."""
        counts = {each.tag: 0 for each in self.api} | {each.tag: 2 * each.step for each in self.kafka}
        with ThreadPoolExecutor(len(counts)) as executor:
            list(
                executor.map(
                    lambda tag: self.client.wait_for_updates(tag, dict.fromkeys(CELLS, counts[tag]), url), counts
                )
            )
