// Shows the view that the link names, once the user's roles are known.

import { AudienceView } from "./audience-view.js";
import { ClusterView } from "./cluster-view.js";
import { DefinitionDialogs } from "./definition-dialogs.js";
import { DefinitionsView } from "./definitions-view.js";
import { getElement } from "./dom.js";
import { cancelIdTypeLoad, loadIdType } from "./id-type.js";
import { formatFragment, readLinkState, writeAddressBar } from "./link-state.js";
import { ReportsView } from "./reports-view.js";
import { startSession } from "./session.js";
import { UserView } from "./user-view.js";

const definitionDialogs = new DefinitionDialogs();

/** @type {Record<string, { show: (roles: string[]) => void, hide: () => void }>} */
const views = {
  audience: new AudienceView(definitionDialogs),
  reports: new ReportsView(),
  user: new UserView(),
  definitions: new DefinitionsView(definitionDialogs),
  cluster: new ClusterView(),
};

/** @type {string[] | null} */
let roles = null;

function showView() {
  const selectedName = Object.hasOwn(views, readLinkState().view) ? readLinkState().view : "audience";
  for (const [name, view] of Object.entries(views)) {
    getElement(`${name}-view`, HTMLElement).hidden = roles === null || name !== selectedName;
    getElement(`${name}-link`, HTMLElement).ariaCurrent = name === selectedName ? "page" : null;
    view.hide();
  }
  if (roles !== null) {
    views[selectedName].show(roles);
  }
}

for (const name of Object.keys(views)) {
  const view = name === "audience" ? "" : name;
  const link = getElement(`${name}-link`, HTMLAnchorElement);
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
