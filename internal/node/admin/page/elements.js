// DOM construction. Every string becomes a text node, never markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @type {(a: Element, b: Element) => boolean} */
const haveSameTag = (a, b) => a.tagName === b.tagName && a.attributes.length === b.attributes.length &&
  [...a.attributes].every(({ name, value }) => b.getAttribute(name) === value);

/** @type {(parent: Element, children: Node[]) => void} */
function patchChildren(parent, children) {
  const existing = [...parent.childNodes];
  children.forEach((child, index) => {
    const old = existing[index];
    if (old === undefined) parent.append(child);
    else if (old instanceof Element && child instanceof Element && haveSameTag(old, child)) patchChildren(old, [...child.childNodes]);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  for (const old of existing.slice(children.length)) old.remove();
}

/**
 * Replaces only the nodes that differ, so that the focus and a click in progress survive. Rows change their order,
 * so an element is not updated at all while it has selected text.
 * @param {string} id
 * @param {Node[]} children
 * @returns {void}
 */
export function updateElement(id, children) {
  const element = getElement(id);
  const selection = document.getSelection();
  const hasSelection = selection !== null && !selection.isCollapsed && selection.containsNode(element, true);
  element.classList.toggle("frozen", hasSelection);
  if (!hasSelection) patchChildren(element, children);
}

/** @type {(id: string, text: string) => void} */
export const setText = (id, text) => patchChildren(getElement(id), text === "" ? [] : [new Text(text)]);

/**
 * Isolates the direction of a text that a client chose.
 * @type {(name: string) => HTMLElement}
 */
export const createName = (name) => createElement("bdi", "name", name);

/** @type {(view: string, argument: string, ...children: (Node | string)[]) => HTMLAnchorElement} */
export function createLink(view, argument, ...children) {
  const link = createElement("a", "", ...(children.length > 0 ? children : [createName(argument)]));
  link.href = `#${new URLSearchParams([[view, argument]])}`;
  return link;
}

/**
 * Links to this page at another admin address.
 * @type {(address: string) => HTMLAnchorElement}
 */
export const createDashboardLink = (address) => Object.assign(createElement("a", "", address), { href: `${location.protocol}//${address}/` });

/**
 * A heading, a cell's content, and whether that is a number.
 * @template Row
 * @typedef {[string, (row: Row) => Node | string, "number"?]} Column
 */

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} emptyText replaces a table without rows
 * @param {Column<Row>[]} columns
 * @returns {HTMLElement}
 */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createElement("div", "note", emptyText);
  const header = createElement("tr", "", ...columns.map(([heading, , kind]) => createElement("th", kind ?? "", heading)));
  const body = rows.map((row) => createElement("tr", "", ...columns.map(([heading, getContent, kind]) => {
    const cell = createElement("td", kind ?? "", getContent(row));
    cell.dataset.heading = heading;
    return cell;
  })));
  return createElement("table", columns.length > 3 ? "wide" : "", createElement("thead", "", header), createElement("tbody", "", ...body));
}

/** @type {(title: string, ...children: Node[]) => HTMLElement} */
export const createPanel = (title, ...children) => createElement("div", "panel", createElement("h2", "", title), ...children);

/** @type {(label: string, value: string, note: string) => HTMLElement} */
export const createFigure = (label, value, note) => createPanel(label, createElement("div", "value", value), createElement("div", "note", note));
