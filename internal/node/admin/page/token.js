// The admin token that a cluster with credentials asks for. It is kept for this tab only, and sent in a
// header, which no other site can make the browser do.

import { getElement } from "./elements.js";

const storageKey = "admin-token";

/** @returns {Record<string, string>} */
export function getTokenHeaders() {
  const token = sessionStorage.getItem(storageKey);
  return token === null ? {} : { Authorization: `Bearer ${token}` };
}

/**
 * Replaces the page's content by a form until the user has entered a token.
 * @returns {Promise<void>}
 */
export async function askForToken() {
  const form = getElement("sign-in");
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  getElement("token-error").textContent = sessionStorage.getItem(storageKey) === null ? "" : "The node refused that token.";
  sessionStorage.removeItem(storageKey);
  document.body.classList.add("signed-out");
  input.focus();
  await new Promise((resolve) => {
    form.addEventListener("submit", (event) => resolve(event.preventDefault()), { once: true });
  });
  sessionStorage.setItem(storageKey, input.value.trim());
  input.value = "";
  document.body.classList.remove("signed-out");
}
