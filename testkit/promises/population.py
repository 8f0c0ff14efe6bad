"""The model for any kind of ID: a population is a fixed list of users, with tags that only one client writes.

A set of its users is a mask, in which bit i stands for the i-th user in the order of positions.
"""

import json
import operator
import random
from bisect import bisect_left
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import reduce
from itertools import pairwise
from typing import Literal, NamedTuple, TextIO

from roaring import CHUNK_SIZE, list_bits, pack_bits
from user_ids import UserId, compute_position, compute_sample_bucket

# They cross 9 and 10, where a tag range's numeric order differs from the order of names.
DAYS = range(6, 14)
DAY_TAGS = [f"day:{day}" for day in DAYS]
TIER_TAGS = [f"tier:{value}" for value in "abc"]
TAGS = [*DAY_TAGS, *TIER_TAGS, "saved:a", "saved:b", "base"]
TAG_PREFIXES = ("day:", "day:1", "tier:", "saved:")
SAMPLE_SALT = "holdout"

# What a write changes at once: all ranges, each range, or each user.
Atomicity = Literal["cluster", "range", "user"]


def unite_masks(masks: Iterable[int]) -> int:
    return reduce(operator.or_, masks, 0)


def select_at_least(min_count: int, masks: Iterable[int]) -> int:
    # Element k holds the users in at least k masks.
    levels = [-1] + [0] * min_count
    for mask in masks:
        levels[1:] = [upper | lower & mask for lower, upper in pairwise(levels)]
    return levels[-1]


@dataclass(frozen=True)
class State:
    """The keys of tags lack the population's prefix. An empty tag may or may not exist."""

    tags: dict[str, int] = field(default_factory=dict)
    known: int = 0
    suppressed: int = 0

    def get_members(self, tag: str) -> int:
        return self.tags.get(tag, 0)

    def replace_tags(self, members_by_tag: dict[str, int]) -> "State":
        accepted = {tag: members & ~self.suppressed for tag, members in members_by_tag.items()}
        return State(self.tags | accepted, self.known | unite_masks(accepted.values()), self.suppressed)

    def add_users(self, tag: str, users: int) -> "State":
        return self.replace_tags({tag: self.get_members(tag) | users})

    def remove_users(self, tag: str, users: int) -> "State":
        return self.replace_tags({tag: self.tags[tag] & ~users}) if tag in self.tags else self

    def delete_users(self, users: int, suppresses: bool) -> "State":
        tags = {tag: members & ~users for tag, members in self.tags.items()}
        return State(tags, self.known & ~users, self.suppressed | (users if suppresses else 0))

    def unsuppress_users(self, users: int) -> "State":
        return State(self.tags, self.known, self.suppressed & ~users)

    def drop_tags(self, dropped_tags: list[str]) -> "State":
        tags = {tag: members for tag, members in self.tags.items() if tag not in dropped_tags}
        return State(tags, self.known, self.suppressed)

    def copy_users(self, source: "State", users: int) -> "State":
        """Returns the state of source for these users, and this state for all others."""

        def merge_masks(own: int, other: int) -> int:
            return own & ~users | other & users

        names = self.tags | source.tags if users else self.tags
        tags = {tag: merge_masks(self.get_members(tag), source.get_members(tag)) for tag in names}
        return State(tags, merge_masks(self.known, source.known), merge_masks(self.suppressed, source.suppressed))


class Expression(NamedTuple):
    text: str
    evaluate: Callable[[State], int]


class Attempt(NamedTuple):
    start_time: float
    end_time: float
    durable_users: int
    unknown_users: int


@dataclass
class Version:
    """The state after one write, and what each response to that write claimed."""

    description: str
    state: State
    atomicity: Atomicity
    attempts: list[Attempt] = field(default_factory=list)


@dataclass(frozen=True)
class Observation:
    """What a query returned for the users in scope: their mask or their number, or else that expression holds."""

    operation: str
    source: str
    start_time: float
    end_time: float
    expression: Expression
    scope: int
    members: int | None = None
    count: int | None = None


class Population:
    def __init__(self, prefix: str, user_ids: list[UserId]) -> None:
        self.prefix = prefix
        self.user_ids = sorted(user_ids, key=compute_position)
        self.positions = [compute_position(user_id) for user_id in self.user_ids]
        self.index_by_id = {user_id: index for index, user_id in enumerate(self.user_ids)}
        self.all_users = (1 << len(user_ids)) - 1
        deciles = [compute_sample_bucket(position, SAMPLE_SALT) // 100_000 for position in self.positions]
        self.sample_deciles = [
            pack_bits([index for index, actual in enumerate(deciles) if actual == decile]) for decile in range(10)
        ]
        self.versions = [Version("initial", State(), "cluster", [Attempt(0, 0, self.all_users, 0)])]
        self.observations: list[Observation] = []

    def select_interval(self, from_id: int, to_id: int | None) -> int:
        end_index = len(self.positions) if to_id is None else bisect_left(self.positions, to_id)
        return (1 << end_index) - (1 << bisect_left(self.positions, from_id))

    def list_ids(self, users: int) -> list[UserId]:
        user_ids = [self.user_ids[index] for index in list_bits(users)]
        random.shuffle(user_ids)
        return user_ids

    def draw_split_point(self) -> int:
        return random.choice(self.positions) // CHUNK_SIZE * CHUNK_SIZE + random.choice((0, CHUNK_SIZE))

    def draw_users(self, max_share: float = 0.5) -> int:
        """Returns a few or many users, who are adjacent or scattered."""
        user_count = len(self.user_ids)
        size = random.randint(1, random.choice((1, 10, 10, 100, 100, 500, int(max_share * user_count))))
        if random.random() < 0.3:
            return ((1 << size) - 1) << random.randrange(user_count - size)
        return pack_bits(random.sample(range(user_count), size))

    def write_history(self, file: TextIO) -> None:
        """Writes JSON lines, with masks in hexadecimal. A version lists only the masks that it changes."""
        print(json.dumps({"type": "Population", "prefix": self.prefix, "user_ids": self.user_ids}), file=file)
        previous: dict[str, int] = {}
        for version in self.versions:
            state = version.state
            masks = dict.fromkeys(previous, 0) | {"ALL": state.known, "suppressed": state.suppressed} | state.tags
            changes = {name: f"{mask:x}" for name, mask in masks.items() if mask != previous.get(name, 0)}
            attempts = [
                [start, end, f"{durable:x}", f"{unknown:x}"] for start, end, durable, unknown in version.attempts
            ]
            print(json.dumps({"type": "Version", **vars(version), "state": changes, "attempts": attempts}), file=file)
            previous = masks
        for each in self.observations:
            members = None if each.members is None else f"{each.members:x}"
            scope = None if each.scope == self.all_users else f"{each.scope:x}"
            fields = {"expression": each.expression.text, "scope": scope, "members": members}
            print(json.dumps({"type": "Observation", **vars(each), **fields}), file=file)
