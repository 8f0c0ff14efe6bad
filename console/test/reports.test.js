// Crosstabs, histograms and the lookup of one user.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chooseBounds } from "../src/histogram.js";
import { MARKUP_TAG, openPage, runOrthant, selectUsers } from "./fixture.js";

async function enterField(page, label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

function readRows(page, selector) {
  return page
    .locator(`${selector} tbody tr`)
    .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent).filter(Boolean)));
}

function putValues(testContext, tag, valuesByUser) {
  const rows = Object.entries(valuesByUser).map((row) => `${row}\n`);
  runOrthant(["import", "-", "--value-columns", tag], `user_id,${tag}\n${rows.join("")}`);
  testContext.after(() => runOrthant(["drop", tag]));
}

test("chooses round bounds that the node accepts", () => {
  assert.deepEqual(chooseBounds(18, 47, true), ["20", "25", "30", "35", "40", "45"]);
  assert.deepEqual(chooseBounds(1, 3, true), ["2", "3"]);
  assert.deepEqual(chooseBounds(-0.25, 0.3, false).slice(0, 2), ["-0.20", "-0.15"]);
  assert.deepEqual(chooseBounds(7, 7, true), []);
  assert.deepEqual(chooseBounds(0, 2e12, true), ["200000000000", "400000000000", "600000000000", "800000000000"]);
});

test("crosses the audience of the editor, shares the report by link, and downloads names as text", async () => {
  const page = await openPage("#expression=NOT%0Achurned");
  await page.locator("#reports-link").click();
  await enterField(page, "Rows", "age:*");
  await enterField(page, "Columns", `sports; '${MARKUP_TAG}'`);
  await page.locator(".crosstab-table").waitFor();

  const countCell = (...tags) => String(selectUsers(...tags).length - selectUsers("churned", ...tags).length);
  const expected = ["age:18-24", "age:25-34"].map((age) => [age, countCell(age, "sports"), countCell(age, MARKUP_TAG)]);
  assert.deepEqual(await readRows(page, "#crosstab"), expected);
  assert.equal(await page.locator("main img").count(), 0);

  await page.waitForURL(/columns=/);
  const linked = await openPage(new URL(page.url()).hash);
  await linked.locator(".crosstab-table").waitFor();
  assert.deepEqual(await readRows(linked, "#crosstab"), expected);

  runOrthant(["define", "keen", "sports"]);
  await enterField(page, "Columns", "@keen");
  await page.getByRole("columnheader", { name: "@keen" }).waitFor();
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download CSV" }).click();
  assert.equal(
    readFileSync(await (await download).path(), "utf8"),
    `\uFEFFfirst,second,count\n${expected.map(([age, count]) => `${age},'@keen,${count}\n`).join("")}`,
  );

  await enterField(page, "Rows", "ages:*");
  await page.locator("#crosstab .error", { hasText: "no tag has the prefix" }).waitFor();
});

test("shows a histogram and sums with every digit, in the browser's locale", async (testContext) => {
  putValues(testContext, "paid", { 0: "999999999999.999999", 200: "0.5", 299800: "20", 100: "7" });
  const page = await openPage("#view=reports&expression=sports&value=paid&bounds=1;20", undefined, { locale: "de-DE" });
  await page.locator("#histogram table").waitFor();

  const [users, sum] = await page.locator("#histogram dd").allTextContents();
  assert.deepEqual([users, sum], ["3", "1.000.000.000.020,499999"]);
  assert.deepEqual(
    (await readRows(page, "#histogram")).map((row) => row.slice(0, 2)),
    [
      ["Below 1", "1"],
      ["1 to below 20", "0"],
      ["20 or more", "2"],
    ],
  );

  await enterField(page, "Bounds, if not automatic", "");
  await enterField(page, "Users who match", "paid < 100");
  await page.getByRole("row", { name: "6 to below 8 1" }).waitFor();
  await enterField(page, "Rows", "sports");
  await enterField(page, "Columns", "ALL");
  await enterField(page, "Add up, instead of counting", "paid");
  await page.locator("#crosstab").getByRole("cell", { name: "20,5", exact: true }).waitFor();
});

