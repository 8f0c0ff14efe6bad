// Calls to the node that served this page.

/** @typedef {{ tag: string, count: number }} TagCount */
/** @typedef {{ tags: TagCount[], next_tag: string | null }} TagPage */
/** @typedef {{ status?: number, code?: string, detail?: string, position?: number }} Problem */

const TOKEN_KEY = "orthant-token";

/** The node's default for `timeout_ms`. */
const DEFAULT_TIMEOUT_MILLIS = 5000;

/** Lets the node's own timeout error, which names the cause, arrive first. */
const TIMEOUT_MARGIN_MILLIS = 4000;

/** Dispatches "unauthenticated" when the node refuses the token. */
export const sessionEvents = new EventTarget();

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    // The console offers no such option, so the hint about it is left out.
    super(problem.detail?.replace(/; allow_unknown_tags .*$/, ""));
    this.code = problem.code;
    /** Whether the request certainly had no effect. */
    this.isRefusal = problem.status !== undefined && problem.status < 500;
    this.position = problem.position;
  }
}

/**
 * Returns whether the node has refused an expression, as opposed to being unable to evaluate it.
 * @param {unknown} error
 */
export function isExpressionError(error) {
  return (
    error instanceof ApiError && ["invalid_expression", "unknown_tag", "limit_exceeded"].includes(error.code ?? "")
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

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * Sends a POST if there is a `body`, otherwise a GET, and throws unless the status is 200.
 * @param {string} target
 * @param {Record<string, unknown> | null} body
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(target, body, signal) {
  const headers = new Headers(hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {});
  const content = body === null ? {} : { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(`v1/${target}`, { headers, signal, ...content }).catch((error) => {
    throw signal?.aborted ? error : createTransportError();
  });
  if (response.ok) {
    return response;
  }
  if (response.status === 401) {
    sessionEvents.dispatchEvent(new Event("unauthenticated"));
  }
  throw new ApiError(await response.json().catch(() => ({ detail: `HTTP status ${response.status}` })));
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
    return await (await sendRequest(target, body, signal ? AbortSignal.any([signal, timeout]) : timeout)).json();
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
 * @param {{ prefix?: string, from_tag?: string }} selection
 * @param {number} limit
 * @param {AbortSignal} [signal]
 * @returns {Promise<TagPage>}
 */
export function listTags(selection, limit, signal) {
  return getJson("tags", { ...selection, limit: String(limit) }, signal);
}
