// What a link shares. It lives in the URL's fragment, which browsers send to no server and no proxy log.

/** @typedef {{ view: string, expression: string, prefix: string, comparisons: string[], report: Record<string, string> }} LinkState */

const REPORT_FIELDS = ["rows", "columns", "sum", "value", "bounds"];

/** Browsers ignore or refuse frequent history updates; the lowest limit is Safari's 100 in 30 s. */
const MIN_WRITE_INTERVAL_MILLIS = 350;

/** The current state, which the address bar may lag behind. */
let fragment = location.hash;
/** The address bar's fragment at the last read or write. Another value means that the user has navigated. */
let observedHash = location.hash;
let lastWriteMillis = -MIN_WRITE_INTERVAL_MILLIS;
let writeTimer = 0;

function getFragment() {
  if (location.hash !== observedHash) {
    observedHash = location.hash;
    fragment = location.hash;
  }
  return fragment;
}

/** @returns {LinkState} */
export function readLinkState() {
  const parameters = new URLSearchParams(getFragment().slice(1));
  return {
    view: parameters.get("view") ?? "",
    expression: parameters.get("expression") ?? "",
    prefix: parameters.get("prefix") ?? "",
    comparisons: parameters.getAll("compare"),
    report: Object.fromEntries(REPORT_FIELDS.map((name) => [name, parameters.get(name) ?? ""])),
  };
}

/** Returns the link's expression for an input of one line, which would drop a line break and join the words around it. */
export function readExpressionLine() {
  return readLinkState().expression.replace(/\s*\n\s*/g, " ");
}

export function formatLink() {
  return new URL(getFragment() || "#", location.href).href;
}

/** @param {LinkState} state */
export function formatFragment({ comparisons, report, ...fields }) {
  const entries = [
    ...Object.entries({ ...fields, ...report }),
    ...comparisons.map((expression) => ["compare", expression]),
  ];
  return `#${new URLSearchParams(entries.filter(([, value]) => value !== ""))}`;
}

/** @param {Partial<LinkState>} changes */
export function updateLinkState(changes) {
  fragment = formatFragment({ ...readLinkState(), ...changes });
  clearTimeout(writeTimer);
  writeTimer = setTimeout(writeAddressBar, lastWriteMillis + MIN_WRITE_INTERVAL_MILLIS - performance.now());
}

export function writeAddressBar() {
  clearTimeout(writeTimer);
  lastWriteMillis = performance.now();
  history.replaceState(null, "", formatLink());
  observedHash = location.hash;
}
