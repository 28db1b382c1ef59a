// Shows the view that the URL's fragment names, as VIEW or VIEW=ARGUMENT, so that each can be linked to.

import { hasToken } from "./api.js";
import { createElement, createLink, getElement, setText } from "./elements.js";
import { formatTime } from "./format.js";
import { views } from "./views.js";

/** Identifies the latest load. The answer to an earlier one is dropped. */
let loadCount = 0;

/** @returns {Promise<void>} */
export async function showSelectedView() {
  const [name = "", argument = ""] = [...new URLSearchParams(location.hash.slice(1))][0] ?? [];
  const view = views.get(name);
  loadCount++;
  const loadNumber = loadCount;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.getAttribute("href") === `#${name}` ? "page" : null;
  getElement("overview").hidden = view !== undefined;
  getElement("detail").hidden = view === undefined;
  getElement("reader").hidden = name !== "topic" || !hasToken();
  if (view === undefined) return;
  setText("detail-title", view.formatTitle(argument));
  setText("detail-state", "Loading…");
  getElement("detail-content").replaceChildren();
  const content = await view.loadContent(argument).catch((/** @type {Error} */ error) => [createElement("div", "panel critical", error.message)]);
  if (loadNumber !== loadCount) return;
  setText("detail-state", `As of ${formatTime(Date.now())}`);
  getElement("detail-content").replaceChildren(...content);
}

/** @returns {void} */
export function startNavigation() {
  addEventListener("hashchange", showSelectedView);
  getElement("reload").addEventListener("click", showSelectedView);
  getElement("reader").addEventListener("submit", (event) => {
    event.preventDefault();
    void showSelectedView();
  });
  getElement("search").addEventListener("submit", (event) => {
    event.preventDefault();
    const text = /** @type {HTMLInputElement} */ (getElement("search-text")).value.trim();
    const { hash } = createLink(event.submitter?.getAttribute("value") ?? "topic", text);
    // The same fragment causes no hashchange event.
    if (hash === location.hash) void showSelectedView();
    else location.hash = hash;
  });
  void showSelectedView();
}
