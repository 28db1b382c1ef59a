// DOM construction and number formats. Every string becomes a text node, never markup.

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

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB"];

/** @type {(count: number) => string} */
export const formatCount = (count) => compactFormat.format(Math.round(count));

/** @type {(milliseconds: number) => string} */
export const formatMilliseconds = (milliseconds) => (milliseconds === 0 ? "–" : `${Number(milliseconds.toPrecision(2))} ms`);

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/**
 * @param {number} bytes
 * @returns {string}
 */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), byteUnits.length - 1);
  return `${Number((bytes / 1024 ** exponent).toPrecision(3))} ${byteUnits[exponent]}`;
}
