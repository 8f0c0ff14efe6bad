// Keys and clicks give the expression that the user means.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, runOrthant, USER_COUNT, waitForCount } from "./fixture.js";

test("acts once on a double click", async () => {
  const page = await openPage("#expression=sports&compare=churned&compare=ALL");
  await page.locator("#breakdown").getByRole("button", { name: "age:18-24" }).dblclick();
  await page.locator("#tag-list").getByRole("button", { name: "churned" }).dblclick();
  assert.equal(await page.locator("#expression").inputValue(), "sports AND age:18-24 AND churned");
  await page.getByRole("button", { name: "Remove churned" }).dblclick({ position: { x: 10, y: 10 } });
  assert.deepEqual(await page.locator("#comparisons button").allTextContents(), ["ALL ×"]);
});

test("keeps a typed keyword that is the prefix of a tag", async () => {
  runOrthant(["import", "--format", "csv", "-"], "user_id,tag\n0,allergy\n0,notifications\n");
  const page = await openPage();
  await waitForCount(page, USER_COUNT);
  for (const [typed, tag, key, expected] of [
    ["all", "allergy", "Enter", "ALL"],
    ["sports and not", "notifications", "Tab", "sports and NOT "],
    ["alle", "allergy", "Enter", "allergy"],
  ]) {
    await page.locator("#expression").fill(typed);
    await page.getByRole("option", { name: tag }).waitFor();
    await page.keyboard.press(key);
    assert.equal(await page.locator("#expression").inputValue(), expected);
  }
});

test("copies the current link while the browser ignores history updates", async () => {
  const page = await openPage("#expression=sports");
  await waitForCount(page, 1500);
  await page.evaluate(() => {
    history.replaceState = () => {};
  });
  await page.locator("#expression").fill("churned");
  await page.getByRole("button", { name: "Copy link" }).click();
  await page.getByText("Link copied").waitFor();
  assert.equal(new URL(await page.evaluate(() => navigator.clipboard.readText())).hash, "#expression=churned");
});

