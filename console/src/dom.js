// Element helpers. Strings only ever become text nodes, so a tag name cannot become markup.

/**
 * @template {keyof HTMLElementTagNameMap} Name
 * @param {Name} name
 * @param {Partial<Omit<HTMLElementTagNameMap[Name], "innerHTML" | "outerHTML">>} [properties]
 * @param {...(Node | string)} children
 */
export function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

/**
 * @template {HTMLElement} Type
 * @param {string} id
 * @param {new () => Type} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} with the ID ${id}`);
  }
  return element;
}

/**
 * Sets custom properties, which the style sheets read as numbers.
 * @template {HTMLElement} Type
 * @param {Type} element
 * @param {Record<string, number>} variables
 */
export function setVariables(element, variables) {
  for (const [name, value] of Object.entries(variables)) {
    element.style.setProperty(`--${name}`, String(value));
  }
  return element;
}

/**
 * Gives `parent` the content of `children`, and keeps the nodes that are unchanged, so that a selection in them survives.
 * It compares no event handlers.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  for (const [index, child] of children.entries()) {
    const old = oldChildren[index];
    if (old === undefined) {
      parent.append(child);
    } else if (!old.cloneNode().isEqualNode(child.cloneNode())) {
      old.replaceWith(child);
    } else if (old instanceof Element) {
      updateChildren(old, [...child.childNodes]);
    }
  }
  for (const old of oldChildren.slice(children.length)) {
    old.remove();
  }
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createElement("p", { className: "placeholder" }, text);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} className
 * @param {(Node | string)[]} headers
 * @param {(Node | string)[][]} rows the first cell of a row is its header; a `td` element is used as it is
 */
export function createTable(className, headers, rows) {
  const createRow = (/** @type {(Node | string)[]} */ [header, ...cells]) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, header),
      ...cells.map((cell) => (cell instanceof HTMLTableCellElement ? cell : createElement("td", {}, cell))),
    );
  const headerCells = headers.map((header) => createElement("th", { scope: "col" }, header));
  return createElement(
    "table",
    { className },
    createElement("thead", {}, createElement("tr", {}, ...headerCells)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

/** The browser reads the blob after the click has returned. */
const DOWNLOAD_URL_LIFETIME_MILLIS = 60_000;

/**
 * @param {Blob} blob
 * @param {string} fileName
 */
export function saveFile(blob, fileName) {
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_URL_LIFETIME_MILLIS);
}

const NOTIFICATION_MILLIS = 4000;
let notificationTimer = 0;

/** @param {string} text */
export function showNotification(text) {
  const notification = getElement("notification", HTMLElement);
  notification.textContent = text;
  clearTimeout(notificationTimer);
  notificationTimer = setTimeout(() => notification.replaceChildren(), NOTIFICATION_MILLIS);
}
