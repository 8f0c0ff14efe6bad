// A reverse proxy in front of the node that serves the page.

import { once } from "node:events";
import { createServer } from "node:http";
import { request as requestOverTls } from "node:https";
import { buffer } from "node:stream/consumers";
import { findBasePort, getNodeAddress } from "./fixture.js";

/**
 * Runs until the test ends. Each save takes the next function of `saveHandlers`, if there is one, which receives the
 * browser's response and a function that forwards the request.
 */
export async function startProxy(testContext) {
  const saveHandlers = [];
  const server = createServer(async (request, response) => {
    const forwardRequest = async () => {
      const { method, url: path, headers } = request;
      const upstream = requestOverTls({ ...getNodeAddress(), method, path, headers, agent: false });
      const [reply] = await once(upstream.end(await buffer(request)), "response");
      return { status: reply.statusCode, headers: reply.headers, body: await buffer(reply) };
    };
    const handleRequest = (request.url.endsWith("/tags/save") && saveHandlers.shift()) || relayResponse;
    await handleRequest(response, forwardRequest).catch(() => response.destroy());
  });
  await once(server.listen(await findBasePort(), "127.0.0.1"), "listening");
  testContext.after(() => server.close().closeAllConnections());
  return { origin: `http://127.0.0.1:${server.address().port}`, saveHandlers };
}

async function relayResponse(response, forwardRequest) {
  const { status, headers, body } = await forwardRequest();
  response.writeHead(status, { ...headers, connection: "keep-alive" }).end(body);
}

export async function loseResponse(response, forwardRequest) {
  await forwardRequest();
  response.writeHead(502).end("Bad Gateway");
}

/** Returns a handler that responds without forwarding the request. */
export function respondWith(status, body, headers = { "content-type": "application/json" }) {
  return async (response) => response.writeHead(status, headers).end(JSON.stringify(body));
}

export function respondWithProblem(status, code, detail) {
  return respondWith(status, { status, code, detail }, { "content-type": "application/problem+json" });
}
