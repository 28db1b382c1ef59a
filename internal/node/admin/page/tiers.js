// The nodes by tier and machine: cards for a small tier, one square per node for a large one.

import { createElement, formatBytes, formatCount, formatQuantity } from "./elements.js";

/** @import { NodeOverview } from "./overview.js" */

const maxCardCount = 12;
/** A large tier still shows cards for this many failed or busiest nodes. */
const notableCardCount = 6;
const tierTitles = new Map([
  ["ingress", "Ingress"],
  ["ingress,egress", "Gateways"],
  ["broker", "Brokers"],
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
    lines.push(`${formatCount(node.publishes_per_second)}/s in, ${formatCount(node.deliveries_per_second)}/s out`, formatQuantity(node.connection_count, "connection"));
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
  element.title = [node.name, formatLocation(node), ...describeNode(node), node.error ?? ""].join("\n").trim();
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

/**
 * @param {string} title
 * @param {NodeOverview[]} nodes ordered by machine
 * @returns {HTMLElement}
 */
function createTier(title, nodes) {
  const machines = [...Map.groupBy(nodes, formatLocation).values()];
  const failedCount = nodes.filter(isFailed).length;
  const heading = createElement("h2", "", title, createElement("span", "note", `${formatQuantity(nodes.length, "node")} on ${formatQuantity(machines.length, "machine")}`));
  if (failedCount > 0) heading.append(createElement("span", "badge critical", `${failedCount} not answering`));
  if (nodes.length <= maxCardCount) {
    return createElement("div", "panel", heading, createElement("div", "cards", ...nodes.map(createCard)));
  }
  heading.append(createElement("span", "note", "one square per node, grouped by machine, shaded by CPU; failed and busiest nodes below"));
  const squares = machines.map((machine) => createElement("div", "machine", ...machine.map((node) => createNodeElement(node, "square"))));
  const notable = nodes.toSorted((a, b) => Number(isFailed(b)) - Number(isFailed(a)) || b.cpu_cores - a.cpu_cores).slice(0, notableCardCount);
  return createElement("div", "panel", heading, createElement("div", "squares", ...squares), createElement("div", "cards", ...notable.map(createCard)));
}

/**
 * @param {HTMLElement} section
 * @param {NodeOverview[]} nodes
 * @returns {void}
 */
export function renderTiers(section, nodes) {
  const ordered = nodes.toSorted((a, b) => collator.compare(formatLocation(a), formatLocation(b)) || collator.compare(a.name, b.name));
  const tiers = Map.groupBy(ordered, (node) => node.roles.join(","));
  const roleSets = [...new Set([...tierTitles.keys(), ...tiers.keys()])];
  section.replaceChildren(...roleSets.flatMap((roles) => {
    const members = tiers.get(roles);
    return members === undefined ? [] : [createTier(tierTitles.get(roles) ?? `Roles ${roles}`, members)];
  }));
}
