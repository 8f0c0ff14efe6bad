#!/usr/bin/env node
// Measures a node's CPU time per trivial count, with an API token, a group's token and a provider's token, and checks every answer.
// Usage: authentication.mjs PORT [OTHER_LAUNCHER]. A second node of that build, on PORT + 10, gets an API token too. Linux only.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { Agent, request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** @typedef {{ port: number, pid: number, agent: Agent, runCommand: (...words: string[]) => Promise<string> }} Node */

const CONNECTION_COUNT = 32;
const COUNTS_PER_CONNECTION = 500;
const WARM_UP_ROUND_COUNT = 4;
const ROUND_COUNT = 5;
const MICROS_PER_TICK = 10_000;
const EXPRESSION = "team/a AND (team/b OR ANY(team/c*))";
const port = Number(process.argv[2]);
/** @type {(() => Promise<void>)[]} */
const cleanups = [];

/** @type {(node: Node, token: string, path: string, body: object) => Promise<any>} */
async function postJson({ port, agent }, token, path, body) {
  const headers = { authorization: `Bearer ${token}` };
  const call = request({ host: "127.0.0.1", port, agent, path, headers, method: "POST" }).end(JSON.stringify(body));
  return json((await once(call, "response"))[0]);
}

/** @type {(launcher: string, port: number) => Promise<Node>} */
async function startNode(launcher, port) {
  const directory = mkdtempSync(join(tmpdir(), "orthant-authentication-"));
  const [caFile, tokenFile] = ["ca.pem", "admin-token"].map((name) => join(directory, "security", name));
  const env = { ...process.env, ORTHANT_URL: `https://127.0.0.1:${port}`, ORTHANT_CA_FILE: caFile, ORTHANT_TOKEN_FILE: tokenFile };
  /** @type {Node["runCommand"]} */
  const runCommand = async (...words) => (await promisify(execFile)(launcher, words, { env })).stdout.trim();
  await runCommand("cluster", "start", "--secure", "--nodes=1", "--heap=1g", `--base-port=${port}`, `--data-dir=${directory}`);
  cleanups.push(() => runCommand("cluster", "stop", `--data-dir=${directory}`).then(() => rmSync(directory, { recursive: true })));
  const { pid } = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes[0];
  const node = { port, pid, runCommand, agent: new Agent({ keepAlive: true, ca: readFileSync(caFile) }) };
  const updates = ["team/a", "team/b", "team/c1"].map((tag) => ({ op: "add", tag, user_ids: [1, 2, 3] }));
  await postJson(node, readFileSync(tokenFile, "utf8").trim(), "/v1/updates", { updates });
  return node;
}

/** Publishes a key only while the node fetches it first, and returns a token of a typical size. @param {Node} node */
async function createProviderToken(node) {
  const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const issuer = `http://127.0.0.1:${port + 20}`;
  const urls = { issuer, jwks_uri: issuer, authorization_endpoint: issuer, token_endpoint: issuer };
  const document = JSON.stringify({ ...urls, keys: [publicKey.export({ format: "jwk" })] });
  const provider = createServer((_, response) => response.end(document)).listen(port + 20, "127.0.0.1");
  await node.runCommand("sign-on", "set", `--issuer=${issuer}`, "--client-id=console").finally(() => provider.close());
  const groups = ["team", ...Array.from({ length: 10 }, () => crypto.randomUUID())];
  const claims = { iss: issuer, aud: "console", sub: "ana", exp: Math.floor(Date.now() / 1000) + 3600, groups };
  const content = [{ alg: "RS256" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${content}.${sign("sha256", Buffer.from(content), privateKey).toString("base64url")}`;
}

/** @param {Node} node */
function readCpuMicros({ pid }) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) * MICROS_PER_TICK;
}

/** @type {(node: Node, token: string) => Promise<number>} */
async function measureMicrosPerCount(node, token) {
  const startMicros = readCpuMicros(node);
  const sendCounts = async () => {
    for (let index = 0; index < COUNTS_PER_CONNECTION; index++) {
      assert.equal((await postJson(node, token, "/v1/count", { expression: EXPRESSION })).count, 3);
    }
  };
  await Promise.all(Array.from({ length: CONNECTION_COUNT }, sendCounts));
  return (readCpuMicros(node) - startMicros) / (CONNECTION_COUNT * COUNTS_PER_CONNECTION);
}

try {
  const node = await startNode(fileURLToPath(new URL("../bin/orthant", import.meta.url)), port);
  await node.runCommand("group", "set", "team", "--role=count", "--read-prefix=team/", "--min-audience-size=2", "--provider-group=team");
  /** @type {[string, Node, string][]} */
  const variants = [
    ["API token", node, await node.runCommand("token", "create", "plain", "--role=count")],
    ["group's token", node, await node.runCommand("token", "create", "member", "--group=team")],
    ["provider's token", node, await createProviderToken(node)],
  ];
  if (process.argv[3] !== undefined) {
    const other = await startNode(process.argv[3], port + 10);
    const token = await other.runCommand("token", "create", "plain", "--role=count");
    // Both nodes get the same number of counts, and so the same compilation.
    variants.push(...[1, 2, 3].map((number) => /** @type {[string, Node, string]} */ ([`other build ${number}`, other, token])));
  }
  /** @type {string[][]} */
  const results = variants.map(() => []);
  for (let round = 0; round < WARM_UP_ROUND_COUNT + ROUND_COUNT; round++) {
    for (const [index, [, target, token]] of variants.entries()) {
      results[index].push((await measureMicrosPerCount(target, token)).toFixed(0));
    }
  }
  variants.forEach(([name], index) => console.log(`${name}: ${results[index].slice(WARM_UP_ROUND_COUNT).join(" ")} µs per count`));
} finally {
  await Promise.all(cleanups.map((cleanup) => cleanup()));
}
