"""The masks of digits must agree with plain integers."""

import random
import unittest

from population import State
from roaring import pack_bits
from values import compare_digits, compute_total, find_extreme, get_digits, write_values


class ValuesTest(unittest.TestCase):
    def test_agrees_with_a_dictionary(self) -> None:
        generator = random.Random(1)
        state = State()
        expected: dict[int, int] = {}
        for _ in range(200):
            op = generator.choice(("add", "put", "increment", "remove"))
            update = {index: generator.randint(-3, 3) * 100 for index in generator.sample(range(20), 4)}
            state = write_values(state, op, "spend", update)
            for index, cents in update.items():
                results = {"add": expected.get(index, 100), "put": cents, "increment": expected.get(index, 0) + cents}
                expected[index] = results.get(op, 0)
                if op == "remove":
                    del expected[index]
            members, digits = state.get_members("spend"), get_digits(state, "spend")
            assert members == pack_bits(list(expected))
            assert compute_total(digits, members) == sum(expected.values())
            if expected:
                assert find_extreme(digits, members, is_maximum=True) == max(expected.values())
                assert find_extreme(digits, members, is_maximum=False) == min(expected.values())
            bound = generator.randint(-3, 3) * 100
            for operator, signs in {"<": [-1], "<=": [-1, 0], "==": [0], "!=": [-1, 1], ">=": [0, 1], ">": [1]}.items():
                matching = [index for index, cents in expected.items() if (cents > bound) - (cents < bound) in signs]
                assert members & compare_digits(digits, operator, bound) == pack_bits(matching)
