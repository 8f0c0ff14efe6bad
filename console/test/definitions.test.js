// The library of definitions, and definitions and relative dates in the editor.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MARKUP_TAG, openPage, runOrthant, selectUsers, USER_COUNT, waitForCount } from "./fixture.js";

test("defines an audience, asks before replacing a definition, and completes its name", async () => {
  runOrthant(["define", "loyal fans", "churned", "--description", "kept"]);
  const page = await openPage("#expression=sports AND churned");
  await page.locator("#define").click();
  await page.locator("#definition-name").fill("@'loyal fans'");
  await page.keyboard.press("Enter");
  await page.getByText("This definition exists.").waitFor();
  assert.equal(runOrthant(["count", "@'loyal fans'"]), "600");
  await page.getByRole("button", { name: "Replace" }).click();
  await page.locator("#definition-dialog").waitFor({ state: "hidden" });

  await page.locator("#expression").fill("age:18-24 AND ");
  await page.keyboard.type("@lo");
  await page.getByRole("option", { name: '@"loyal fans" kept' }).waitFor();
  await page.keyboard.press("Enter");

  assert.equal(await page.locator("#expression").inputValue(), 'age:18-24 AND @"loyal fans"');
  await waitForCount(page, selectUsers("sports", "churned", "age:18-24").length);
  await page.locator(".overlap-table").getByText('@"loyal fans"').waitFor();
  await page.locator("#expression").fill("sports OR @absent ");
  await page.locator(".invalid", { hasText: /^@absent$/ }).waitFor({ state: "attached" });
});

test("finds, edits, opens and deletes definitions in the library", async () => {
  runOrthant(["define", "library/base", "sports", "--description", MARKUP_TAG]);
  runOrthant(["define", "library/top", "NOT @library/base"]);
  runOrthant(["define", "other", "sports"]);
  const page = await openPage();
  await page.locator("#definitions-link").click();
  await page.getByLabel("Find definitions").fill("LIBRARY/");
  await page.getByRole("link", { name: "@other" }).waitFor({ state: "detached" });
  await page.getByRole("cell", { name: MARKUP_TAG }).waitFor();

  await page.getByRole("button", { name: "Edit @library/base" }).click();
  await page.getByLabel("Stands for").fill("@library/top");
  await page.getByRole("button", { name: "Save", exact: true }).click();
  await page.getByText("a definition cannot use itself").waitFor();
  await page.getByLabel("Stands for").fill("churned");
  await page.getByRole("button", { name: "Save", exact: true }).click();
  await page.getByRole("cell", { name: "churned", exact: true }).waitFor();
  await page.getByRole("button", { name: "Delete @library/base" }).click();
  await page.getByRole("button", { name: "Delete", exact: true }).click();
  await page.getByText("is used by @library/top").waitFor();
  await page.keyboard.press("Escape");
  await page.getByRole("link", { name: "@library/top" }).click();
  await waitForCount(page, USER_COUNT - selectUsers("churned").length);
  await page.goBack();
  await page.getByRole("button", { name: "Delete @library/top" }).click();
  await page.getByRole("button", { name: "Delete", exact: true }).click();

  await page.getByRole("link", { name: "@library/top" }).waitFor({ state: "detached" });
  assert.doesNotMatch(runOrthant(["definitions"]), /library\/top/);
  assert.equal(await page.locator("main img").count(), 0);
});

test("names the days that a window lacks, and the date of today", async () => {
  runOrthant(["import", "--format", "csv", "-"], "user_id,tag\n0,seen:2020-02-27\n100,seen:2020-03-02\n");
  const page = await openPage("#expression=ANY(seen:2020-02-27 TO seen:2020-03-03)");
  await waitForCount(page, 2);
  assert.equal(
    await page.locator("#date-message").textContent(),
    "4 days have no tag, and count as empty: seen:2020-02-28 TO seen:2020-03-01, seen:2020-03-03.",
  );

  const compared = await openPage("#expression=sports&compare=ANY(seen:2020-02-27 TO seen:2020-02-28)");
  await compared.locator("#overlap .warning", { hasText: "1 day has no tag" }).waitFor();

  await page.locator("#expression").fill("ANY(seen:2020-03-01 TO seen:{today})");

  await waitForCount(page, 1);
  assert.match(await page.locator("#date-message").textContent(), /^Today is \d{4}-\d\d-\d\d\.$/);
  runOrthant(["drop", "seen:2020-02-27", "seen:2020-03-02"]);
});

async function openEditor(name) {
  const page = await openPage("#view=definitions");
  await page.getByRole("button", { name: `Edit @${name}`, exact: true }).click();
  return page;
}

async function clickAndWaitForClose(page, label) {
  await page.getByRole("button", { name: label, exact: true }).click();
  await page.locator("dialog[open]").waitFor({ state: "detached" });
}

test("an edit or a deletion does not undo a change that it has not seen", async () => {
  runOrthant(["define", "contested", "sports"]);
  const [first, second] = [await openEditor("contested"), await openEditor("contested")];
  const third = await openPage("#view=definitions");
  await third.getByRole("button", { name: "Delete @contested" }).click();
  await first.getByLabel("Stands for").fill("churned");
  await clickAndWaitForClose(first, "Save");

  await second.getByLabel("Description").fill("late");
  await second.getByRole("button", { name: "Save", exact: true }).click();
  await second.getByText("changed or deleted meanwhile").waitFor();
  await third.getByRole("button", { name: "Delete", exact: true }).click();
  await third.getByText("changed or deleted meanwhile").waitFor();
  assert.equal(runOrthant(["count", "@contested"]), String(selectUsers("churned").length));

  await clickAndWaitForClose(second, "Replace");
  assert.equal(runOrthant(["count", "@contested"]), String(selectUsers("sports").length));
});

test("an edit keeps line breaks and unknown tags, and its repetition after a lost response succeeds", async () => {
  runOrthant(["define", "two lines", "future", "--allow-unknown-tags", "--description", "first\nsecond"]);
  const page = await openPage("#view=definitions");
  await page.getByLabel("Find definitions").fill('@"two lines"');
  await page.getByRole("link", { name: "@other" }).waitFor({ state: "detached" });
  await page.getByRole("button", { name: 'Edit @"two lines"' }).click();
  assert.equal(await page.getByLabel("Description").inputValue(), "first\nsecond");
  assert.equal(await page.locator("#definition-name").isEditable(), false);
  const loseResponse = async (route) => {
    await route.fetch();
    await route.abort();
  };
  await page.route("**/v1/definitions", loseResponse, { times: 1 });

  await page.getByLabel("Description").fill("third");
  await page.getByRole("button", { name: "Save", exact: true }).click();
  await page.getByText("Repeating it is safe").waitFor();
  await clickAndWaitForClose(page, "Save");

  await page.getByRole("cell", { name: "third" }).waitFor();
});
