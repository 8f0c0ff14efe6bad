// Figures are exact or visibly rounded, and belong to the expression on display.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, readAdminToken, waitForCount } from "./fixture.js";

test("rounds no size without a unit, in any locale", async () => {
  for (const [locale, expected] of [
    ["de-DE", ["1.234", "174.511", "1,23\u00a0Mio."]],
    ["ja-JP", ["1,234", "17.5万", "123万"]],
  ]) {
    const page = await openPage("", null, { locale });
    const formatSizes = async () => [1234, 174_511, 1_234_567].map((await import("/console/format.js")).formatCompact);
    assert.deepEqual(await page.evaluate(formatSizes), expected);
  }
});

test("does not take a pause of the node for the cost of a panel", async () => {
  const page = await openPage("", null);
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(3_600_000);
  await page.evaluate(async () => {
    const { Panel } = await import("/console/panel.js");
    const durations = [8000, 10, 8000, 10, 4000, 4000, 4000, 4000];
    window.idleTimes = [];
    let endMillis = null;
    new Panel("overlap").load(0, async () => {
      if (endMillis !== null) {
        window.idleTimes.push(Math.round((performance.now() - endMillis) / 1000));
      }
      await new Promise((resolve) => setTimeout(resolve, durations.shift() ?? 1e6));
      endMillis = performance.now();
      return document.createElement("p");
    });
  });
  await page.clock.runFor(200_000);
  assert.deepEqual(await page.evaluate(() => window.idleTimes), [10, 10, 10, 10, 10, 10, 30, 30]);
});

test("shows no figure of the previous expression while the node does not answer", async () => {
  const page = await openPage("#expression=sports&compare=churned", readAdminToken());
  await page.locator(".breakdown-table").waitFor();
  await page.route("**/count", () => {});
  await page.keyboard.press("Enter");
  await page.getByText("Last known count").waitFor();
  assert.equal(await page.locator("#count").textContent(), "1,500");
  assert.equal(await page.locator('#count-detail[aria-busy="true"], #count-share[aria-busy="true"]').count(), 2);
  await page.locator("#expression").fill("churned");
  await page.locator('#count:text-is("–")').waitFor();
  assert.equal(await page.locator("#count-detail").textContent(), "");
  assert.equal(await page.locator(".breakdown-table, .overlap-table").count(), 0);
});

test("shows no count for a response that has none", async () => {
  const page = await openPage("#expression=sports");
  await waitForCount(page, 1500);
  await page.route("**/count", (route) => route.fulfill({ json: { count: null } }));
  await page.keyboard.press("Enter");
  await page.locator('#count:text-is("–")').waitFor();
});

test("names the comparisons that exceed the limit", async () => {
  const comparisons = [1, 2, 3, 4, 5, 6].map((percent) => `SAMPLE(0, ${percent}, s)`);
  const page = await openPage(`#expression=sports&compare=${comparisons.join("&compare=")}`);
  await page.getByText("Left out SAMPLE(0, 6, s): the limit is 5 comparisons").waitFor();
  await page.getByPlaceholder("Compare with…").fill("churned");
  await page.keyboard.press("Enter");
  await page.getByText("Left out churned: the limit is 5 comparisons").waitFor();
  assert.equal(await page.locator(".overlap-table").getByText(comparisons[0]).count(), 1);
});
