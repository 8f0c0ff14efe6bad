// Finds out who is signed in, asking for a token if the node needs one.

import { getJson, hasToken, sessionEvents, setToken } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";

const RETRY_MILLIS = 2000;

/** Chat programs and word processors put quotation marks and invisible characters around a copied token. */
const TOKEN_PADDING = /^[\s\p{Cf}\p{Quotation_Mark}`]+|[\s\p{Cf}\p{Quotation_Mark}`]+$/gu;

/** @param {(roles: string[] | null) => void} handleRoles receives null when the node refuses the token */
export function startSession(handleRoles) {
  const signInButton = getElement("sign-in", HTMLButtonElement);
  const showStatus = (/** @type {string} */ text, needsToken = false) => {
    getElement("session", HTMLElement).hidden = text === "";
    getElement("session-message", HTMLElement).textContent = text;
    signInButton.hidden = !needsToken;
  };
  const loadIdentity = async (/** @type {AbortSignal} */ signal) => {
    const { name, roles, tag_prefix } = await getJson("identity", {}, signal);
    const scope = tag_prefix ? ` · writes ${tag_prefix}*` : "";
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
  sessionEvents.addEventListener("unauthenticated", () => {
    setToken(null);
    task.cancel();
    handleRoles(null);
    showStatus("You are not signed in.", true);
    dialog.open();
  });
  scheduleLoad(0);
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
