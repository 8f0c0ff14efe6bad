// Drives the console in Chromium, on a real three-node cluster with TLS and tokens.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const ORTHANT = fileURLToPath(new URL("../../bin/orthant", import.meta.url));
const NODE_COUNT = 3;
const MARKUP_TAG = '<img src=x onerror="alert(1)">';
const USER_COUNT = 3000;

const directory = mkdtempSync(join(tmpdir(), "orthant-console-"));
const adminTokenFile = join(directory, "security", "admin-token");
const userIds = Array.from({ length: USER_COUNT }, (_, index) => index * 100);
const predicates = {
  sports: (index) => index % 2 === 0,
  "bought shoes": (index) => index % 3 === 0,
  churned: (index) => index % 5 === 0,
  "age:18-24": (index) => index % 4 === 0,
  "age:25-34": (index) => index % 4 !== 0,
  [MARKUP_TAG]: (index) => index < 7,
};
let url;
let browser;
/** Script errors, outside requests and native dialogs, none of which may occur. */
const incidents = [];

function runOrthant(commandArguments, input) {
  const env = {
    ...process.env,
    ORTHANT_URL: url,
    ORTHANT_TOKEN_FILE: adminTokenFile,
    ORTHANT_CA_FILE: join(directory, "security", "ca.pem"),
  };
  return execFileSync(ORTHANT, commandArguments, { env, input, encoding: "utf8", stdio: "pipe" }).trim();
}

function isPortFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** Searches below the ephemeral ports, which an outgoing connection could take before the nodes start. */
async function findBasePort() {
  for (;;) {
    const basePort = 20_000 + Math.floor(Math.random() * 10_000);
    const checks = Array.from({ length: 2 * NODE_COUNT }, (_, offset) => isPortFree(basePort + offset));
    if ((await Promise.all(checks)).every(Boolean)) {
      return basePort;
    }
  }
}

before(async () => {
  const basePort = await findBasePort();
  url = `https://127.0.0.1:${basePort}`;
  const options = ["--nodes", NODE_COUNT, "--base-port", basePort, "--heap", "512m"].map(String);
  runOrthant(["cluster", "start", "--secure", "--data-dir", directory, ...options]);
  const rows = Object.entries(predicates).flatMap(([tag, predicate]) =>
    userIds.filter((_, index) => predicate(index)).map((userId) => `${userId},"${tag.replaceAll('"', '""')}"\n`),
  );
  runOrthant(["import", "--format", "csv", "-"], `user_id,tag\n${rows.join("")}`);
  runOrthant(["split", "131072"]);
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(incidents.splice(0), []);
});

after(async () => {
  await browser?.close();
  runOrthant(["cluster", "stop", "--data-dir", directory]);
  rmSync(directory, { recursive: true });
});

async function openPage(fragment = "", token = readFileSync(adminTokenFile, "utf8")) {
  const context = await browser.newContext({
    ignoreHTTPSErrors: true,
    locale: "en-US",
    permissions: ["clipboard-read", "clipboard-write"],
  });
  const page = await context.newPage();
  page.on("pageerror", (error) => incidents.push(error.message));
  page.on("dialog", (dialog) => incidents.push(dialog.message()));
  page.on("request", (request) => request.url().includes(url) || incidents.push(request.url()));
  await page.goto(`${url}/${fragment}`);
  await page.getByLabel("Token").fill(token.trim());
  await page.keyboard.press("Enter");
  return page;
}

function selectUsers(...tags) {
  return userIds.filter((_, index) => tags.every((tag) => predicates[tag](index)));
}

function waitForCount(page, expected) {
  return page.locator(`#count[aria-busy="false"]:text-is("${expected.toLocaleString("en-US")}")`).waitFor();
}

test("refuses a wrong token, and disables what a role may not do", async () => {
  const page = await openPage("", "wrong");
  await page.getByText("the token is unknown or revoked").waitFor();
  await page.getByLabel("Token").fill(runOrthant(["token", "create", "analyst", "--role", "count"]));
  await page.keyboard.press("Enter");
  await waitForCount(page, USER_COUNT);
  assert.ok(await page.locator("#save").isDisabled());
  assert.ok(await page.locator("#export").isDisabled());
  assert.match(runOrthant(["token", "list"]), /^analyst,count,/m);
  runOrthant(["token", "revoke", "analyst"]);
  await page.getByRole("dialog", { name: "Sign in" }).waitFor();
});

test("completes tags and operators from the keyboard", async () => {
  const page = await openPage();
  await waitForCount(page, USER_COUNT);
  for (const [typed, option, arrowCount] of [
    ["bou", '"bought shoes"', 0],
    [" an", "AND NOT", 1],
    ["age", "age:25-34", 1],
  ]) {
    await page.keyboard.type(typed);
    await page.getByRole("option", { name: option }).waitFor();
    for (let index = 0; index < arrowCount; index++) {
      await page.keyboard.press("ArrowDown");
    }
    await page.keyboard.press("Enter");
  }
  assert.equal(await page.locator("#expression").inputValue(), '"bought shoes" AND NOT age:25-34');
  await waitForCount(page, selectUsers("bought shoes", "age:18-24").length);
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").textContent(), "Save as tag");
});

