"""Splits ranges back to back under unpaced writes and counts, since the races with a split last only milliseconds."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from roaring import CHUNK_SIZE
from transport import send_until_success
from user_ids import UserId, compute_position, generate_sparse_id
from writers import Session

CHUNK_COUNT = 48
CLIENT_COUNT = 8


def race_with_splits(session: Session) -> None:
    kind = session.id_kind
    interval = {}
    if kind == "dense":
        first_id = random.randrange(2**20, 2**30) << 24
        chunk_starts = [first_id + index * CHUNK_SIZE for index in range(CHUNK_COUNT)]
        interval = {"from_id": first_id, "to_id": chunk_starts[-1] + CHUNK_SIZE}
    else:
        chunk_starts = [compute_position(generate_sparse_id(kind)) & -CHUNK_SIZE for _ in range(CHUNK_COUNT)]
    stop_event = threading.Event()

    def add_and_count(tag: str) -> None:
        members: set[UserId] = set()
        for offset in itertools.takewhile(lambda _: not stop_event.is_set(), range(CHUNK_SIZE)):
            user_ids = [start + offset if kind == "dense" else generate_sparse_id(kind) for start in chunk_starts]
            # A user of a population may be suppressed.
            for population in session.populations:
                user_ids = [user_id for user_id in user_ids if user_id not in population.index_by_id]
            members.update(user_ids)
            update = {"op": "add", "tag": tag, "user_ids": user_ids}
            send_until_success(random.choice(session.urls), "/v1/updates", {"updates": [update]})
            query = {"expression": tag, **interval}
            response = send_until_success(random.choice(session.urls), "/v1/count", query)
            count = response.parse_json()["count"]
            session.history.record_comparison("splits", tag, response, count, len(members))

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(add_and_count, f"{session.prefix}race:{index}") for index in range(CLIENT_COUNT)]
        try:
            for at_id in random.sample(chunk_starts, CHUNK_COUNT):
                send_until_success(random.choice(session.urls), "/v1/admin/split", {"at_id": at_id})
        finally:
            stop_event.set()
    for client in clients:
        client.result()
