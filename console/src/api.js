// Calls to the node that served this page.

/** @typedef {{ tag: string, count: number }} TagCount */
/** @typedef {{ code?: string, detail?: string, position?: number }} Problem */

const TOKEN_KEY = "orthant-token";

/** Dispatches "unauthenticated" when the node refuses the token. */
export const sessionEvents = new EventTarget();

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
    this.position = problem.position;
  }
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
 * @param {object | null} body
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(target, body, signal) {
  const headers = new Headers(hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {});
  const content = body === null ? {} : { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(`v1/${target}`, { headers, signal, ...content }).catch((error) => {
    throw signal?.aborted ? error : new ApiError({ code: "transport", detail: "The node is unreachable." });
  });
  if (response.ok) {
    return response;
  }
  if (response.status === 401) {
    sessionEvents.dispatchEvent(new Event("unauthenticated"));
  }
  throw new ApiError(await response.json().catch(() => ({ detail: `HTTP status ${response.status}` })));
}

/**
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @param {AbortSignal} [signal]
 */
export async function getJson(path, parameters, signal) {
  return (await sendRequest(`${path}?${new URLSearchParams(parameters)}`, null, signal)).json();
}

/**
 * @param {string} path
 * @param {object} body
 * @param {AbortSignal} [signal]
 */
export async function postJson(path, body, signal) {
  return (await sendRequest(path, body, signal)).json();
}

/**
 * @param {{ prefix?: string, from_tag?: string }} selection
 * @param {number} limit
 * @param {AbortSignal} [signal]
 * @returns {Promise<{ tags: TagCount[], next_tag: string | null }>}
 */
export function listTags(selection, limit, signal) {
  return getJson("tags", { ...selection, limit: String(limit) }, signal);
}
