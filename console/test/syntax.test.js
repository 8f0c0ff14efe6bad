import assert from "node:assert/strict";
import { test } from "node:test";
import { listOperands, mayReadTag } from "../src/syntax.js";

test("finds every way in which an expression can read a tag", () => {
  for (const [expression, tag, expected] of [
    ["NOT a", "a", true],
    ["NOT ab OR A", "a", false],
    ["NOT “e\u0301\u00a0x”", "é x", true],
    ["ANY(*)", "a", true],
    ['ANY("a b"*)', "a bc", true],
    ["ANY(ab*)", "a", false],
    ["ANY(age:10 TO age:19)", "age:012", true],
    ["ANY(a TO c)", "b", true],
    ["ANY(age:10 to age:19)", "campaign", false],
    ["sample AND to", "to", true],
    ["NOT @other", "a", true],
    ["NOT d:{today}", "d:2027-01-31", true],
    ['NOT "@a{b}"', "c", false],
  ]) {
    assert.equal(mayReadTag(expression, tag), expected, expression);
  }
});

test("lists each comparison, definition and relative date as one operand", () => {
  const operands = ["age>=25", "n == 1", "SUM(a*, b TO c) > 2", '@"a b"', "d:{today-1}", '"a b:"{today}', "sum", "==x"];
  assert.deepEqual(listOperands(`${operands.join(" OR ")} OR AT_LEAST(2, d:{today-6} TO d:{today})`), [
    ...operands,
    "ANY(d:{today-6} TO d:{today})",
  ]);
});
