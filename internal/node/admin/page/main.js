// Polls /v1/overview, which answers after one sampling window, and marks the page as stale when the answers stop.

import { askForToken, callNode, SignedOutError } from "./api.js";
import { createDashboardLink, setText, updateElement } from "./elements.js";
import { formatTime } from "./format.js";
import { showSelectedView, startNavigation } from "./navigation.js";
import { isFailed } from "./nodes.js";
import { renderBadge, renderHealth, renderOverview } from "./overview.js";

/** @import { Overview } from "./types.js" */

const minPollIntervalMs = 900;
/** Keeps the traffic of the serving node about constant in a large cluster. */
const pollIntervalPerNodeMs = 2.5;
/** Exceeds the 2 s for which one hung node delays an overview. */
const staleTimeoutMs = 2500;
/** Ends a request to a hung node, so that its host passes the next to a sibling, and no old answer is shown. */
const overviewTimeoutMs = 4000;
const maxAlternativeCount = 3;

let pollIntervalMs = minPollIntervalMs;
/**
 * The other admin addresses that answered in the last overview.
 * @type {string[]}
 */
let alternatives = [];

/** @type {(reason: string) => void} */
function markStale(reason) {
  document.body.classList.add("stale");
  renderBadge("critical", "No data");
  const links = alternatives.slice(0, maxAlternativeCount).flatMap((address) => [new Text(" "), createDashboardLink(address)]);
  updateElement("stale-notice", [new Text(`${reason} Any other node's admin address serves this page too${links.length > 0 ? ":" : "."}`), ...links]);
}

/** @returns {Promise<void>} */
async function refreshPage() {
  if (document.hidden) {
    // A hidden tab makes no node sample its traffic, and only keeps its title current.
    document.body.classList.add("stale");
    renderHealth(await callNode("v1/health"));
  } else {
    /** @type {Overview} */
    const overview = await callNode("v1/overview", undefined, overviewTimeoutMs);
    const addresses = overview.nodes.filter((node) => !isFailed(node)).map((node) => node.admin_address);
    alternatives = [...new Set(addresses)].filter((address) => address && address !== location.host);
    pollIntervalMs = Math.max(minPollIntervalMs, overview.nodes.length * pollIntervalPerNodeMs);
    renderOverview(overview, document.body.classList.contains("stale"));
    document.body.classList.remove("stale");
    setText("updated", `Updated ${formatTime(Date.now())}`);
  }
  setText("stale-notice", "");
}

/** @type {(error: Error) => Promise<void>} */
async function handleFailure(error) {
  markStale(error.message);
  if (!(error instanceof SignedOutError)) return;
  setText("stale-notice", "");
  renderBadge("warning", "Signed out");
  await askForToken();
  renderBadge("", "Sampling…");
  void showSelectedView();
}

startNavigation();
for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  const staleTimer = setTimeout(() => markStale("This node has stopped sending data, so the page is out of date."), staleTimeoutMs);
  await refreshPage().finally(() => clearTimeout(staleTimer)).catch(handleFailure);
  await interval;
}
