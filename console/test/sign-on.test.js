// Single sign-on and the limits of groups, with a real provider.

import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { request } from "node:https";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  findBasePort,
  getNodeAddress,
  openPage,
  runOrthant,
  selectUsers,
  signalNode,
  startStoppedNodes,
  waitForCount,
} from "./fixture.js";

const AUDIENCE = "urn:orthant";
const MIN_AUDIENCE_SIZE = 1000;
const [firstKey, secondKey, thirdKey] = ["first", "second", "third"].map((kid) => ({
  ...generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" }),
  kid,
}));
let issuer;
let provider;

async function stopProvider() {
  if (provider?.kill()) {
    await once(provider, "exit");
  }
}

/** The first key signs. */
async function startProvider(...keys) {
  await stopProvider();
  const settings = {
    port: Number(new URL(issuer).port),
    redirectUri: `https://127.0.0.1:${getNodeAddress().port}/`,
    keys,
  };
  provider = fork(new URL("./provider.js", import.meta.url), [JSON.stringify(settings)], { stdio: "ignore" });
  await once(provider, "message");
}

async function issueToken(resource = AUDIENCE, lifetime = 600) {
  const response = await fetch(`${issuer}/token`, {
    method: "POST",
    headers: { authorization: `Basic ${btoa("job:secret")}`, connection: "close", lifetime },
    body: new URLSearchParams({ grant_type: "client_credentials", resource }),
  });
  return (await response.json()).access_token;
}

async function countSports(token) {
  const headers = { authorization: `Bearer ${token}` };
  const call = request({ ...getNodeAddress(), path: "/v1/count?expression=sports", headers, agent: false }).end();
  return json((await once(call, "response"))[0]);
}

/** Repeats a count while its error is one that clients retry. */
async function countWithRetries(token) {
  for (let attempt = 0; ; attempt++) {
    const response = await countSports(token);
    if (response.status !== 503 || attempt === 200) {
      return response;
    }
    await sleep(100);
  }
}

async function signIn(login, fragment = "") {
  const page = await openPage(fragment, null, { providerOrigin: issuer });
  await page.getByRole("button", { name: "Use single sign-on" }).click();
  await page.locator("[name=login]").fill(login);
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  return page;
}

