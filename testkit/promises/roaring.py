"""The portable formats of RoaringFormatSpec, over a mapping from chunk index to a 65,536-bit integer."""

import re
import struct
from collections import defaultdict
from collections.abc import Iterable
from io import BytesIO

CHUNK_SIZE = 65536
BITSET_BYTES = CHUNK_SIZE // 8
MAX_ARRAY_CARDINALITY = 4096
COOKIE_WITHOUT_RUNS = 12346
COOKIE_WITH_RUNS = 12347

Chunks = dict[int, int]


def pack_bits(offsets: list[int]) -> int:
    content = bytearray(max(offsets, default=0) // 8 + 1)
    for offset in offsets:
        content[offset // 8] |= 1 << offset % 8
    return int.from_bytes(content, "little")


def group_ids(user_ids: Iterable[int]) -> Chunks:
    offsets: dict[int, list[int]] = defaultdict(list)
    for user_id in user_ids:
        offsets[user_id >> 16].append(user_id & 0xFFFF)
    # Sparse IDs have a chunk each, for which a shift is much faster.
    return {index: 1 << each[0] if len(each) == 1 else pack_bits(each) for index, each in offsets.items()}


def list_bits(bits: int) -> list[int]:
    last_index = bits.bit_length() - 1
    if bits and bits == 1 << last_index:
        return [last_index]
    return [match.start() for match in re.finditer("1", f"{bits:b}"[::-1])]


def encode_roaring32(chunks: Chunks) -> bytes:
    descriptions, offsets, containers = b"", b"", b""
    for index, bits in sorted(chunks.items()):
        cardinality = bits.bit_count()
        descriptions += struct.pack("<HH", index, cardinality - 1)
        offsets += struct.pack("<I", 8 + 8 * len(chunks) + len(containers))
        if cardinality > MAX_ARRAY_CARDINALITY:
            containers += bits.to_bytes(BITSET_BYTES, "little")
        else:
            containers += struct.pack(f"<{cardinality}H", *list_bits(bits))
    return struct.pack("<II", COOKIE_WITHOUT_RUNS, len(chunks)) + descriptions + offsets + containers


def encode_roaring64(chunks: Chunks) -> bytes:
    buckets: dict[int, Chunks] = defaultdict(dict)
    for index, bits in sorted(chunks.items()):
        buckets[index >> 16][index & 0xFFFF] = bits
    encoded = (struct.pack("<I", key) + encode_roaring32(bucket) for key, bucket in buckets.items())
    return struct.pack("<Q", len(buckets)) + b"".join(encoded)


def decode_roaring64(content: bytes) -> Chunks:
    stream = BytesIO(content)

    def read_integers(code: str, count: int = 1) -> tuple[int, ...]:
        layout = struct.Struct(f"<{count}{code}")
        return layout.unpack(stream.read(layout.size))

    chunks: Chunks = {}
    for _ in range(read_integers("Q")[0]):
        key, cookie = read_integers("I", 2)
        has_runs = cookie & 0xFFFF == COOKIE_WITH_RUNS
        container_count = (cookie >> 16) + 1 if has_runs else read_integers("I")[0]
        run_flags = int.from_bytes(stream.read((container_count + 7) // 8), "little") if has_runs else 0
        descriptions = [read_integers("H", 2) for _ in range(container_count)]
        if not has_runs or container_count >= 4:
            read_integers("I", container_count)
        for position, (index, last_rank) in enumerate(descriptions):
            if run_flags >> position & 1:
                runs = [read_integers("H", 2) for _ in range(read_integers("H")[0])]
                bits = sum(((2 << length) - 1) << first for first, length in runs)
            elif last_rank >= MAX_ARRAY_CARDINALITY:
                bits = int.from_bytes(stream.read(BITSET_BYTES), "little")
            else:
                bits = group_ids(read_integers("H", last_rank + 1))[0]
            if bits.bit_count() != last_rank + 1:
                raise ValueError(f"container {index} declares {last_rank + 1} IDs but holds {bits.bit_count()}")
            chunks[key << 16 | index] = bits
    if stream.read(1):
        raise ValueError("bytes follow the bitmap")
    return chunks
