// The console during slow requests, truncated responses and outages.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  openPage,
  readAdminToken,
  runOrthant,
  selectUsers,
  signalNode,
  startStoppedNodes,
  submitToken,
  USER_COUNT,
  waitForCount,
} from "./fixture.js";

test("offers no Roaring export for string IDs, even if the first request for the ID type fails", async () => {
  const page = await openPage("#expression=churned", null);
  let requestCount = 0;
  await page.route(/v1\/cluster/, (route) =>
    requestCount++ === 0 ? route.abort() : route.fulfill({ json: { cluster_id: "1", id_type: "string" } }),
  );
  await submitToken(page, readAdminToken());
  await page.locator("#export-format [value=roaring64]").waitFor({ state: "detached" });
  await page.locator("#cluster-link").click();
  await page.getByText("Positions", { exact: true }).waitFor({ state: "attached" });
});

test("disables Cancel and Escape until a slow save has ended", async () => {
  const page = await openPage("#expression=churned");
  const heldRoute = new Promise((resolve) => page.route("**/tags/save", resolve));
  await page.locator("#save").click();
  await page.getByLabel("Tag name").fill("slow");
  await page.keyboard.press("Enter");
  const route = await heldRoute;
  assert.ok(await page.getByRole("button", { name: "Cancel" }).isDisabled());
  assert.ok(await page.getByLabel("Tag name").isDisabled());
  for (let pressCount = 0; pressCount < 3; pressCount++) {
    await page.keyboard.press("Escape");
    await page.getByText("Saving…").waitFor();
  }
  await route.continue();
  await page.getByText("Saved 600 users as slow").waitFor();
  await page.locator("#save-dialog").waitFor({ state: "hidden" });
});

test("downloads nothing of an export that a proxy has truncated", async () => {
  const page = await openPage("#expression=churned");
  const downloads = [];
  page.on("download", (download) => downloads.push(download));
  await page.route("**/export", async (route) => {
    await route.fulfill({ body: (await (await route.fetch()).body()).subarray(0, 6) });
  });
  for (const format of ["text", "roaring64"]) {
    await page.locator("#export").click();
    await page.locator("#export-format").selectOption(format);
    await page.getByRole("button", { name: "Download" }).click();
    await page.getByText("The export failed midway").waitFor();
    await page.keyboard.press("Escape");
  }
  assert.deepEqual(downloads, []);
});

test("recovers from an outage at load", async () => {
  const page = await openPage();
  await waitForCount(page, USER_COUNT);
  for (const pattern of [/\/v1\//, /\/v1\/(tags|breakdown)/]) {
    await page.route(pattern, (route) => route.abort());
    await page.reload();
    await page.getByText("The node is unreachable.").filter({ visible: true }).first().waitFor();
    await page.unrouteAll();
    await page.locator("#tag-list").getByRole("button", { name: "sports" }).waitFor();
    await page.getByRole("button", { name: "age:", exact: true }).waitFor();
    await page.locator(".breakdown-table").waitFor();
    await page.locator("#save:enabled").waitFor();
  }
});

test("warns in both views while the serving node is paused", async () => {
  const audience = await openPage("#expression=sports");
  const cluster = await openPage("#view=cluster");
  await audience.locator(".breakdown-table").waitFor();
  await cluster.getByText("Nodes up").waitFor();
  signalNode(0, "SIGSTOP");
  try {
    await audience.getByText("The node has not answered yet.").waitFor();
    assert.equal(await audience.getByText("Exact count").count(), 0);
    await audience.locator('#breakdown[aria-busy="true"]').waitFor();
    await cluster.getByText("This view is out of date.").waitFor();
  } finally {
    signalNode(0, "SIGCONT");
  }
  await waitForCount(audience, selectUsers("sports").length);
  await cluster.locator("#cluster-message").waitFor({ state: "hidden" });
});

test("shows the loss of two of three nodes, and their return", async () => {
  const page = await openPage("#view=cluster");
  const waitForTotal = (text) => page.locator("#cluster-totals .card", { hasText: text }).waitFor();
  await waitForTotal("Nodes up3 of 3");
  signalNode(1, "SIGKILL");
  signalNode(2, "SIGKILL");
  await waitForTotal("Nodes up1 of 3");
  await page.getByText(/^Outage: .* (\d+) of \1 ranges/).waitFor();
  await waitForTotal("Stored per copyunknown");
  assert.doesNotMatch(await page.locator("#cluster-view").textContent(), /0 B/);
  const replicaNames = await page.locator("#range-table tbody tr").first().locator(".replica-name").allTextContents();
  assert.deepEqual(replicaNames.sort(), ["n1 without leader", "n2 down", "n3 down"]);
  const audience = await openPage("#expression=sports");
  await audience.locator("#expression-message.warning", { hasText: /is unavailable.*keeps trying/ }).waitFor();
  const { nodes } = JSON.parse(runOrthant(["nodes", "--format", "json"]));
  assert.deepEqual(
    nodes.map(({ state }) => state),
    ["up", "down", "down"],
  );
  assert.match(runOrthant(["ranges"]), /^0,0,\d+,,[n\d ]+,,,$/m);
  startStoppedNodes();
  await waitForTotal("Nodes up3 of 3");
  await page.locator("#cluster-message").waitFor({ state: "hidden" });
});