describe("single sign-on", () => {
  const expected = { count: selectUsers("sports").length, min_audience_size: MIN_AUDIENCE_SIZE };

  before(async () => {
    issuer = `http://127.0.0.1:${await findBasePort()}`;
    await startProvider(firstKey);
    const limits = ["--read-prefix=sports", "--read-prefix=age:", `--min-audience-size=${MIN_AUDIENCE_SIZE}`];
    runOrthant(["group", "set", "sports", "--role=count", "--provider-group=Sports Analysts", ...limits]);
    const client = ["--client-id=console", "--scope=openid email groups"];
    runOrthant(["sign-on", "set", `--issuer=${issuer}`, `--audience=${AUDIENCE}`, ...client]);
  });

  after(async () => {
    await stopProvider();
    runOrthant(["sign-on", "delete"]);
  });

  test("an analyst signs in, and sees only the group's tags and no small count", async () => {
    const page = await signIn("ana", "#expression=sports&compare=age:18-24");
    await waitForCount(page, expected.count);
    assert.match(
      await page.locator("#identity").textContent(),
      /^oidc:ana@example.com · count · reads age:\*, sports\*/,
    );
    const rows = page.locator("#breakdown tbody tr");
    await rows.first().waitFor();
    const cells = await rows.evaluateAll((all) => all.map((row) => [...row.cells].map((cell) => cell.textContent)));
    assert.deepEqual(cells, [
      ["sports", "", "1,500", "100%", "2.00×"],
      ["age:18-24", "", "fewer than 1,000", "–", "–"],
      ["age:25-34", "", "fewer than 1,000", "–", "–"],
    ]);
    await page.locator('[title="age:18-24: fewer than 1,000 users"]').waitFor();
    await page.locator(".overlap-table").waitFor();
    const content = (await page.content()).replaceAll(/placeholder="[^"]*"/g, "");
    assert.doesNotMatch(content, /churned|bought shoes|onerror|NaN|\b750 users|>750</);

    await page.goto(`${page.url().split("#")[0]}#expression=age:18-24`);
    await page.locator('#count:text-is("fewer than 1,000")').waitFor();
    await page.goto(`${page.url().split("#")[0]}#view=reports&rows=age:*&columns=*&value=age:18-24`);
    await page.locator('.crosstab-table td:text-is("fewer than 1,000")').first().waitFor();
    await page.getByText("withheld, since fewer than 1,000 users").waitFor();
    await page.goto(`${page.url().split("#")[0]}#expression=churned`);
    await page.getByText("read only the tag prefixes").waitFor();

    await page.getByRole("button", { name: "Copy token" }).click();
    const token = await page.evaluate(() => navigator.clipboard.readText());
    assert.equal(runOrthant(["tags"], "", token), "tag,count\nage:18-24,fewer than 1000\nage:25-34,2250\nsports,1500");
    assert.match(runOrthant(["explain", "ANY(age:*)"], "", token), /class: narrow\n.*age:\*: 2 tags\n {2}age:18-24/s);
  });

  test("a user without a group sees why, and an expired session renews itself", async () => {
    await (await signIn("guest")).getByText("is in no group of this cluster").waitFor();
    const page = await signIn("brief", "#expression=sports");
    await waitForCount(page, expected.count);
    await page.waitForResponse((response) => response.url().endsWith("/v1/sign-on/token"));
    await waitForCount(page, expected.count);
  });

  test("a denied sign-in keeps the link, and a sign-in after Sign out asks for the account", async () => {
    const page = await signIn("ana", "#expression=sports");
    await waitForCount(page, expected.count);
    await page.getByRole("button", { name: "Sign out" }).click();

    await page.getByRole("button", { name: "Use single sign-on" }).click();
    await page.locator("[name=login]").waitFor();
    await page.getByRole("link", { name: "Cancel" }).click();

    await page.getByText("The identity provider refused").waitFor();
    assert.equal(new URL(page.url()).hash, "#expression=sports");
  });

  test("a redirect that this tab did not begin signs nobody in", async () => {
    await (await openPage("?code=stolen&state=other", null)).getByText("did not begin in this tab").waitFor();
  });

  test("the API refuses a wrong audience, a changed or unsigned token, and an expired one", async () => {
    const token = await issueToken(AUDIENCE, 3);
    assert.deepEqual(await countSports(token), expected);
    const [header, payload, signature] = token.split(".");
    const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
    const claims = JSON.parse(Buffer.from(payload, "base64url"));
    for (const [refused, detail] of [
      [await issueToken("urn:other"), /aud/],
      [`${header}.${encode({ ...claims, exp: claims.exp + 600 })}.${signature}`, /signature/],
      [`${header}.${encode({ ...claims, iss: "https://other.example" })}.${signature}`, /issuer/],
      [`${encode({ alg: "none" })}.${payload}.`, /refused/],
    ]) {
      const response = await countSports(refused);
      assert.equal(response.status, 401);
      assert.match(response.detail, detail);
    }
    await sleep(claims.exp * 1000 - Date.now() + 10);
    assert.match((await countSports(token)).detail, /expired/);
  });

  test("keys rotate, and counts go on while the provider is paused or down, also after a restart", async () => {
    const firstToken = await issueToken();
    await startProvider(secondKey, firstKey);
    const secondToken = await issueToken();
    assert.deepEqual(await countWithRetries(secondToken), expected);
    assert.deepEqual(await countSports(firstToken), expected);

    await startProvider(thirdKey, secondKey);
    const [thirdToken, unseenToken] = [await issueToken(), await issueToken()];
    assert.deepEqual(await countWithRetries(thirdToken), expected);
    assert.match((await countWithRetries(firstToken)).detail, /does not publish its key "first"/);

    provider.kill("SIGSTOP");
    const unknownKeyToken = secondToken.replace(
      /^[^.]*/,
      Buffer.from('{"alg":"RS256","kid":"new"}').toString("base64url"),
    );
    const responses = [await countSports(unknownKeyToken), await countSports(unseenToken)];
    provider.kill("SIGCONT");
    assert.equal(responses[0].status, 503);
    assert.deepEqual(responses[1], expected);

    await stopProvider();
    signalNode(0, "SIGKILL");
    startStoppedNodes();
    assert.deepEqual(await countWithRetries(thirdToken), expected);
  });
});
