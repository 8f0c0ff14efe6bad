import assert from "node:assert/strict";
import { test } from "node:test";
import { planInsertion } from "../src/insertion.js";

test("inserts a tag without splitting a token or moving a NOT", () => {
  // One bar marks the caret, and two mark a selection.
  for (const [marked, expected] of [
    ["|", "new"],
    ["|autos", "autos AND new"],
    ['"bought| shoes" OR b', '"bought shoes" AND new OR b'],
    ["a |OR b", "a AND new OR b"],
    ["a OR|", "a OR new"],
    ["a B|UT NOT b", "a BUT NOT b AND new"],
    ["NOT |(a OR b)", "NOT (a OR b) AND new"],
    ["AN|Y(a*)", "ANY(a*) AND new"],
    ["ANY(a|*)", "ANY(a*, new)"],
    ["ANY(|)", "ANY(new)"],
    ["ANY(a| TO b)", "ANY(a TO b, new)"],
    ["SAMPLE(0, |10, s)", "SAMPLE(0, 10, s) AND new"],
    ["ag|e >= 25 OR b", "age >= 25 AND new OR b"],
    ["SUM(a|, b*)==2", "SUM(a, b*)==2 AND new"],
    ["SUM(a|", "SUM(a, new"],
    ["@a|b", "@ab AND new"],
    ["d:{today| - 1}", "d:{today - 1} AND new"],
    ["sample AND to|", "sample AND to AND new"],
    ["AT_LEAST(|2, a)", "AT_LEAST(2, new, a)"],
    ["a|ut|os OR b", "new OR b"],
    ["|a OR |b", "new AND b"],
  ]) {
    const expression = marked.replaceAll("|", "");
    const selectionStart = marked.indexOf("|");
    const selectionEnd = Math.max(selectionStart, marked.lastIndexOf("|") - 1);
    const { text, start, end } = planInsertion(expression, selectionStart, selectionEnd, "new");
    assert.equal(expression.slice(0, start) + text + expression.slice(end), expected, marked);
  }
});
