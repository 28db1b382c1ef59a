// The nodes: cards by tier in a small cluster, and one square per node, by machine, in a large one.

import { createElement, createLink } from "./elements.js";
import { formatBytes, formatQuantity, formatRate } from "./format.js";

/** @import { NodeOverview } from "./types.js" */

const maxCardCount = 24;
/** A large cluster still shows cards for this many failed or busiest nodes. */
const notableCardCount = 6;
const tierTitles = new Map([
  ["ingress", "Ingress"],
  ["ingress,egress", "Gateways"],
  ["broker,ingress", "Brokers with ingress"],
  ["broker,ingress,egress", "Brokers and gateways"],
  ["broker", "Brokers"],
  ["broker,egress", "Brokers with egress"],
  ["egress", "Egress"],
]);
const collator = new Intl.Collator("en", { numeric: true });

/** @type {(node: NodeOverview) => boolean} */
export const isFailed = (node) => node.error !== undefined;

/** @type {(node: NodeOverview) => string} */
const formatLocation = (node) => (node.zone ? `${node.zone} / ${node.machine}` : node.machine);

/**
 * @param {NodeOverview} node
 * @returns {string[]}
 */
function describeNode(node) {
  if (node.error !== undefined) return ["not answering", `catalog: ${node.state}`];
  const lines = [];
  if (node.roles.includes("broker")) {
    lines.push(`leads ${formatQuantity(node.leader_count, "shard")}`, `${formatBytes(node.memory_bytes)} of ${formatBytes(node.memory_limit_bytes)}`);
  }
  if (node.roles.some((role) => role !== "broker")) {
    lines.push(`${formatRate(node.publishes_per_second)} in, ${formatRate(node.deliveries_per_second)} out`, formatQuantity(node.connection_count, "connection"));
  }
  return [...lines, `${Math.round(node.cpu_cores * 100)}% CPU, ${node.state}`];
}

/**
 * @param {NodeOverview} node
 * @param {string} className
 * @param {...Node} children
 * @returns {HTMLElement}
 */
function createNodeElement(node, className, ...children) {
  const element = createElement("div", isFailed(node) ? `${className} failed` : className, ...children);
  element.style.setProperty("--load", `${Math.min(node.cpu_cores, 1) * 100}%`);
  element.title = [node.name, formatLocation(node), ...describeNode(node)].join("\n");
  return element;
}

/**
 * @param {NodeOverview} node
 * @returns {HTMLElement}
 */
function createCard(node) {
  const lines = describeNode(node).map((line) => createElement("div", "", line));
  return createNodeElement(node, "card", createElement("strong", "", node.name), createElement("div", "note", formatLocation(node)), ...lines);
}

/** @type {(title: string, nodes: NodeOverview[]) => HTMLElement} */
function createHeading(title, nodes) {
  const summary = `${formatQuantity(nodes.length, "node")} on ${formatQuantity(new Set(nodes.map(formatLocation)).size, "machine")}`;
  const heading = createElement("h2", "", title, createElement("span", "note", summary));
  const failedCount = nodes.filter(isFailed).length;
  if (failedCount > 0) heading.append(createElement("span", "badge critical", `${failedCount} not answering`));
  return heading;
}

/** @type {(machine: string, nodes: NodeOverview[]) => HTMLElement} */
function createMachine(machine, nodes) {
  const squares = createElement("div", "squares", ...nodes.map((node) => createNodeElement(node, "square")));
  const link = createLink("nodes", machine, createElement("div", "", machine), squares);
  link.className = nodes.some(isFailed) ? "machine critical" : "machine";
  return link;
}

/** @type {(nodes: NodeOverview[]) => NodeOverview[]} */
export const sortNodes = (nodes) => nodes.toSorted((a, b) => collator.compare(formatLocation(a), formatLocation(b)) || collator.compare(a.name, b.name));

/** @type {(nodes: NodeOverview[]) => HTMLElement[]} */
export function createFleet(nodes) {
  const ordered = sortNodes(nodes);
  const nodesByRoles = Map.groupBy(ordered, (node) => node.roles.join(","));
  const tiers = [...tierTitles].map(([roles, title]) => ({ title, members: nodesByRoles.get(roles) ?? [] })).filter((tier) => tier.members.length > 0);
  if (nodes.length <= maxCardCount) {
    return tiers.map(({ title, members }) => createElement("div", "panel", createHeading(title, members), createElement("div", "cards", ...members.map(createCard))));
  }
  const notable = ordered.toSorted((a, b) => Number(isFailed(b)) - Number(isFailed(a)) || b.cpu_cores - a.cpu_cores).slice(0, notableCardCount);
  const machines = [...Map.groupBy(ordered, (node) => node.machine)].map(([machine, members]) => createMachine(machine, members));
  return [createElement("div", "panel",
    createElement("div", "toolbar", ...tiers.map(({ title, members }) => createHeading(title, members))),
    createElement("div", "cards", ...notable.map(createCard)),
    createElement("p", "note", "Above: the failed and the busiest nodes. Below: one square per node, shaded by CPU."),
    createElement("div", "machines", ...machines))];
}
