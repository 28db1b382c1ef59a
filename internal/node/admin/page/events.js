// The event list, derived from the differences between consecutive overviews.

import { createElement, formatQuantity } from "./elements.js";
import { isFailed } from "./tiers.js";

/** @import { NodeOverview, Overview } from "./overview.js" */

const maxEventCount = 100;
const maxNameCount = 4;

/**
 * @param {NodeOverview[]} nodes
 * @returns {string}
 */
function formatNames(nodes) {
  const names = nodes.slice(0, maxNameCount).map((node) => node.name).join(", ");
  return nodes.length > maxNameCount ? `${names} and ${nodes.length - maxNameCount} more` : names;
}

/**
 * @param {HTMLElement} list
 * @param {Overview} previous
 * @param {Overview} current
 * @returns {void}
 */
export function recordEvents(list, previous, current) {
  /** @type {(severity: string, text: string) => void} */
  const addEvent = (severity, text) => {
    list.prepend(createElement("li", severity, createElement("time", "note", new Date().toLocaleTimeString("en-GB")), text));
    list.children[maxEventCount]?.remove();
  };
  const earlierNodes = new Map(previous.nodes.map((node) => [node.name, node]));
  /** @type {(node: NodeOverview) => boolean} */
  const wasAnswering = (node) => {
    const earlier = earlierNodes.get(node.name);
    return earlier !== undefined && !isFailed(earlier);
  };
  /** @type {(node: NodeOverview) => number} */
  const countGainedShards = (node) => node.leader_count - (earlierNodes.get(node.name)?.leader_count ?? 0);

  const failed = current.nodes.filter((node) => isFailed(node) && wasAnswering(node));
  if (failed.length > 0) addEvent("critical", `${formatNames(failed)} stopped answering`);
  // The catalog keeps no record of a gateway that has gone.
  const currentNames = new Set(current.nodes.map((node) => node.name));
  const departed = previous.nodes.filter((node) => !currentNames.has(node.name));
  if (departed.length > 0) addEvent("warning", `${formatNames(departed)} left the cluster`);
  const joined = current.nodes.filter((node) => !isFailed(node) && !wasAnswering(node));
  if (joined.length > 0) addEvent("good", `${formatNames(joined)} came up`);
  const successors = current.nodes.filter((node) => countGainedShards(node) > 0);
  if (successors.length > 0) {
    const shardCount = successors.reduce((sum, node) => sum + countGainedShards(node), 0);
    addEvent("", `Leadership of ${formatQuantity(shardCount, "shard")} moved to ${formatNames(successors)}`);
  }
  if (current.healthy !== previous.healthy) {
    addEvent(current.healthy ? "good" : "warning", current.healthy ? "The cluster is healthy" : (current.problems?.[0] ?? "The cluster is degraded"));
  }
}