test("underlines errors and shows no count for them", async () => {
  const page = await openPage();
  await waitForCount(page, USER_COUNT);
  for (const [expression, message, token] of [
    ['"😀" AND OR sports', "position 9", "OR"],
    ["churned AND sprots", 'did you mean "sports"', "sprots"],
  ]) {
    await page.locator("#expression").fill(expression);
    await page.locator("#expression-message", { hasText: message }).waitFor();
    assert.equal(await page.locator(".invalid").textContent(), token);
    assert.equal(await page.locator("#count").textContent(), "–");
  }
});

test("charts an audience, and shares it by link", async () => {
  const page = await openPage("#expression=sports");
  await page.getByRole("button", { name: "age:", exact: true }).click();
  await page.getByPlaceholder("Compare with…").fill("churned");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Copy link" }).click();
  await page.getByText("Link copied").waitFor();
  const shared = await openPage(new URL(await page.evaluate(() => navigator.clipboard.readText())).hash);
  await shared.locator(".breakdown-table").waitFor();
  await shared.locator(".overlap-table").waitFor();
  assert.deepEqual(await shared.locator(".breakdown-table tbody tr").allTextContents(), [
    "age:18-2475050%2.00×",
    "age:25-3475050%0.67×",
  ]);
  assert.deepEqual(await shared.locator(".overlap-table td").allTextContents(), ["1.5K", "20%", "50%", "600"]);
  await shared.locator("#breakdown").getByRole("button", { name: "age:18-24" }).click();
  await waitForCount(shared, selectUsers("sports", "age:18-24").length);
});

test("keeps a tag name that looks like markup as text", async () => {
  const page = await openPage();
  await page.locator("#tag-list").getByRole("button", { name: MARKUP_TAG }).click();
  await waitForCount(page, 7);
  await page.locator('#breakdown[aria-busy="false"]').getByText(MARKUP_TAG).waitFor();
  assert.equal(await page.locator("main img").count(), 0);
});

test("saves an audience, asks before replacing a tag, and follows updates", async () => {
  const page = await openPage("#expression=sports AND churned");
  for (const isReplacement of [false, true]) {
    await page.locator("#save").click();
    await page.getByLabel("Tag name").fill("campaign");
    await page.keyboard.press("Enter");
    if (isReplacement) {
      await page.getByRole("button", { name: "Replace" }).click();
    }
    await page.locator("#save-dialog").waitFor({ state: "hidden" });
  }
  assert.equal(runOrthant(["count", "campaign"]), String(selectUsers("sports", "churned").length));
  await page.locator("#expression").fill("campaign");
  await waitForCount(page, selectUsers("sports", "churned").length);
  runOrthant(["save", "campaign", "sports"]);
  await waitForCount(page, selectUsers("sports").length);
});

test("asks before replacing a tag whose name is typed with a no-break space", async () => {
  runOrthant(["save", "spring sale", "sports"]);
  const page = await openPage("#expression=churned");
  await page.locator("#save").click();
  await page.getByLabel("Tag name").fill("spring\u00a0sale");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Replace" }).waitFor();
  assert.equal(runOrthant(["count", '"spring sale"']), String(selectUsers("sports").length));
});

test("applies a save once if its response is lost", async () => {
  runOrthant(["save", "toggled", "sports"]);
  const page = await openPage("#expression=NOT toggled");
  await page.route("**/tags/save", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.locator("#save").click();
  await page.getByLabel("Tag name").fill("toggled");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Replace" }).click();
  await page.getByText("The node is unreachable.").waitFor();
  await page.getByRole("button", { name: "Replace" }).click();
  await page.locator("#save-dialog").waitFor({ state: "hidden" });
  assert.equal(runOrthant(["count", "toggled"]), String(USER_COUNT - selectUsers("sports").length));
});

test("downloads an export", async () => {
  const page = await openPage("#expression=churned");
  await page.locator("#export").click();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  assert.equal(readFileSync(await download.path(), "utf8"), `${selectUsers("churned").join("\n")}\n`);
});

test("shows ranges, replicas and nodes", async () => {
  const page = await openPage("#expression=sports");
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator("#range-table").getByText("0 – 131,072").waitFor();
  const rangeCount = await page.locator("#range-table tbody tr").count();
  assert.equal(await page.locator("#range-map .replica").count(), NODE_COUNT * rangeCount);
  assert.equal(await page.locator("#node-table .node-state.up").count(), NODE_COUNT);
  await page.getByRole("link", { name: "Audience" }).click();
  await waitForCount(page, selectUsers("sports").length);
});
