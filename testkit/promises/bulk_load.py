"""Updates in bulk through the API and through Kafka, and reads whose bounds follow from the progress of the writers.

A *block* has the same number of users in each dense chunk. They are members of the first constant tag, so the load
shares its ranges with the other clients, and does not change their known users.
"""

import random
import time
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial
from itertools import count

from history import BoundedRead
from kafka import LOAD_PARTITIONS, KafkaBroker
from roaring import CHUNK_SIZE, list_bits
from sequences import CATCH_UP_TIMEOUT_SECONDS, SequenceClient
from transport import Response, send_until_success, wait_until
from workload import Workload
from writers import Session

USERS_PER_CHUNK = 8
STEPS_PER_GENERATION = 100
PHASE_COUNT = 5
WRITER_COUNT = 8
READER_COUNT = 12
# With requests that take no time, these pauses give 500,000 pairs, 600 reads and 2,000 records per second.
WRITE_PAUSE_SECONDS = 0.08
READ_PAUSE_SECONDS = 0.02
PRODUCE_PAUSE_SECONDS = 0.1
RECORDS_PER_BATCH = 50
USERS_PER_RECORD = 16
API_CHECKS = ("bulk adds", "bulk removals", "bulk assignments", "bulk increments")
KAFKA_CHECKS = ("Kafka increments", "final Kafka values")


def draw_blocks(session: Session, block_count: int) -> list[list[int]]:
    samples = [
        [index * CHUNK_SIZE + offset for offset in random.sample(list_bits(bits), block_count * USERS_PER_CHUNK)]
        for index, bits in session.constants[0].items()
    ]
    return [[user_id for sample in samples for user_id in sample[index::block_count]] for index in range(block_count)]


def send_aggregate(client: SequenceClient, tag: str) -> Response:
    return client.send("/v1/aggregate", {"expression": tag, "value": tag, "allow_unknown_tags": True})


def parse_value(response: Response, name: str) -> int:
    return int(Decimal(response.parse_json().get(name) or 0))


@dataclass
class Generation:
    """The tags of one writer for STEPS_PER_GENERATION steps. A new one recovers from an accepted loss."""

    prefix: str
    start_time: float = field(default_factory=time.monotonic)
    sent_step_count: int = 0
    acknowledged_step_count: int = 0
    is_dropped: bool = False


class BulkWriter:
    """Step s adds block s to two tags, and removes block s - 1 from one. It increments and assigns block 0."""

    def __init__(self, client: SequenceClient, index: int, blocks: list[list[int]]) -> None:
        self.client = client
        self.blocks = blocks
        self.producer_id = f"{client.session.prefix}load-{index}"
        self.sequence = 1
        self.generation_numbers = count()
        self.generations: list[Generation] = []
        self.start_generation()

    def start_generation(self) -> None:
        self.generations.append(Generation(f"{self.producer_id}/{next(self.generation_numbers)}/"))
        if len(self.generations) > 2:
            oldest = self.generations.pop(0)
            oldest.is_dropped = True
            self.client.send("/v1/tags/drop", {"prefix": oldest.prefix})

    def write_step(self) -> None:
        """After a failure, the next call repeats the request."""
        generation = self.generations[-1]
        prefix, step, first_block = generation.prefix, generation.acknowledged_step_count, self.blocks[0]
        phase = f"{prefix}phase:{step % PHASE_COUNT}"
        updates = [
            {"op": "add", "tag": prefix + "seen", "user_ids": self.blocks[step]},
            {"op": "add", "tag": prefix + "current", "user_ids": self.blocks[step]},
            {"op": "remove", "tag": prefix + "current", "user_ids": self.blocks[step - 1]},
            {"op": "increment", "tag": prefix + "visits", "user_ids": first_block, "values": [1] * len(first_block)},
            {"op": "assign", "prefix": prefix + "phase:", "tag": phase, "user_ids": first_block},
        ]
        generation.sent_step_count = step + 1
        body = {"updates": updates, "producer_id": self.producer_id, "sequence": self.sequence}
        if self.client.send("/v1/updates", body).status == 200:
            self.sequence += 1
            generation.acknowledged_step_count = step + 1
            self.client.history.record_coverage("bulk pairs", len(updates) * len(first_block))
            if step + 1 == STEPS_PER_GENERATION:
                self.start_generation()

    def read_anything(self) -> None:
        generation, size = self.generations[-1], len(self.blocks[0])
        prefix, step_count, kind = generation.prefix, generation.acknowledged_step_count, random.choice(API_CHECKS)
        phases = f"{prefix}phase:*"
        expressions = {
            "bulk adds": prefix + "seen",
            "bulk removals": prefix + "current",
            "bulk assignments": f"ANY({phases}) AND NOT AT_LEAST(2, {phases})",
        }
        if kind in expressions:
            response = self.client.send("/v1/count", {"expression": expressions[kind], "allow_unknown_tags": True})
        else:
            response = send_aggregate(self.client, prefix + "visits")
        minimum, maximum = step_count * size, generation.sent_step_count * size
        if kind in ("bulk removals", "bulk assignments"):
            minimum, maximum = min(minimum, size), min(maximum, size)
        if response.status == 200 and not generation.is_dropped:
            actual = parse_value(response, "count" if kind in expressions else "sum")
            description, times = f"{prefix} through {response.url}", (generation.start_time, response.end_time)
            self.client.history.events.append(BoundedRead(kind, description, *times, actual, minimum, maximum))


