// Signs in, and shows the view that the link names.

import { ApiError, getJson, hasToken, sessionEvents, setToken } from "./api.js";
import { AudienceView } from "./audience-view.js";
import { ClusterView } from "./cluster-view.js";
import { FormDialog } from "./dialog.js";
import { getElement } from "./dom.js";
import { formatFragment, readLinkState } from "./link-state.js";

const views = { audience: new AudienceView(), cluster: new ClusterView() };

/** @type {string[]} */
let roles = [];

const signInDialog = new FormDialog("sign-in-dialog", async () => {
  setToken(getElement("token", HTMLInputElement).value.trim());
  await loadIdentity();
  // Closing the dialog moves the focus, so the view takes it afterwards.
  setTimeout(showView);
  return true;
});

async function loadIdentity() {
  const identity = await getJson("identity");
  roles = identity.roles;
  const isSignedIn = hasToken();
  getElement("identity", HTMLElement).textContent = isSignedIn ? `${identity.name} · ${roles.join(", ")}` : "";
  getElement("sign-out", HTMLElement).hidden = !isSignedIn;
}

function showView() {
  const selectedName = readLinkState().view === "cluster" ? "cluster" : "audience";
  for (const [name, view] of Object.entries(views)) {
    getElement(`${name}-view`, HTMLElement).hidden = name !== selectedName;
    getElement(`${name}-link`, HTMLElement).ariaCurrent = name === selectedName ? "page" : null;
    view.hide();
  }
  views[selectedName].show(roles);
}

for (const [id, view] of [
  ["audience-link", ""],
  ["cluster-link", "cluster"],
]) {
  const link = getElement(id, HTMLAnchorElement);
  // The link keeps the audience, which has changed since the page was loaded.
  link.addEventListener("click", () => {
    link.href = formatFragment({ ...readLinkState(), view });
  });
}

getElement("sign-out", HTMLElement).addEventListener("click", () => {
  setToken(null);
  location.reload();
});
sessionEvents.addEventListener("unauthenticated", () => {
  setToken(null);
  signInDialog.open();
});
window.addEventListener("hashchange", showView);

// After any other failure, the view repeats its requests and shows their errors.
loadIdentity().then(showView, (error) => (error instanceof ApiError && error.code === "unauthenticated") || showView());
