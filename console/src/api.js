// Calls to the node that served this page.

import { setMinAudienceSize } from "./format.js";
import { isWellFormedProblem, isWellFormedResponse } from "./responses.js";

/** @typedef {{ tag: string, count: number | null }} TagCount */
/** @typedef {{ tags: TagCount[], next_tag: string | null }} TagPage */
/** @typedef {{ name: string, expression: string, description: string, owner: string, updated_at: string }} Definition */
/** @typedef {{ status?: number, code?: string, detail?: string, position?: number }} Problem */

const TOKEN_KEY = "orthant-token";

/** The node's default for `timeout_ms`. */
const DEFAULT_TIMEOUT_MILLIS = 5000;

/** Lets the node's own timeout error, which names the cause, arrive first. */
const TIMEOUT_MARGIN_MILLIS = 4000;

const CLUSTER_HEADER = "orthant-cluster";

/** The first cluster ID that a response has named. Every later request names it. @type {string | null} */
let clusterId = null;

/** Dispatches "unauthenticated" when the node refuses the token. */
export const sessionEvents = new EventTarget();

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    // The console offers no such option, so the hint about it is left out.
    super(problem.detail?.replace(/; allow_unknown_tags .*$/, ""));
    this.code = problem.code;
    /**
     * Whether the request certainly had no effect. A browser or a proxy resends a request whose connection was reset,
     * so an error that can arise between two copies says nothing about the first one.
     */
    this.isRefusal = problem.status !== undefined && problem.status < 500 && ![401, 421, 429].includes(problem.status);
    this.position = problem.position;
  }
}

/**
 * Returns whether the node has refused an expression, as opposed to being unable to evaluate it.
 * @param {unknown} error
 */
export function isExpressionError(error) {
  return (
    error instanceof ApiError &&
    ["invalid_expression", "unknown_tag", "limit_exceeded", "forbidden"].includes(error.code ?? "")
  );
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function hasToken() {
  return getToken() !== null;
}

/**
 * Sends a POST if there is a `body`, otherwise a GET, and throws unless the status is 200.
 * @param {string} target
 * @param {Record<string, unknown> | null} body
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(target, body, signal) {
  const headers = new Headers(hasToken() ? { authorization: `Bearer ${getToken()}` } : {});
  if (clusterId !== null) {
    headers.set(CLUSTER_HEADER, clusterId);
  }
  const content = body === null ? {} : { method: "POST", body: JSON.stringify(body) };
  // A followed redirect would return the response to another request.
  const response = await fetch(`v1/${target}`, { headers, signal, redirect: "manual", ...content }).catch((error) => {
    throw signal?.aborted ? error : createTransportError();
  });
  const responseClusterId = response.headers.get(CLUSTER_HEADER);
  clusterId ??= responseClusterId;
  if (responseClusterId !== null && responseClusterId !== clusterId) {
    throw new ApiError({
      code: "wrong_cluster",
      detail: `This address now leads to another cluster, ${responseClusterId} instead of ${clusterId}. Reload the page to use it.`,
    });
  }
  if (response.status === 200) {
    return response;
  }
  if (response.status === 401) {
    sessionEvents.dispatchEvent(new Event("unauthenticated"));
  }
  const problem = await response.json().catch(() => null);
  throw isWellFormedProblem(response.status, problem) ? new ApiError(problem) : createForeignResponseError(response);
}

/** @param {Response} response */
function createForeignResponseError(response) {
  const kind = response.type === "opaqueredirect" ? "a redirect" : `HTTP status ${response.status}`;
  return new ApiError({ code: "transport", detail: `The response (${kind}) is not from an Orthant node.` });
}

function createTransportError() {
  return new ApiError({ code: "transport", detail: "The node is unreachable." });
}

/**
 * Has a timeout, because a paused node accepts the connection and never answers.
 * @param {string} target
 * @param {Record<string, unknown> | null} body
 * @param {AbortSignal} [signal]
 */
async function requestJson(target, body, signal) {
  const timeout = AbortSignal.timeout(Number(body?.timeout_ms ?? DEFAULT_TIMEOUT_MILLIS) + TIMEOUT_MARGIN_MILLIS);
  try {
    const response = await sendRequest(target, body, signal ? AbortSignal.any([signal, timeout]) : timeout);
    const result = await response.json();
    if (!isWellFormedResponse(body === null ? "GET" : "POST", target, result)) {
      throw createForeignResponseError(response);
    }
    if (result.min_audience_size !== undefined) {
      setMinAudienceSize(result.min_audience_size);
    }
    return result;
  } catch (error) {
    throw error instanceof ApiError || signal?.aborted ? error : createTransportError();
  }
}

/**
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @param {AbortSignal} [signal]
 */
export function getJson(path, parameters, signal) {
  return requestJson(`${path}?${new URLSearchParams(parameters)}`, null, signal);
}

/**
 * @param {string} path
 * @param {Record<string, unknown>} body
 * @param {AbortSignal} [signal]
 */
export function postJson(path, body, signal) {
  return requestJson(path, body, signal);
}

/**
 * Returns the response to a query as CSV, with the timeout of `postJson`.
 * @param {string} path
 * @param {Record<string, unknown>} body
 */
export async function postForCsv(path, body) {
  const timeout = AbortSignal.timeout(DEFAULT_TIMEOUT_MILLIS + TIMEOUT_MARGIN_MILLIS);
  try {
    return await (await sendRequest(path, { ...body, format: "csv" }, timeout)).blob();
  } catch (error) {
    throw error instanceof ApiError ? error : createTransportError();
  }
}

/**
 * @param {{ prefix?: string, from_tag?: string }} selection
 * @param {number} limit
 * @param {AbortSignal} [signal]
 * @returns {Promise<TagPage>}
 */
export function listTags(selection, limit, signal) {
  return getJson("tags", { ...selection, limit: String(limit) }, signal);
}

/**
 * @param {string} prefix
 * @param {AbortSignal} [signal]
 * @returns {Promise<Definition[]>}
 */
export async function listDefinitions(prefix, signal) {
  return (await getJson("definitions", { prefix }, signal)).definitions;
}