class ApiLoad:
    def __init__(self, client: SequenceClient) -> None:
        blocks = draw_blocks(client.session, STEPS_PER_GENERATION)
        self.writers = [BulkWriter(client, index, blocks) for index in range(WRITER_COUNT)]

    def start_clients(self, workload: Workload) -> None:
        for writer in self.writers:
            workload.start_loop(writer.write_step, WRITE_PAUSE_SECONDS)
        for _ in range(READER_COUNT):
            workload.start_loop(lambda: random.choice(self.writers).read_anything(), READ_PAUSE_SECONDS)


class KafkaLoad:
    """Each partition increments a tag of its own, for one group of users after the other."""

    def __init__(self, client: SequenceClient, broker: KafkaBroker) -> None:
        self.client = client
        self.broker = broker
        (block,) = draw_blocks(client.session, 1)
        group_count = len(block) // USERS_PER_RECORD
        self.groups = [block[index::group_count] for index in range(group_count)]
        self.record_counts = dict.fromkeys(LOAD_PARTITIONS, 0)

    def get_tag(self, partition: int) -> str:
        return f"{self.client.session.prefix}kafka-load-{partition}"

    def start_clients(self, workload: Workload) -> None:
        workload.start_loop(self.produce_batches, PRODUCE_PAUSE_SECONDS)
        workload.start_loop(self.read_sum, 0.2)

    def produce_batches(self) -> None:
        for partition, first_offset in self.record_counts.items():
            self.record_counts[partition] += RECORDS_PER_BATCH
            record = {"op": "increment", "tag": self.get_tag(partition), "values": [1] * USERS_PER_RECORD}
            offsets = range(first_offset, first_offset + RECORDS_PER_BATCH)
            records = [record | {"user_ids": self.groups[offset % len(self.groups)]} for offset in offsets]
            self.broker.produce_records(partition, records)
            self.client.history.record_coverage("bulk records", RECORDS_PER_BATCH)

    def read_sum(self) -> None:
        partition = random.choice(LOAD_PARTITIONS)
        minimum = self.broker.fetch_commits()[partition] * USERS_PER_RECORD
        response = send_aggregate(self.client, self.get_tag(partition))
        if response.status == 200:
            description, times = (
                f"partition {partition} through {response.url}",
                (response.start_time, response.end_time),
            )
            bounds = minimum, self.record_counts[partition] * USERS_PER_RECORD
            read = BoundedRead("Kafka increments", description, *times, parse_value(response, "sum"), *bounds)
            self.client.history.events.append(read)

    def has_records(self, partition: int, record_count: int) -> bool:
        response = send_aggregate(self.client, self.get_tag(partition))
        return response.status == 200 and parse_value(response, "sum") >= record_count * USERS_PER_RECORD

    def wait_for_records(self) -> None:
        """Waits for as many increments as were produced before this call."""
        for partition, record_count in list(self.record_counts.items()):
            description = f"{record_count} records of partition {partition}"
            wait_until(partial(self.has_records, partition, record_count), CATCH_UP_TIMEOUT_SECONDS, description)

    def check_final_values(self) -> None:
        """The producer must have stopped. The extremes show a loss that a repetition has made up for."""
        self.wait_for_records()
        for partition, record_count in self.record_counts.items():
            tag = self.get_tag(partition)
            query = {"expression": tag, "value": tag}
            response = send_until_success(self.client.session.urls[0], "/v1/aggregate", query)
            round_count, remainder = divmod(record_count, len(self.groups))
            expected = [record_count * USERS_PER_RECORD, round_count, round_count + bool(remainder)]
            actual = [parse_value(response, name) for name in ("sum", "minimum", "maximum")]
            self.client.history.record_comparison("final Kafka values", tag, response, actual, expected)
