// Finds out who is signed in, asking for a token if the node needs one.

import { getJson, getToken, hasToken, sessionEvents, setToken } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";
import { findProvider, finishSignOn, isProviderRedirect, redirectToProvider } from "./sign-on.js";

const RETRY_MILLIS = 2000;

/** Starts the name of each user of the identity provider. */
const PROVIDER_NAME_PREFIX = "oidc:";

/** Chat programs and word processors put quotation marks and invisible characters around a copied token. */
const TOKEN_PADDING = /^[\s\p{Cf}\p{Quotation_Mark}`]+|[\s\p{Cf}\p{Quotation_Mark}`]+$/gu;

/** @param {(roles: string[] | null) => void} handleRoles receives null when the node refuses the token */
export function startSession(handleRoles) {
  const signInButton = getElement("sign-in", HTMLButtonElement);
  const signOnButton = getElement("sign-on", HTMLButtonElement);
  const copyButton = getElement("copy-token", HTMLButtonElement);
  const showStatus = (/** @type {string} */ text, needsToken = false) => {
    getElement("session", HTMLElement).hidden = text === "";
    getElement("session-message", HTMLElement).textContent = text;
    signInButton.hidden = !needsToken;
  };
  const loadIdentity = async (/** @type {AbortSignal} */ signal) => {
    const { name, roles, tag_prefix, limits } = await getJson("identity", {}, signal);
    const scope =
      describePrefixes("reads", limits?.read_prefixes) +
      describePrefixes("writes", tag_prefix ? [tag_prefix] : limits?.write_prefixes);
    copyButton.hidden = !name?.startsWith(PROVIDER_NAME_PREFIX);
    getElement("identity", HTMLElement).textContent = hasToken() ? `${name} · ${roles.join(", ")}${scope}` : "";
    getElement("sign-out", HTMLElement).hidden = !hasToken();
    showStatus("");
    // Closing the dialog moves the focus, so the view takes it afterwards.
    setTimeout(() => handleRoles(roles));
  };
  const task = new LatestTask(() => showStatus("Waiting for the node…"));
  const scheduleLoad = (/** @type {number} */ delayMillis) =>
    task.schedule(delayMillis, loadIdentity, (error) => {
      showStatus(`${describeError(error)} Retrying…`);
      getElement("sign-out", HTMLElement).hidden = !hasToken();
      scheduleLoad(RETRY_MILLIS);
    });
  const dialog = new FormDialog("sign-in-dialog", async (signal) => {
    setToken(parseToken(getElement("token", HTMLInputElement).value));
    await loadIdentity(signal);
    return true;
  });

  signInButton.addEventListener("click", () => dialog.open());
  getElement("sign-out", HTMLElement).addEventListener("click", () => {
    setToken(null);
    location.reload();
  });
  copyButton.addEventListener("click", () => navigator.clipboard.writeText(getToken() ?? ""));
  const requestSignIn = () => {
    // The provider usually still has a session, and then renews a token that has expired without asking.
    const needsRenewal = !copyButton.hidden;
    copyButton.hidden = true;
    setToken(null);
    task.cancel();
    handleRoles(null);
    showStatus("You are not signed in.", true);
    dialog.open();
    findProvider()
      .then((provider) => {
        signOnButton.hidden = provider === null;
        signOnButton.onclick = () => provider && redirectToProvider(provider);
        return needsRenewal && provider ? redirectToProvider(provider) : undefined;
      })
      .catch((error) => dialog.showMessage(describeError(error), true));
  };
  sessionEvents.addEventListener("unauthenticated", requestSignIn);
  if (isProviderRedirect()) {
    showStatus("Signing in…");
    finishSignOn().then(
      () => scheduleLoad(0),
      (error) => {
        requestSignIn();
        dialog.showMessage(describeError(error), true);
      },
    );
  } else {
    scheduleLoad(0);
  }
}

/**
 * @param {string} verb
 * @param {string[] | undefined} prefixes
 */
function describePrefixes(verb, prefixes) {
  return prefixes === undefined ? "" : ` · ${verb} ${prefixes.map((prefix) => `${prefix}*`).join(", ")}`;
}

/**
 * @param {string[]} roles
 * @param {string} role
 */
export function hasRole(roles, role) {
  return roles.includes(role) || roles.includes("admin");
}

/** @param {string} text */
function parseToken(text) {
  const token = text.replace(TOKEN_PADDING, "");
  if (!/^[!-~]+$/.test(token)) {
    throw new Error("A token consists of ASCII characters without spaces. Copy it again.");
  }
  return token;
}
