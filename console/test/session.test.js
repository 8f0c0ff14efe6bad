// What stays on the page when a token or its rights end.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, runOrthant, selectUsers, submitToken, waitForCount } from "./fixture.js";

async function openWithAllTags(token) {
  // Without the prefix, the tags of other tests would displace this one from the top of the breakdown.
  const page = await openPage("#view=user&expression=sports&prefix=ch", token);
  await page.locator("#user-id").fill("299900");
  await page.locator("#audience-link").click();
  await page.locator("#breakdown").getByText("churned").waitFor();
  return page;
}

async function assertOnlySportsIsShown(page) {
  await page.locator("#identity", { hasText: "reads sports*" }).waitFor();
  const content = (await page.content()).replaceAll(/placeholder="[^"]*"/g, "");
  assert.doesNotMatch(content, /churned|bought shoes/);
  assert.equal(await page.locator("#user-id").inputValue(), "");
  assert.equal(await page.locator("dialog[open]").count(), 0);
  await waitForCount(page, selectUsers("sports").length);
  assert.ok(await page.locator("#save").isDisabled());
}

test("the next user sees nothing of the user whose token was revoked", async () => {
  runOrthant(["group", "set", "next", "--role=count", "--read-prefix=sports"]);
  const nextToken = runOrthant(["token", "create", "next", "--group=next"]);
  const page = await openWithAllTags(runOrthant(["token", "create", "previous", "--role=admin"]));
  await page.locator("#save").click();

  runOrthant(["token", "revoke", "previous"]);
  await page.getByRole("dialog", { name: "Sign in" }).waitFor();
  await submitToken(page, nextToken);

  await assertOnlySportsIsShown(page);
});

test("a page follows a change of its token's rights", async () => {
  runOrthant(["group", "set", "narrowed", "--role=write", "--role=export"]);
  const page = await openWithAllTags(runOrthant(["token", "create", "narrowed", "--group=narrowed"]));

  runOrthant(["group", "set", "narrowed", "--role=count", "--read-prefix=sports"]);

  await assertOnlySportsIsShown(page);
});
