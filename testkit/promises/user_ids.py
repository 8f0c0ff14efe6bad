"""The kinds of user ID, and the hashes that docs/user-ids.md and docs/expressions.md define on them."""

import hashlib
import random
import uuid

from history import PROBE_OFFSET
from roaring import CHUNK_SIZE

UserId = int | str

ID_KINDS = ("dense", "snowflake", "hashed", "string")
SPARSE_POPULATION_SIZE = 6000
# Over a quarter of a chunk, so that its users change between both kinds of row (docs/storage.md).
DENSE_USERS_PER_CHUNK = 20_000
SNOWFLAKE_START_MS = 500_000_000_000
STRING_CHARACTERS = "aA07,;|' -\u00e9\u0301\u65e5\U0001f600"


def compute_position(user_id: UserId) -> int:
    return user_id if isinstance(user_id, int) else int(hashlib.sha256(user_id.encode()).hexdigest()[:16], 16) % 2**63


def compute_sample_bucket(position: int, salt: str) -> int:
    def mix_bits(value: int) -> int:
        value = (value ^ value >> 16) * 569420461 % 2**32
        value = (value ^ value >> 15) * 1935289751 % 2**32
        return value ^ value >> 15

    first_key, second_key = divmod(int(hashlib.sha256(salt.encode()).hexdigest()[:16], 16), 2**32)
    return mix_bits(mix_bits(position % 2**32 ^ first_key) ^ position >> 32 ^ second_key) * 1_000_000 >> 32


def generate_sparse_id(kind: str) -> UserId:
    if kind == "snowflake":
        return (SNOWFLAKE_START_MS + random.randrange(10_000)) << 22 | random.randrange(64) << 12 | random.randrange(8)
    if kind == "hashed":
        return random.randrange(2**63 - CHUNK_SIZE)
    text = "".join(random.choices(STRING_CHARACTERS, k=random.randrange(60)))
    number = random.getrandbits(56)
    return random.choice((str(uuid.uuid4()), f"00{number}", f"-{number}", f"{number:x}{text}@", f"{number:x<256}"))


def generate_populations(kind: str, population_count: int) -> list[list[UserId]]:
    """Returns disjoint lists of IDs. Sparse ones interleave, so that they share ranges."""
    if kind == "dense":
        offsets = [*range(-DENSE_USERS_PER_CHUNK, DENSE_USERS_PER_CHUNK), *range(CHUNK_SIZE, 8 * CHUNK_SIZE, 1024)]
        offsets.remove(PROBE_OFFSET)
        bounds = [random.randrange(2**20, 2**30) << 24 for _ in range(population_count)]
        return [[bound + offset for offset in offsets] for bound in bounds]
    user_ids = list(dict.fromkeys(generate_sparse_id(kind) for _ in range(population_count * SPARSE_POPULATION_SIZE)))
    return [user_ids[index::population_count] for index in range(population_count)]
