"""The model of docs/values.md. A tag's values are masks in the State too: one per binary digit of their cents."""

from collections.abc import Iterable
from functools import reduce

from population import State, unite_masks
from roaring import pack_bits

# In two's complement. No value or sum of a run comes near 2^25 cents.
DIGIT_COUNT = 26

# The least significant first. The mask -1 stands for all users.
Digits = list[int]


def list_digit_keys(tag: str) -> list[str]:
    return [f"{tag}#{index}" for index in range(DIGIT_COUNT)]


def get_digits(state: State, tag: str) -> Digits:
    return [state.get_members(key) for key in list_digit_keys(tag)]


def encode_digits(cents_by_index: dict[int, int]) -> Digits:
    return [
        pack_bits([index for index, cents in cents_by_index.items() if cents >> digit & 1])
        for digit in range(DIGIT_COUNT)
    ]


def add_digits(left: Digits, right: Digits) -> Digits:
    total, carry = [], 0
    for left_mask, right_mask in zip(left, right, strict=True):
        total.append(left_mask ^ right_mask ^ carry)
        carry = left_mask & right_mask | carry & (left_mask ^ right_mask)
    return total


def sum_tags(state: State, tags: Iterable[str]) -> Digits:
    return reduce(add_digits, (get_digits(state, tag) for tag in tags))


def compare_digits(digits: Digits, operator: str, cents: int) -> int:
    """Returns the users whose value satisfies the comparison. One without a value has 0."""
    difference = add_digits(digits, [-(-cents >> digit & 1) for digit in range(DIGIT_COUNT)])
    less, unequal = difference[-1], unite_masks(difference)
    greater = unequal & ~less
    return {"<": less, ">=": ~less, "!=": unequal, "==": ~unequal, ">": greater, "<=": ~greater}[operator]


def compute_total(digits: Digits, users: int) -> int:
    counts = [(mask & users).bit_count() for mask in digits]
    return sum(count << digit for digit, count in enumerate(counts)) - (counts[-1] << DIGIT_COUNT)


def find_extreme(digits: Digits, users: int, is_maximum: bool) -> int:
    """The mask users must not be empty."""
    for digit in reversed(range(DIGIT_COUNT)):
        prefers_one = is_maximum != (digit == DIGIT_COUNT - 1)
        users = users & (digits[digit] if prefers_one else ~digits[digit]) or users
    return compute_total(digits, users & -users)


def write_values(state: State, op: str, tag: str, cents_by_index: dict[int, int]) -> State:
    """Applies an add, put, increment or remove. An add and a remove use only the keys of cents_by_index."""
    users, keys = pack_bits(list(cents_by_index)), list_digit_keys(tag)
    if op == "remove":
        return reduce(lambda each, key: each.remove_users(key, users), [tag, *keys], state)
    digits = get_digits(state, tag)
    if op == "add":
        members = state.get_members(tag)
        cents_by_index = {index: 100 for index in cents_by_index if not members >> index & 1}
    elif op == "put":
        digits = [mask & ~users for mask in digits]
    digits = add_digits(digits, encode_digits(cents_by_index))
    return state.add_users(tag, users).replace_tags(dict(zip(keys, digits, strict=True)))


def format_cents(cents: int) -> str:
    return f"{'-' * (cents < 0)}{abs(cents) // 100}.{abs(cents) % 100:02}"
