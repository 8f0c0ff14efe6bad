"""Splits ranges back to back under unpaced writes and counts, since the races with a split last only milliseconds."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from roaring import CHUNK_SIZE
from transport import send_until_success
from writers import Session

CHUNK_COUNT = 48
CLIENT_COUNT = 8


def race_with_splits(session: Session) -> None:
    first_id = random.randrange(2**20, 2**30) << 24
    chunk_starts = [first_id + index * CHUNK_SIZE for index in range(CHUNK_COUNT)]
    stop_event = threading.Event()

    def add_and_count(tag: str) -> None:
        for offset in itertools.takewhile(lambda _: not stop_event.is_set(), range(CHUNK_SIZE)):
            update = {"op": "add", "tag": tag, "user_ids": [start + offset for start in chunk_starts]}
            send_until_success(random.choice(session.urls), "/v1/updates", {"updates": [update]})
            query = {"expression": tag, "from_id": first_id, "to_id": chunk_starts[-1] + CHUNK_SIZE}
            response = send_until_success(random.choice(session.urls), "/v1/count", query)
            count = response.parse_json()["count"]
            session.history.record_comparison("splits", tag, response, count, (offset + 1) * CHUNK_COUNT)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(add_and_count, f"{session.prefix}race:{index}") for index in range(CLIENT_COUNT)]
        try:
            for at_id in random.sample(chunk_starts, CHUNK_COUNT):
                send_until_success(random.choice(session.urls), "/v1/admin/split", {"at_id": at_id})
        finally:
            stop_event.set()
    for client in clients:
        client.result()
