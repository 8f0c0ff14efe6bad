// Finds out who is signed in, asking for a token if the node needs one.

import { getJson, getToken, hasToken, sessionEvents, setToken } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";
import { writeAddressBar } from "./link-state.js";
import {
  findProvider,
  finishSignOn,
  isProviderRedirect,
  redirectToProvider,
  requireProviderPrompt,
} from "./sign-on.js";

const RETRY_MILLIS = 2000;
const RIGHTS_CHECK_MILLIS = 5000;

/** Tells the reloaded page that the provider's token has ended. */
const RENEWAL_KEY = "orthant-renewal";

/** Starts the name of each user of the identity provider. */
const PROVIDER_NAME_PREFIX = "oidc:";

/** Chat programs and word processors put quotation marks and invisible characters around a copied token. */
const TOKEN_PADDING = /^[\s\p{Cf}\p{Quotation_Mark}`]+|[\s\p{Cf}\p{Quotation_Mark}`]+$/gu;

/**
 * A page shows data to one identity with one set of rights. When either ends, the page reloads, which discards all of it.
 * @param {(roles: string[] | null) => void} handleRoles receives null when the node refuses the token
 */
export function startSession(handleRoles) {
  const signInButton = getElement("sign-in", HTMLButtonElement);
  const signOnButton = getElement("sign-on", HTMLButtonElement);
  const copyButton = getElement("copy-token", HTMLButtonElement);
  const showStatus = (/** @type {string} */ text, needsToken = false) => {
    getElement("session", HTMLElement).hidden = text === "";
    getElement("session-message", HTMLElement).textContent = text;
    signInButton.hidden = !needsToken;
  };
  /** The identity to which this page has shown data, as JSON. @type {string | null} */
  let shownIdentity = null;
  const discardPage = () => {
    rightsTask.cancel();
    sessionEvents.removeEventListener("unauthenticated", handleRefusal);
    handleRoles(null);
    // The old page stays on display until the node has sent the new one.
    document.body.style.visibility = "hidden";
    document.querySelector("dialog[open]")?.remove();
    writeAddressBar();
    location.reload();
  };
  const checkRights = async (/** @type {AbortSignal} */ signal) => {
    if (JSON.stringify(await getJson("identity", {}, signal)) === shownIdentity) {
      scheduleRightsCheck();
    } else {
      discardPage();
    }
  };
  const rightsTask = new LatestTask();
  const scheduleRightsCheck = () => rightsTask.schedule(RIGHTS_CHECK_MILLIS, checkRights, scheduleRightsCheck);
  const loadIdentity = async (/** @type {AbortSignal} */ signal) => {
    const identity = await getJson("identity", {}, signal);
    const { name, roles, tag_prefix, limits } = identity;
    shownIdentity = JSON.stringify(identity);
    scheduleRightsCheck();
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
    requireProviderPrompt();
    discardPage();
  });
  // The browser's Back can return to a page from before a sign-out.
  window.addEventListener("pageshow", (event) => event.persisted && discardPage());
  copyButton.addEventListener("click", () => navigator.clipboard.writeText(getToken() ?? ""));
  const requestSignIn = () => {
    // The provider usually still has a session, and then renews a token that has expired without asking.
    const needsRenewal = sessionStorage.getItem(RENEWAL_KEY) !== null;
    sessionStorage.removeItem(RENEWAL_KEY);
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
  const handleRefusal = () => {
    if (shownIdentity === null) {
      requestSignIn();
      return;
    }
    if (!copyButton.hidden) {
      sessionStorage.setItem(RENEWAL_KEY, "");
    }
    setToken(null);
    discardPage();
  };
  sessionEvents.addEventListener("unauthenticated", handleRefusal);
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