test("explains one user, and keeps the ID out of the link", async (testContext) => {
  putValues(testContext, "paid", { 200: "-1.25" });
  const page = await openPage("#view=user&expression=sports AND paid > 0");
  await enterField(page, "User ID", " 200 ");
  await page.getByText("Tags of the user 200").waitFor();

  assert.deepEqual(await readRows(page, "#user-result table:first-child"), [
    ["The whole expression", "No"],
    ["sports", "Yes"],
    ["paid > 0", "No"],
  ]);
  await page.getByRole("row", { name: "paid -1.25" }).waitFor();
  await page.getByRole("row", { name: `${MARKUP_TAG} 1` }).waitFor();
  assert.doesNotMatch(decodeURIComponent(new URL(page.url()).hash), /200/);

  for (const prefix of ["age:*", '"age:"', '"age:"*']) {
    await enterField(page, "Only tags that start with", prefix);
    await page.getByText("Tags of the user 200 (1)").waitFor();
  }

  await enterField(page, "User ID", "201");
  await page.getByText("The user 201 is unknown.").waitFor();
  await enterField(page, "User ID", "abc");
  await page.locator("#user-result .error", { hasText: "expected an integer" }).waitFor();
});

test("downloads the audience that is typed, whether the node answers quickly or slowly", async () => {
  const page = await openPage("#view=reports&rows=sports&columns=ALL");
  for (const [tag, delayMillis] of [
    ["churned", 300],
    ["age:18-24", 0],
  ]) {
    await page.locator('#crosstab[aria-busy="false"] table').waitFor();
    await page.route("**/v1/crosstab", (route) => sleep(delayMillis).then(() => route.continue()));
    await page.getByLabel("Users who match").fill(tag);
    const download = page.waitForEvent("download");
    await page.getByRole("button", { name: "Download CSV" }).click({ delay: 100 });

    const count = selectUsers("sports", tag).length;
    assert.equal(
      readFileSync(await (await download).path(), "utf8"),
      `\uFEFFfirst,second,count\nsports,ALL,${count}\n`,
    );
    await page
      .locator("#crosstab")
      .getByRole("cell", { name: String(count), exact: true })
      .waitFor();
  }
});

test("dims a report during an edit, and removes it if the next one stalls", async () => {
  const page = await openPage("#view=reports&rows=sports&columns=ALL");
  await page.locator('#crosstab[aria-busy="false"] table').waitFor();
  await page.route("**/v1/crosstab", () => {});

  await page.getByLabel("Users who match").fill("churned");
  assert.equal(await page.locator("#crosstab").getAttribute("aria-busy"), "true");
  await page.keyboard.press("Enter");

  await page.locator("#reports-view").getByText("The node has not answered yet").waitFor();
  assert.equal(await page.locator("#crosstab table").count(), 0);
});

test("refuses bounds that the browser's locale reads as other numbers", async () => {
  for (const [locale, ambiguousTexts, clearText] of [
    ["en-US", ["1,500", "5 1,500", "5, 1,500.5"], "18,35.5"],
    ["de-DE", ["9,99", "5; 1.000"], "9.99, 1000"],
    ["fr-FR", ["1 500", "9,99; 20"], "1 50"],
  ]) {
    const page = await openPage("#view=reports&value=sports", undefined, { locale });
    for (const text of ambiguousTexts) {
      await enterField(page, "Bounds, if not automatic", text);
      await page.locator('#histogram[aria-busy="false"]', { hasText: "have two readings" }).waitFor();
    }
    await enterField(page, "Bounds, if not automatic", clearText);
    await page.locator("#histogram table").waitFor();
    assert.equal((await readRows(page, "#histogram")).length, 3);
  }
});
