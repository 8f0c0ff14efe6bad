import assert from "node:assert/strict";
import { test } from "node:test";
import { mayReadTag } from "../src/syntax.js";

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
  ]) {
    assert.equal(mayReadTag(expression, tag), expected, expression);
  }
});
