// The live view: health, totals, charts, events, nodes and the sources of load.

import { chartDurationMs, createChart } from "./chart.js";
import { createElement, createFigure, createLink, createName, createTable, getElement, setText, updateElement } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatLatency, formatQuantity, formatRate, formatTime } from "./format.js";
import { createFleet } from "./nodes.js";
import { createClientLink, createLoadTable } from "./tables.js";

/** @import { Sample } from "./chart.js" */
/** @import { Health, NodeOverview, Overview } from "./types.js" */

/** The view that shows the cause of a problem, by its reason. */
const causeViews = new Map([
  ["subscriber_lagging", "clients"],
  ["client_limited", "clients"],
  ["consumer_lagging", "groups"],
  ["publishes_refused", "storage"],
  ["broker_memory_full", "storage"],
  ["no_room", "storage"],
  ["save_failed", "nodes"],
  ["broker_down", "nodes"],
  ["gateway_down", "nodes"],
]);

/** @type {Sample[]} */
let history = [];

/** @type {(className: string, label: string) => void} */
export function renderBadge(className, label) {
  getElement("health").className = `badge ${className}`;
  setText("health", label);
  document.title = `${label} – Hivelane`;
}

/** @type {(summary: Health) => void} */
export function renderHealth({ health, problems, problem_details: details }) {
  renderBadge(health, health.replace(/^./, (letter) => letter.toUpperCase()));
  updateElement("problems", details.map(({ reason, severity }, index) => {
    const item = createElement("li", "", createElement("strong", severity, severity), createElement("bdi", "", problems[index] ?? ""));
    const view = causeViews.get(reason);
    if (view !== undefined) item.append(" ", createLink(view, "", `Show ${view}`));
    return item;
  }));
}

/** @type {(nodes: NodeOverview[]) => HTMLElement} */
function createSaveFigure(nodes) {
  const brokerCount = nodes.filter((node) => node.roles.includes("broker")).length;
  const saves = nodes.flatMap((node) => node.save ?? []);
  if (saves.length === 0) return createFigure("Saved state", "–", "no broker reports a save");
  const age = Math.max(...saves.map((save) => save.age_ms));
  const failingCount = saves.filter((save) => save.failing).length;
  const note = `old at most, on ${saves.length} of ${formatQuantity(brokerCount, "broker")}`;
  return createFigure("Saved state", formatDuration(age), failingCount > 0 ? `${note}; ${failingCount} failing` : note);
}

/** @type {(overview: Overview) => HTMLElement[]} */
function createFigures(overview) {
  const { total, delivery_latency: delivery, acknowledgment_latency: acknowledgment } = overview;
  return [
    createFigure("Publishes", formatRate(total.publishes_per_second), `${formatRate(total.refusals_per_second)} of them refused`),
    createFigure("Deliveries", formatRate(total.deliveries_per_second), formatQuantity(total.subscription_count, "subscription")),
    createFigure("Delivery latency", formatLatency(delivery.p99_ms), `at p99; p50 ${formatLatency(delivery.p50_ms)}`),
    createFigure("Publish latency", formatLatency(acknowledgment.p99_ms), `at p99; p50 ${formatLatency(acknowledgment.p50_ms)}`),
    createFigure("Connections", formatCount(total.connection_count), `${formatCount(total.lagging_count)} lagging`),
    createFigure("Shards", overview.shard_count.toLocaleString("en"),
      `${overview.unavailable_shard_count} unavailable, ${overview.under_replicated_shard_count} under-replicated`),
    createFigure("Broker memory", formatBytes(total.memory_bytes), `of ${formatBytes(total.memory_limit_bytes)}`),
    createSaveFigure(overview.nodes),
  ];
}

/**
 * @param {Overview} overview
 * @param {boolean} followsGap whether the samples before this one are missing
 * @returns {void}
 */
export function renderOverview(overview, followsGap) {
  const time = Date.now();
  const { total, delivery_latency, acknowledgment_latency } = overview;
  history = history.filter((sample) => time - sample.time <= chartDurationMs);
  history.push({ time, followsGap, overview: { total, delivery_latency, acknowledgment_latency } });

  renderHealth(overview);
  updateElement("figures", createFigures(overview));
  updateElement("throughput-chart", createChart(history, [
    { label: "Deliveries", getValue: (sample) => sample.total.deliveries_per_second },
    { label: "Publishes", getValue: (sample) => sample.total.publishes_per_second },
  ], { formatValue: formatRate, minLimit: 10 }));
  updateElement("latency-chart", createChart(history, [
    { label: "Delivery p99", getValue: (sample) => sample.delivery_latency.p99_ms || undefined },
    { label: "Acknowledgment p99", getValue: (sample) => sample.acknowledgment_latency.p99_ms || undefined },
  ], { formatValue: formatDuration, minLimit: 1 }));
  updateElement("events", (overview.events ?? []).toReversed().map((event) =>
    createElement("li", event.severity ?? "", createElement("time", "note", formatTime(event.time)), createElement("bdi", "", event.text))));
  updateElement("fleet", createFleet(overview.nodes));
  updateElement("delivered-topics", [createLoadTable(overview.delivered_topics, "Topic")]);
  updateElement("published-topics", [createLoadTable(overview.published_topics, "Topic")]);
  updateElement("publishers", [createLoadTable(overview.publishers, "Client")]);
  updateElement("lagging-clients", [createTable(overview.lagging_clients, "None is a second behind", [
    ["Client", createClientLink],
    ["Subscription", (client) => createName(client.subscriptions?.[0]?.filter ?? "")],
    ["Lag", (client) => formatDuration(client.lag_ms), "number"],
  ])]);
}
