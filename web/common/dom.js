// Builds and updates elements. A string always becomes a text node, so no data can become markup.

/** @typedef {Node | string | number} Content */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Content[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.map((child) => (child instanceof Node ? child : String(child))));
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Content[]) => HTMLElement} */
export const createElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Content[]) => SVGElement} */
export const createSvgElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(className: string, ...children: Content[]) => HTMLElement} */
export const createSpan = (className, ...children) => createElement("span", { class: className }, ...children);

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @type {(parent: Node, children: Node[]) => void} */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) patchChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * Sets an element's content but keeps the nodes that are unchanged, so that focus, selections and clicks survive. The
 * new nodes must therefore have no listeners: use `onAction`.
 * @type {(id: string, ...children: Content[]) => void}
 */
export function setContent(id, ...children) {
  patchChildren(getElement(id), [...createElement("div", {}, ...children).childNodes]);
}

/**
 * Calls `handle` with the data attributes of each clicked element whose `data-action` is `action`.
 * @type {(action: string, handle: (data: Record<string, string>, event: MouseEvent) => unknown) => void}
 */
export function onAction(action, handle) {
  document.addEventListener("click", (event) => {
    const element = event.target instanceof Element && event.target.closest(`[data-action="${action}"]`);
    if (element instanceof HTMLElement) handle(/** @type {Record<string, string>} */ (element.dataset), event);
  });
}

let isTouchInput = false;
addEventListener("pointerover", (event) => (isTouchInput = event.pointerType === "touch"));

/**
 * Whether a mouse or pen points at an element that matches `selector`. After a tap, `:hover` matches until the next tap.
 * @param {string} selector
 */
export const isHovered = (selector) => !isTouchInput && document.querySelector(`${selector}:hover`) !== null;

/** @type {(id: string, handle: () => unknown) => void} */
export function onSubmit(id, handle) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

/**
 * A heading, the cell of one row, and optionally the cells' class.
 * @template Row
 * @typedef {[heading: string, getCell: (row: Row) => Content, className?: string]} Column
 */

/**
 * @template Row
 * @param {string} id
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} emptyText
 */
export function setTable(id, columns, rows, emptyText) {
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { class: className }, heading));
  const createRow = (/** @type {Row} */ row) =>
    createElement(
      "tr",
      {},
      ...columns.map(([, getCell, className = ""]) => createElement("td", { class: className }, getCell(row))),
    );
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const table = createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow)));
  setContent(id, table, rows.length > 0 ? "" : createElement("p", { class: "empty" }, emptyText));
}

/** @param {[label: string, value: Content][]} entries */
export function createFacts(entries) {
  const createFact = (/** @type {[string, Content]} */ [label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  return createElement("dl", { class: "facts" }, ...entries.map(createFact));
}

/** Shows as much of a hash as fits. A click selects all of it. @param {string} hex */
export const createHash = (hex) => createElement("code", { class: "hash", title: hex }, hex);
