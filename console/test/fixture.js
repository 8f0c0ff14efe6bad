// Chromium, and a real three-node cluster with TLS and tokens.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const ORTHANT = fileURLToPath(new URL("../../bin/orthant", import.meta.url));
/** CONSOLE_TEST_PORTS, such as 16000-17999, overrides the range. */
const [MIN_PORT, MAX_PORT] = (process.env.CONSOLE_TEST_PORTS ?? "20000-29999").split("-").map(Number);
export const NODE_COUNT = 3;
export const MARKUP_TAG = '<img src=x onerror="alert(1)">';
export const USER_COUNT = 3000;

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

/** Uses the admin token unless there is a `token`. */
export function runOrthant(commandArguments, input, token) {
  const env = {
    ...process.env,
    ORTHANT_URL: url,
    ...(token === undefined ? { ORTHANT_TOKEN_FILE: adminTokenFile } : { ORTHANT_TOKEN: token }),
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
export async function findBasePort() {
  for (;;) {
    const basePort = MIN_PORT + Math.floor(Math.random() * (MAX_PORT - MIN_PORT - 2 * NODE_COUNT));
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

/** Returns what a TLS client needs to reach the node at index 0. */
export function getNodeAddress() {
  return { host: "127.0.0.1", port: new URL(url).port, ca: readFileSync(join(directory, "security", "ca.pem")) };
}

export function readAdminToken() {
  return readFileSync(adminTokenFile, "utf8").trim();
}

/** The node at index 0 serves the page. */
export function signalNode(nodeIndex, signal) {
  process.kill(JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes[nodeIndex].pid, signal);
}

export function startStoppedNodes() {
  runOrthant(["cluster", "start", "--data-dir", directory]);
}

/** Signs in, unless `token` is null. */
export async function openPage(
  fragment = "",
  token = readAdminToken(),
  { origin = url, locale = "en-US", providerOrigin = origin } = {},
) {
  const context = await browser.newContext({
    ignoreHTTPSErrors: true,
    locale,
    permissions: ["clipboard-read", "clipboard-write"],
  });
  const page = await context.newPage();
  page.on("pageerror", (error) => incidents.push(error.message));
  page.on("dialog", (dialog) => incidents.push(dialog.message()));
  page.on(
    "request",
    (request) =>
      [origin, providerOrigin].some((allowed) => request.url().includes(allowed)) || incidents.push(request.url()),
  );
  await page.goto(`${origin}/${fragment}`);
  if (token !== null) {
    await submitToken(page, token);
  }
  return page;
}

export async function submitToken(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

export function selectUsers(...tags) {
  return userIds.filter((_, index) => tags.every((tag) => predicates[tag](index)));
}

export function waitForCount(page, expected) {
  return page.locator(`#count[aria-busy="false"]:text-is("${expected.toLocaleString("en-US")}")`).waitFor();
}
