// Polls /v1/overview, which answers after one sampling window, and renders each answer.

import { historyLength, renderChart } from "./chart.js";
import { createElement, formatBytes, formatCount, formatMilliseconds, formatQuantity, getElement } from "./elements.js";
import { recordEvents } from "./events.js";
import { isFailed, renderTiers } from "./tiers.js";
import { askForToken, getTokenHeaders } from "./token.js";

/** @import { Load, Overview } from "./overview.js" */

const minPollIntervalMs = 900;
const requestTimeoutMs = 10_000;
const maxLoadRowCount = 8;
const unauthorizedStatus = 401;

/** @type {Overview[]} */
const history = [];

/**
 * @param {string} severity
 * @param {string} label
 * @param {string[]} problems
 * @returns {void}
 */
function renderHealth(severity, label, problems) {
  const badge = getElement("health");
  badge.className = `badge ${severity}`;
  badge.textContent = label;
  const details = getElement("problems");
  details.textContent = problems.join(" · ");
  details.title = problems.join("\n");
  document.title = `${label} – Hivelane`;
}

/**
 * @param {Overview} overview
 * @returns {void}
 */
function renderFigures(overview) {
  const { total, delivery_latency: delivery, acknowledgment_latency: acknowledgment } = overview;
  /** @type {(label: string, value: string, note: string) => HTMLElement} */
  const createFigure = (label, value, note) =>
    createElement("div", "panel", createElement("h2", "", label), createElement("div", "value", value), createElement("div", "note", note));
  getElement("figures").replaceChildren(
    createFigure("Publishes", `${formatCount(total.publishes_per_second)}/s`, `${formatCount(total.refusals_per_second)}/s refused`),
    createFigure("Deliveries", `${formatCount(total.deliveries_per_second)}/s`, formatQuantity(total.subscription_count, "subscription")),
    createFigure("Delivery p99", formatMilliseconds(delivery.p99_ms), `p50 ${formatMilliseconds(delivery.p50_ms)}`),
    createFigure("Acknowledgment p99", formatMilliseconds(acknowledgment.p99_ms), `p50 ${formatMilliseconds(acknowledgment.p50_ms)}`),
    createFigure("Connections", formatCount(total.connection_count), `${formatBytes(total.memory_bytes)} on brokers`),
    createFigure("Shards", overview.shard_count.toLocaleString("en"),
      overview.unavailable_shard_count > 0 ? `${overview.unavailable_shard_count} unavailable` : `${overview.under_replicated_shard_count} under-replicated`),
  );
}

/**
 * @param {HTMLElement} table
 * @param {Load[]} loads
 * @returns {void}
 */
function renderLoads(table, loads) {
  const rows = loads.slice(0, maxLoadRowCount).map((load) => {
    const name = createElement("td", "name", createElement("bdi", "", load.name));
    name.title = load.name;
    return createElement("tr", "", name, createElement("td", "", `${formatCount(load.message_count)}/s`), createElement("td", "", `${formatBytes(load.byte_count)}/s`));
  });
  table.replaceChildren(...(rows.length > 0 ? rows : [createElement("tr", "", createElement("td", "name note", "No traffic"))]));
}

/**
 * @param {Overview} overview
 * @returns {void}
 */
function renderOverview(overview) {
  const previous = history.at(-1);
  if (previous !== undefined) recordEvents(getElement("events"), previous, overview);
  if (history.push(overview) > historyLength) history.shift();

  const problems = overview.problems ?? [];
  if (overview.unavailable_shard_count > 0) renderHealth("critical", "Shards unavailable", problems);
  else if (!overview.healthy || overview.nodes.some(isFailed)) renderHealth("warning", "Degraded", problems);
  else renderHealth("good", "Healthy", problems);

  renderFigures(overview);
  renderChart(getElement("throughput-chart"), history, [
    { label: "Deliveries/s", getValue: (sample) => sample.total.deliveries_per_second },
    { label: "Publishes/s", getValue: (sample) => sample.total.publishes_per_second },
  ], formatCount);
  renderChart(getElement("latency-chart"), history, [
    { label: "Delivery p99", getValue: (sample) => sample.delivery_latency.p99_ms },
    { label: "Acknowledgment p99", getValue: (sample) => sample.acknowledgment_latency.p99_ms },
  ], formatMilliseconds);
  renderTiers(getElement("tiers"), overview.nodes);
  renderLoads(getElement("delivered-topics"), overview.delivered_topics);
  renderLoads(getElement("published-topics"), overview.published_topics);
  renderLoads(getElement("publishers"), overview.publishers);
}

/** @returns {Promise<void>} */
async function refreshPage() {
  try {
    const response = await fetch("v1/overview", { headers: getTokenHeaders(), signal: AbortSignal.timeout(requestTimeoutMs) });
    if (response.status === unauthorizedStatus) {
      renderHealth("warning", "Signed out", []);
      await askForToken();
      renderHealth("", "Sampling…", []);
      return;
    }
    if (!response.ok) throw new Error(await response.text());
    renderOverview(await response.json());
    document.body.classList.remove("stale");
  } catch (error) {
    renderHealth("critical", "No data", [String(error), "any other node's admin address serves this page too"]);
    document.body.classList.add("stale");
  }
}

for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, minPollIntervalMs));
  // A hidden tab makes no node sample its traffic.
  await Promise.all([interval, document.hidden ? undefined : refreshPage()]);
}
