// What the console reports about a save or an export is true.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, readAdminToken, runOrthant, USER_COUNT, waitForCount } from "./fixture.js";
import { loseResponse, respondWith, respondWithProblem, startProxy } from "./proxy.js";

const UNKNOWN_OUTCOME = /may have taken effect/;

async function openSaveDialog(testContext, expression, tag) {
  const { origin, saveHandlers } = await startProxy(testContext);
  const page = await openPage(`#expression=${expression}`, readAdminToken(), { origin });
  await page.locator("#save").click();
  await page.getByLabel("Tag name").fill(tag);
  return { page, saveHandlers };
}

/** Returns the dialog's message once the action has ended, or the notification if the dialog has closed. */
async function pressButton(page, name) {
  await page.locator("#save-dialog").getByRole("button", { name, exact: true }).click();
  await page.locator("#save-tag:enabled").waitFor({ state: "attached" });
  const isOpen = await page.locator("#save-dialog").isVisible();
  return page.locator(isOpen ? "#save-dialog .message" : "#notification").textContent();
}

test("saves again after a lost response, whatever another client has done to the tag", async (testContext) => {
  const { page, saveHandlers } = await openSaveDialog(testContext, "churned", "lost");
  saveHandlers.push(loseResponse, loseResponse, loseResponse);
  assert.match(await pressButton(page, "Save"), UNKNOWN_OUTCOME);
  runOrthant(["drop", "lost"]);
  await pressButton(page, "Save");
  assert.match(await pressButton(page, "Save"), /This tag exists, with 600 users/);
  await pressButton(page, "Replace");
  runOrthant(["save", "lost", "sports"]);
  assert.equal(await pressButton(page, "Replace"), "Saved 600 users as lost");
  assert.equal(runOrthant(["count", "lost"]), "600");
});

test("applies a save that reads its tag by prefix once, and claims no later members", async (testContext) => {
  runOrthant(["save", "flip:a", "churned"]);
  const { page, saveHandlers } = await openSaveDialog(testContext, "NOT ANY(flip:*)", "flip:a");
  saveHandlers.push(loseResponse);
  await pressButton(page, "Save");
  await pressButton(page, "Replace");
  assert.match(await pressButton(page, "Replace"), /applied once.* 2,400 users.*later changes/);
});

test("applies the first save of a tag once if it reads that tag by prefix", async (testContext) => {
  runOrthant(["save", "segment:a", "churned"]);
  const { page, saveHandlers } = await openSaveDialog(testContext, "NOT ANY(segment:*)", "segment:rest");
  saveHandlers.push(loseResponse);
  assert.match(await pressButton(page, "Save"), UNKNOWN_OUTCOME);
  await pressButton(page, "Save");
  assert.match(await pressButton(page, "Replace"), /applied once.* 2,400 users/);
  assert.equal(runOrthant(["count", "segment:rest"]), "2400");
});

test("takes only a node's response as the outcome of a save", async (testContext) => {
  const { page, saveHandlers } = await openSaveDialog(testContext, "churned", "");
  for (const [index, handler] of [
    respondWith(200, { status: "ok" }),
    respondWith(200, { count: "600" }),
    respondWith(202, { count: 600 }),
    respondWith(200, { count: 600 }, { "orthant-cluster": "1" }),
    respondWith(302, {}, { location: "/v1/identity" }),
    respondWith(499, { status: 499, detail: "upstream closed" }),
  ].entries()) {
    saveHandlers.push(handler);
    await page.getByLabel("Tag name").fill(`unsaved-${index}`);
    assert.match(await pressButton(page, "Save"), UNKNOWN_OUTCOME, `handler ${index}`);
  }
});

test("reports a refusal only if no attempt can apply, and states one outcome", async (testContext) => {
  const { page, saveHandlers } = await openSaveDialog(testContext, "churned", "refused");
  const refuseSave = respondWithProblem(403, "forbidden", "the token lacks the role");
  saveHandlers.push(
    refuseSave,
    respondWithProblem(503, "range_unavailable", "range 1 has no leader; this attempt changed no tag"),
    refuseSave,
  );
  assert.equal(await pressButton(page, "Save"), "the token lacks the role");
  assert.match(await pressButton(page, "Save"), /^range 1 has no leader\nThe save may have taken effect/);
  assert.match(await pressButton(page, "Save"), UNKNOWN_OUTCOME);
});

test("reports no refusal when the browser has resent a save by itself", async (testContext) => {
  const { page, saveHandlers } = await openSaveDialog(testContext, "churned", "");
  for (const [status, code] of [
    [429, "overloaded"],
    [421, "wrong_cluster"],
  ]) {
    saveHandlers.splice(
      0,
      saveHandlers.length,
      (response, forwardRequest) => forwardRequest().then(() => response.destroy()),
      // Chromium resends after a 421 too.
      ...Array(5).fill(respondWithProblem(status, code, "nothing was applied")),
    );
    await page.getByLabel("Tag name").fill(`resent-${status}`);
    assert.match(await pressButton(page, "Save"), UNKNOWN_OUTCOME, code);
  }
});

test("names its cluster, so that a node of another cluster refuses its requests", async () => {
  const page = await openPage("", null);
  // The first cluster that the page sees is not the one that the later requests reach.
  await page.route(/v1\/identity/, (route) =>
    route.fulfill({ headers: { "orthant-cluster": "1" }, json: { name: "", roles: ["admin"] } }),
  );
  const refusal = page.waitForResponse((response) => response.status() === 421);
  await page.reload();
  await refusal;
  await page.locator("#expression-message", { hasText: "another cluster" }).waitFor();
  assert.ok(await page.locator("#save").isDisabled());
});

test("closes the save and export dialogs when the link changes", async () => {
  const page = await openPage("#expression=churned");
  await waitForCount(page, 600);
  for (const action of ["save", "export"]) {
    await page.evaluate(() => location.assign("#expression=ALL"));
    await waitForCount(page, USER_COUNT);
    await page.locator(`#${action}`).click();
    await page.goBack();
    await waitForCount(page, 600);
    assert.ok(await page.locator(`#${action}-dialog`).isHidden(), action);
  }
});

test("keeps the expression of a save if the link changes while it runs", async (testContext) => {
  const { page, saveHandlers } = await openSaveDialog(testContext, "churned", "navigated");
  saveHandlers.push(async (response) => {
    await page.evaluate(() => location.assign("#expression=ALL"));
    await waitForCount(page, USER_COUNT);
    response.writeHead(502).end();
  });
  await pressButton(page, "Save");
  assert.equal(await pressButton(page, "Save"), "Saved 600 users as navigated");
});

test("ends an export whose node has stopped answering", async () => {
  const page = await openPage("#expression=churned");
  await page.locator("#export").click();
  await page.route("**/export", () => {});
  const heldProbe = new Promise((resolve) => page.route(/v1\/identity/, resolve));
  await page.getByRole("button", { name: "Download" }).click();
  await page.locator("#export-dialog").getByText("Waiting for the node").waitFor();
  await (await heldProbe).abort();
  await page.locator("#export-dialog").getByText("The node is unreachable.").waitFor();
});
