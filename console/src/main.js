// Shows the view that the link names, once the user's roles are known.

import { AudienceView } from "./audience-view.js";
import { ClusterView } from "./cluster-view.js";
import { getElement } from "./dom.js";
import { cancelIdTypeLoad, loadIdType } from "./id-type.js";
import { formatFragment, readLinkState, writeAddressBar } from "./link-state.js";
import { startSession } from "./session.js";

const views = { audience: new AudienceView(), cluster: new ClusterView() };

/** @type {string[] | null} */
let roles = null;

function showView() {
  const selectedName = readLinkState().view === "cluster" ? "cluster" : "audience";
  for (const [name, view] of Object.entries(views)) {
    getElement(`${name}-view`, HTMLElement).hidden = roles === null || name !== selectedName;
    getElement(`${name}-link`, HTMLElement).ariaCurrent = name === selectedName ? "page" : null;
    view.hide();
  }
  if (roles !== null) {
    views[selectedName].show(roles);
  }
}

for (const [id, view] of [
  ["audience-link", ""],
  ["cluster-link", "cluster"],
]) {
  const link = getElement(id, HTMLAnchorElement);
  // The link keeps the audience, which has changed since the page was loaded.
  link.addEventListener("click", () => {
    writeAddressBar();
    link.href = formatFragment({ ...readLinkState(), view });
  });
}

window.addEventListener("hashchange", showView);

startSession((newRoles) => {
  roles = newRoles;
  if (roles === null) {
    cancelIdTypeLoad();
  } else {
    loadIdType();
  }
  showView();
});
