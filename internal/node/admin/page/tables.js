// The tables that several views share.

import { createLink, createName, createTable } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatRate, formatTime } from "./format.js";

/** @import { Client, Connection, Load, StoredMessage, Subscription } from "./types.js" */

/** @type {(connection: Connection) => HTMLElement} */
export const createClientLink = ({ subject, name, address }) => createLink("client", subject || name || address);

/** @type {(connection: Connection) => string} */
export const formatRoute = ({ protocol, address, gateway }) => `${protocol} from ${address} to ${gateway}`;

/** @type {(subscription: Subscription) => string} */
function formatPending({ pending_count: count, lag_ms: lag, estimated }) {
  if (estimated) return `about ${formatCount(count)}`;
  return lag > 0 ? `at least ${formatCount(count)}` : formatCount(count);
}

/** @type {(message: StoredMessage) => string} */
function formatPayload({ payload, payload_base64: base64, payload_bytes: size }) {
  if (base64) return `base64: ${base64}`;
  return payload ?? (size > 0 ? "(needs a client's token)" : "");
}

/** @type {(loads: Load[], heading: "Topic" | "Client", maxRowCount?: number) => HTMLElement} */
export const createLoadTable = (loads, heading, maxRowCount = 8) => createTable(loads.slice(0, maxRowCount), "No traffic", [
  [heading, (load) => createLink(heading.toLowerCase(), load.name)],
  ["Messages", (load) => formatRate(load.message_count), "number"],
  ["Bytes", (load) => `${formatBytes(load.byte_count)}/s`, "number"],
]);

/** @type {(clients: Client[]) => HTMLElement} */
export const createClientTable = (clients) => createTable(clients, "No connection", [
  ["Client", createClientLink],
  ["Connection", (client) => createName(client.subject && client.name ? `${client.name}: ${formatRoute(client)}` : formatRoute(client))],
  ["Slowest subscription", (client) => createName(client.subscriptions?.[0]?.filter ?? "–")],
  ["Lag", (client) => formatDuration(client.lag_ms), "number"],
  ["Publishes", (client) => formatRate(client.publishes_per_second), "number"],
  ["Deliveries", (client) => formatRate(client.deliveries_per_second), "number"],
  ["Memory", (client) => formatBytes(client.memory_bytes), "number"],
  ["Age", (client) => formatDuration(1000 * client.connected_s), "number"],
]);

/** @type {(clients: Client[]) => HTMLElement} */
export function createSubscriptionTable(clients) {
  const rows = clients.flatMap((client) => (client.subscriptions ?? []).map((subscription) => ({ client, ...subscription })));
  return createTable(rows, "No subscription", [
    ["Client", (row) => createClientLink(row.client)],
    ["Connection", (row) => formatRoute(row.client)],
    ["Subscription", (row) => createName(row.filter)],
    ["Group", (row) => createName(row.group ?? "–")],
    ["Lag", (row) => formatDuration(row.lag_ms), "number"],
    ["Pending", formatPending, "number"],
  ]);
}

/** @type {(messages: StoredMessage[]) => HTMLElement} */
export const createMessageTable = (messages) => createTable(messages, "None to show", [
  ["Time", (message) => formatTime(message.timestamp), "number"],
  ["Position", (message) => message.position, "number"],
  ["Size", (message) => formatBytes(message.payload_bytes), "number"],
  ["First KiB", (message) => createName(formatPayload(message))],
]);