test("updates the address bar with the last of many edits, below the browser's rate limit", async () => {
  const page = await openPage("#expression=sports");
  await waitForCount(page, 1500);
  await page.evaluate(async () => {
    const { updateLinkState } = await import("/console/link-state.js");
    const replaceState = history.replaceState.bind(history);
    let remainingCount = 100;
    history.replaceState = (...parameters) => remainingCount-- > 0 && replaceState(...parameters);
    for (let index = 0; index <= 300; index++) {
      updateLinkState({ expression: `tag${index}` });
    }
  });
  await page.waitForURL(/#expression=tag300$/);
});

test("lays out few elements for a long expression, and still underlines its error", async () => {
  const page = await openPage();
  await waitForCount(page, USER_COUNT);
  const expression = `ANY(${"sports, ".repeat(2000)}sprots, churned)`;
  await page.locator("#expression").evaluate((input) => {
    const { get } = Object.getOwnPropertyDescriptor(HTMLTextAreaElement.prototype, "selectionStart");
    window.caretReadCount = 0;
    Object.defineProperty(input, "selectionStart", { get: () => ++window.caretReadCount && get.call(input) });
  });
  await page.locator("#expression").fill(expression);
  await page.locator(".invalid", { hasText: /^sprots$/ }).waitFor({ state: "attached" });
  assert.ok((await page.locator("#expression-highlight *").count()) < 10);
  assert.ok((await page.evaluate(() => window.caretReadCount)) < 1000);
  assert.equal(await page.locator("#expression-highlight").textContent(), `${expression}\u00a0`);
});

test("narrows an expression without inserting its text again", async () => {
  const page = await openPage(`#expression=${encodeURIComponent("sports OR\nchurned\n")}`);
  await page.locator("#expression").evaluate((input) => {
    window.insertions = [];
    input.addEventListener("input", ({ data }) => window.insertions.push(data));
  });
  await page.locator("#breakdown").getByRole("button", { name: "age:18-24" }).click();
  assert.equal(await page.locator("#expression").inputValue(), "(sports OR\nchurned) AND age:18-24");
  assert.deepEqual(await page.evaluate(() => window.insertions), ["(", ") AND age:18-24"]);
});

test("shows repeated spaces in a tag name", async () => {
  runOrthant(["save", "two  spaces", "churned"]);
  const page = await openPage();
  assert.equal(await page.locator('#tag-list [value="two  spaces"] bdi').innerText(), "two  spaces");
});

test("completes the word at the caret, in quotes, inside a word and in another case", async () => {
  const page = await openPage();
  const editor = page.locator("#expression");
  for (const [text, caret, keys, option, expected] of [
    [" AND sports", 0, ['"', "b", "o", "u"], "bought shoes", '"bought shoes" AND sports'],
    ["sprts OR churned", 2, ["Control+Space"], /^sports/, "sports OR churned"],
    ["", 0, ["S", "p", "o"], /^sports/, "sports"],
  ]) {
    await editor.fill(text);
    await editor.evaluate((input, index) => input.setSelectionRange(index, index), caret);
    for (const key of keys) {
      await page.keyboard.press(key);
    }
    await page.getByRole("option", { name: option }).click();
    assert.equal(await editor.inputValue(), expected);
  }
});

test("narrows a union by a tag of the list, and undoes that in one step", async () => {
  const page = await openPage();
  const waitForText = (text) =>
    page.waitForFunction((value) => document.querySelector("#expression").value === value, text);
  await page.locator("#expression").fill("sports OR churned");
  await page.locator("#tag-list").getByRole("button", { name: "age:18-24" }).click();
  await waitForText("(sports OR churned) AND age:18-24");
  await page.keyboard.press("Control+z");
  await waitForText("sports OR churned");
  await page.keyboard.press("Control+Shift+z");
  await waitForText("(sports OR churned) AND age:18-24");
});

test("underlines the unknown tag, not a pattern with the same text", async () => {
  const page = await openPage("#expression=ANY(sport*) AND sport");
  await page.locator(".invalid").waitFor({ state: "attached" });
  assert.equal(await page.locator(".invalid").textContent(), "sport");
});

test("reaches the tag search in a few keys, and keeps the focus when a row leaves the breakdown", async () => {
  runOrthant(["import", "--format", "csv", "-"], "user_id,tag\n0,focus:a\n0,focus:b\n");
  const page = await openPage("#prefix=focus:");
  await waitForCount(page, USER_COUNT);
  for (let pressCount = 0; pressCount < 5; pressCount++) {
    await page.keyboard.press("Tab");
  }
  assert.equal(await page.locator(":focus").getAttribute("id"), "tag-search");
  await page.locator("#breakdown").getByRole("button", { name: "focus:a" }).focus();
  runOrthant(["drop", "focus:a"]);
  await page.locator('#breakdown [value="focus:b"]:focus').waitFor();
});

test("draws four valid comparisons beside two invalid ones, with room for every number", async () => {
  const comparisons = ["typo", "(", "churned", "age:18-24", "age:25-34", "'bought shoes' OR churned"];
  const fragment = `#expression=SAMPLE(0, 77, s) OR sports${comparisons.map((text) => `&compare=${text}`).join("")}`;
  const page = await openPage(fragment, undefined, { locale: "de-DE" });
  await page.locator(".overlap-table").waitFor();
  assert.equal(await page.locator("#overlap .error").count(), 2);
  assert.equal(await page.locator(".overlap-table tbody tr").count(), 6);
  const overflows = await page
    .locator(".overlap-table td")
    .evaluateAll((cells) => cells.map((cell) => cell.scrollWidth - cell.clientWidth));
  assert.equal(Math.max(...overflows), 0);
});

test("keeps a selection in the cluster view through a refresh", async () => {
  const page = await openPage("#view=cluster");
  const url = page.locator("#node-table td", { hasText: "https://" }).first();
  await url.selectText();
  await page.waitForResponse(/v1\/nodes/);
  await page.waitForResponse(/v1\/nodes/);
  assert.equal((await page.evaluate(() => String(getSelection()))).trim(), await url.textContent());
});
