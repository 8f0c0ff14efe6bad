// What a link shares. It lives in the URL's fragment, which browsers send to no server and no proxy log.

/** @typedef {{ view: string, expression: string, prefix: string, comparisons: string[] }} LinkState */

/** @returns {LinkState} */
export function readLinkState() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    view: parameters.get("view") ?? "",
    expression: parameters.get("expression") ?? "",
    prefix: parameters.get("prefix") ?? "",
    comparisons: parameters.getAll("compare"),
  };
}

/** @param {LinkState} state */
export function formatFragment({ comparisons, ...fields }) {
  const entries = [...Object.entries(fields), ...comparisons.map((expression) => ["compare", expression])];
  return `#${new URLSearchParams(entries.filter(([, value]) => value !== ""))}`;
}

/** @param {Partial<LinkState>} changes */
export function updateLinkState(changes) {
  history.replaceState(null, "", formatFragment({ ...readLinkState(), ...changes }));
}
