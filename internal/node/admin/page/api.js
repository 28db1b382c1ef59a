// Calls to the admin port. The token that a cluster with credentials asks for is kept for this tab only, and sent in
// a header, which no other site can make the browser do.

import { getElement } from "./elements.js";

const storageKey = "admin-token";
const requestTimeoutMs = 30_000;
const unauthorizedStatus = 401;

export class SignedOutError extends Error {}

/**
 * Returns the answer to a GET, or to a POST of request. The message of an error is meant for the user.
 * @template Answer
 * @param {string} path
 * @param {object} [request]
 * @param {number} [timeoutMs]
 * @returns {Promise<Answer>}
 */
export async function callNode(path, request, timeoutMs = requestTimeoutMs) {
  const token = sessionStorage.getItem(storageKey);
  let response, text;
  try {
    response = await fetch(path, {
      headers: token === null ? {} : { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(timeoutMs),
      ...(request && { method: "POST", body: JSON.stringify(request) }),
    });
    text = await response.text();
  } catch (cause) {
    throw new Error("This node does not answer.", { cause });
  }
  if (response.status === unauthorizedStatus) throw new SignedOutError("Sign in first.");
  if (!response.ok) throw new Error(`The node says: ${text.trim()}.`);
  return JSON.parse(text);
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

/** @type {() => boolean} */
export const hasToken = () => sessionStorage.getItem(storageKey) !== null;
