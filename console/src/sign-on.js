// Signs in with the cluster's OpenID Connect provider: an authorization code with PKCE, which the node redeems.

import { getJson, postJson, setToken } from "./api.js";
import { formatLink } from "./link-state.js";

/** @typedef {{ authorization_endpoint: string, client_id: string, scope: string }} Provider */

const ATTEMPT_KEY = "orthant-sign-on";

/** In the storage that all tabs share, as they share the provider's session. */
const PROMPT_KEY = "orthant-sign-on-prompt";

/** Makes the next sign-in ask for an account, although the provider still has a session. */
export function requireProviderPrompt() {
  localStorage.setItem(PROMPT_KEY, "");
}

/** @returns {Promise<Provider | null>} */
export async function findProvider() {
  const provider = await getJson("sign-on");
  return provider.client_id === undefined ? null : provider;
}

/**
 * Leaves the page for the provider, which redirects back to it.
 * @param {Provider} provider
 */
export async function redirectToProvider({ authorization_endpoint, client_id, scope }) {
  const attempt = { state: createNonce(), verifier: createNonce(), link: formatLink() };
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  const url = new URL(authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id,
    scope,
    redirect_uri: getRedirectUri(),
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  })) {
    url.searchParams.set(name, value);
  }
  if (localStorage.getItem(PROMPT_KEY) !== null) {
    url.searchParams.set("prompt", "login");
  }
  location.assign(url);
}

export function isProviderRedirect() {
  return new URLSearchParams(location.search).has("state");
}

/** Stores the token for the provider's redirect, and returns to the link at which the sign-in began. */
export async function finishSignOn() {
  const parameters = new URLSearchParams(location.search);
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY) ?? "null");
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", getRedirectUri());
  // Another site could otherwise sign the user in to its own account.
  if (attempt?.state !== parameters.get("state")) {
    throw new Error("This sign-in did not begin in this tab. Try again.");
  }
  history.replaceState(null, "", attempt.link);
  if (!parameters.has("code")) {
    throw new Error(`The identity provider refused: ${parameters.get("error_description") ?? parameters.get("error")}`);
  }
  const request = { code: parameters.get("code"), code_verifier: attempt.verifier, redirect_uri: getRedirectUri() };
  setToken((await postJson("sign-on/token", request)).token);
  localStorage.removeItem(PROMPT_KEY);
}

function getRedirectUri() {
  return location.origin + location.pathname;
}

function createNonce() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

/** @param {Uint8Array} bytes */
function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}
