// The views that lead from a symptom to its cause. Each asks many nodes, so it is loaded only on request.

import { callNode } from "./api.js";
import { createDashboardLink, createElement, createFigure, createLink, createName, createPanel, createTable, getElement } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, formatRate, formatTime } from "./format.js";
import { isFailed, sortNodes } from "./nodes.js";
import { createClientLink, createClientTable, createLoadTable, createMessageTable, createSubscriptionTable, formatRoute } from "./tables.js";

/** @import { ClientList, Consumer, ConsumerList, DeadLetter, DeadLetterPage } from "./types.js" */
/** @import { NodeOverview, Overview, SettingList, TopicReport, Usage } from "./types.js" */
/** @typedef {(argument: string) => Promise<HTMLElement[]>} View */

const maxRowCount = 50;
const messageCount = 10;
const maxNameCount = 4;

/** @type {(texts: (string | false)[]) => HTMLElement[]} */
const createWarnings = (texts) => texts.flatMap((text) => (text ? [createElement("div", "panel warning", `Incomplete: ${text}`)] : []));

/** @type {(list: ClientList) => string | false} */
const describeUnanswered = ({ unanswered_gateways: names }) => names !== undefined && `${names.join(", ")} did not answer`;

/** @type {(view: string, orders: string[], selected: string) => HTMLElement} */
const createOrderLinks = (view, orders, selected) => createElement("div", "toolbar", "Sort by", ...orders.map((order) =>
  (order === selected ? createElement("strong", "", order) : createLink(view, order, order))));

/** @type {(list: ClientList) => HTMLElement} */
const createDisconnectionPanel = (list) => createPanel("Closed and refused connections", createTable(list.disconnections ?? [], "None recently", [
  ["Time", (entry) => formatTime(entry.time), "number"],
  ["Client", createClientLink],
  ["Connection", formatRoute],
  ["Cause", (entry) => createName(entry.cause)],
]));

/** @type {View} */
async function loadTopic(topic) {
  const clientToken = /** @type {HTMLInputElement} */ (getElement("client-token")).value.trim();
  /** @type {TopicReport} */
  const report = await callNode("v1/topic", { topic, message_count: messageCount, client_token: clientToken });
  const { stored } = report;
  const subjects = (stored?.subjects ?? []).map((subject) => subject.name).join(", ");
  const refusals = report.refusals ?? [];
  const refusedRate = refusals.reduce((sum, refusal) => sum + refusal.message_count, 0);
  const lastPublish = stored?.last_published_at ? `; last stored at ${formatTime(stored.last_published_at)}` : "";
  return [
    ...createWarnings(report.omissions),
    ...refusals.map((refusal) => createElement("div", "panel critical", `Publishes are refused at ${formatRate(refusal.message_count)}: ${refusal.name}`)),
    createElement("section", "figures",
      createFigure("Publishes", formatRate(report.rate.message_count), `${formatRate(refusedRate)} of them refused${lastPublish}`),
      createFigure("Stored", stored ? formatBytes(stored.byte_count) : "–", stored
        ? formatQuantity(stored.message_count, "message") + (stored.retained ? "; has a retained one" : "")
        : ""),
      createFigure("Subscribers", formatCount(report.subscriber_count), "including filters and groups"),
      createFigure(`Shard ${report.shard}`, report.available ? "Available" : "Unavailable", report.replicas.map((name) =>
        name + (name === report.leader ? " (leader)" : "") + (report.in_sync.includes(name) ? "" : " (not in sync)")).join(", ")),
      report.shard_key
        ? createFigure("Shard key", report.shard_key, "only these levels select the shard")
        : createFigure("Shard key", "None", "the whole name selects the shard")),
    createPanel("Publishers in the last second", createLoadTable(report.publishers, "Client", maxRowCount),
      ...(subjects ? [createElement("div", "note", "The latest messages are from ", createName(subjects))] : [])),
    createPanel("Subscribers by their lag in this topic", createSubscriptionTable(report.subscribers)),
    createPanel("Groups and checkpoints, by their lag in this topic", createTable(report.consumers ?? [], "None", [
      ["Name", (consumer) => createName(consumer.name)],
      ["Type", (consumer) => consumer.type],
      ["Filter", (consumer) => createName(consumer.filter)],
      ["Lag", (consumer) => formatDuration(consumer.lag_ms), "number"],
      ["Pending", (consumer) => formatCount(consumer.pending_count), "number"],
    ])),
    ...(stored?.retained
      ? [createPanel(
        stored.retained.possibly_stale ? "Retained message, possibly stale after a loss" : "Retained message",
        createMessageTable([stored.retained]),
      )]
      : []),
    createPanel("Latest messages", createMessageTable((stored?.messages ?? []).toReversed())),
  ];
}

/** @type {(request: object) => Promise<[ClientList, ClientList]>} */
const fetchOpenAndClosed = (request) => Promise.all([callNode("v1/clients", request), callNode("v1/closed-clients", request)]);

/** @type {View} */
async function loadClient(subject) {
  const [open, closed] = await fetchOpenAndClosed({ subject, sort: "lag", limit: maxRowCount });
  return [
    ...createWarnings([describeUnanswered(open)]),
    createPanel(formatQuantity(open.connection_count, "connection"), createClientTable(open.clients ?? [])),
    createPanel("Subscriptions", createSubscriptionTable(open.clients ?? [])),
    createPanel("Persistent MQTT sessions", createTable(closed.sessions ?? [], "None", [
      ["Client ID", (session) => createName(session.client_id)],
      ["State", (session) => (session.offline ? "offline" : "connected")],
      ["Subscriptions", (session) => createName(session.filters.join("\n"))],
    ])),
    createDisconnectionPanel(closed),
  ];
}

/** @type {View} */
async function loadClients(argument) {
  const sort = argument || "lag";
  const [open, closed] = await fetchOpenAndClosed({ sort, limit: maxRowCount });
  const clients = open.clients ?? [];
  return [
    ...createWarnings([describeUnanswered(open)]),
    createPanel(`${clients.length} of ${formatQuantity(open.connection_count, "connection")}`,
      createOrderLinks("clients", ["lag", "publishes", "deliveries", "memory"], sort), createClientTable(clients)),
    createDisconnectionPanel(closed),
  ];
}

/** @type {(consumer: Consumer) => HTMLElement | string} */
const createDeadLetterLink = ({ id, dead_letter_count: count }) =>
  (count > 0 ? createLink("dead-letters", id, formatCount(count)) : "0");

/** @type {View} */
async function loadDeadLetters(groupID) {
  /** @type {ConsumerList} */
  const { consumers } = await callNode("v1/consumers", { name: groupID });
  const group = consumers?.find((consumer) => consumer.type === "group");
  if (group === undefined) throw new Error("This group does not exist, or its shard does not answer.");
  /** @type {DeadLetter[]} */
  const letters = [];
  /** @type {object | undefined} */
  let cursor;
  do {
    /** @type {DeadLetterPage} */
    const page = await callNode("v1/dead-letters", { name: group.name || group.id, filter: group.filter, cursor });
    letters.push(...page.dead_letters);
    cursor = page.next;
  } while (cursor !== undefined && letters.length < maxRowCount);
  const shown = letters.slice(0, maxRowCount);
  const totalCount = Math.max(group.dead_letter_count, letters.length);
  return [createPanel(`${shown.length} of ${formatQuantity(totalCount, "dead letter")}`,
    createElement("div", "toolbar", "Group", createName(group.name || group.id), "on", createName(group.filter)),
    createTable(shown, "None", [
      ["Given up", (letter) => formatTime(letter.given_up_at), "number"],
      ["Topic", (letter) => createLink("topic", letter.topic)],
      ["Position", (letter) => letter.position, "number"],
      ["Reason", (letter) => letter.reason],
      ["Attempts", (letter) => formatCount(letter.attempts), "number"],
    ]),
    createElement("div", "note", "“hivelane group dead-letters” lists all of them with their payloads. " +
      "“hivelane group redeliver” retries them, and “hivelane group discard” deletes them."))];
}

/** @type {View} */
async function loadGroups(argument) {
  const sort = argument || "lag";
  /** @type {[ConsumerList, ClientList]} */
  const [stored, connected] = await Promise.all([callNode("v1/consumers", {}), callNode("v1/groups", {})]);
  /** @type {<Row extends { lag_ms: number, acknowledged_count: number }>(rows: Row[]) => Row[]} */
  const sortRows = (rows) => rows.toSorted((a, b) => (sort === "lag" ? b.lag_ms - a.lag_ms : b.acknowledged_count - a.acknowledged_count));
  const membersByGroup = Map.groupBy(connected.members ?? [], (member) => JSON.stringify(["group", member.group, member.filter]));
  const consumers = (stored.consumers ?? []).map((consumer) => {
    const members = membersByGroup.get(JSON.stringify([consumer.type, consumer.name, consumer.filter])) ?? [];
    return { ...consumer, members, acknowledged_count: members.reduce((sum, member) => sum + member.acknowledged_count, 0) };
  });
  return [
    ...createWarnings([describeUnanswered(connected), stored.missing_shard_count > 0 && `${stored.missing_shard_count} shards did not answer`]),
    createPanel("Consumer groups and checkpoints", createOrderLinks("groups", ["lag", "acknowledged"], sort), createTable(sortRows(consumers), "None", [
      ["Name", (consumer) => createName(consumer.name || consumer.id)],
      ["Type", (consumer) => consumer.type],
      ["Filter", (consumer) => createName(consumer.filter)],
      ["Members", (consumer) => (consumer.type === "group" ? formatCount(consumer.members.length) : "–"), "number"],
      ["Acknowledged", (consumer) => formatCount(consumer.acknowledged_count), "number"],
      ["Pending", (consumer) => formatCount(consumer.pending_count), "number"],
      ["Lag", (consumer) => formatDuration(consumer.lag_ms), "number"],
      ["Of its window", (consumer) => `${Math.round(100 * consumer.window_ratio)}%`, "number"],
      ["Dead letters", createDeadLetterLink, "number"],
    ])),
    createPanel("Members", createTable(sortRows(connected.members ?? []), "None", [
      ["Group", (member) => createName(member.group)],
      ["Member", (member) => createName(member.member)],
      ["Gateway", (member) => member.gateway],
      ["Acknowledged", (member) => formatCount(member.acknowledged_count), "number"],
      ["Lag", (member) => formatDuration(member.lag_ms), "number"],
    ])),
  ];
}

/** @type {View} */
async function loadStorage(filter) {
  /** @type {Usage} */
  const usage = await callNode("v1/usage", { filter, depth: filter.split("/").length });
  return [
    ...createWarnings([usage.sampled_shard_count < usage.shard_count && `only ${usage.sampled_shard_count} of ${usage.shard_count} shards answered`]),
    createElement("section", "columns",
      createPanel("One replica, by topic prefix", createTable(usage.prefixes.slice(0, maxRowCount), "Nothing is stored", [
        // The nodes' own topics start with "$", and cannot be looked up.
        ["Prefix", ({ name }) => (name.startsWith("$") ? createName(name) : createLink(name.endsWith("/#") ? "storage" : "topic", name))],
        ["Stored", (row) => formatBytes(row.bytes), "number"],
      ])),
      createPanel("By principal", createTable(usage.principals.slice(0, maxRowCount), "Nothing is stored", [
        ["Principal", (row) => createLink("client", row.name)],
        ["Stored", (row) => formatBytes(row.bytes), "number"],
      ]))),
  ];
}

/** @type {(node: NodeOverview) => HTMLElement | string} */
function createSaveCell({ save }) {
  if (save === undefined) return "–";
  const age = `${formatDuration(save.age_ms)} old`;
  return save.failing ? createElement("span", "critical", `failing, ${age}`) : age;
}

/** @type {View} */
async function loadNodes(machine) {
  /** @type {Overview} */
  const overview = await callNode("v1/overview");
  const nodes = sortNodes(overview.nodes).filter((node) => machine === "" || node.machine === machine);
  return [createPanel(formatQuantity(nodes.length, "node"), createTable(nodes.toSorted((a, b) => Number(isFailed(b)) - Number(isFailed(a))), "None", [
    ["Node", (node) => createLink("settings", node.name)],
    ["State", (node) => (isFailed(node) ? createElement("span", "critical", `${node.state}, not answering`) : node.state)],
    ["Roles", (node) => node.roles.join(", ")],
    ["Machine", (node) => node.machine],
    ["Dashboard", (node) => (node.admin_address ? createDashboardLink(node.admin_address) : "–")],
    ["Version", (node) => node.version ?? "–"],
    ["CPU", (node) => `${Math.round(100 * node.cpu_cores)}%`, "number"],
    ["Leaders", (node) => formatCount(node.leader_count), "number"],
    ["Memory", (node) => formatBytes(node.memory_bytes), "number"],
    ["Saved state", createSaveCell, "number"],
    ["Connections", (node) => formatCount(node.connection_count), "number"],
  ]))];
}

/** @type {View} */
async function loadSettings(node) {
  /** @type {SettingList} */
  const list = await callNode("v1/settings", { node });
  /** @type {(names: string[]) => string} */
  const formatNodes = (names) => names.slice(0, maxNameCount).join(", ") + (names.length > maxNameCount ? ` and ${names.length - maxNameCount} more` : "");
  return [
    ...createWarnings([list.missing_node_count > 0 && `${formatQuantity(list.missing_node_count, "node")} did not answer`]),
    createPanel("Values in force", createTable(list.settings, "None", [
      ["Setting", (setting) => setting.name],
      ["Value", (setting) => createName(setting.value)],
      ["Nodes", (setting) => (node === "" && setting.nodes.length === list.node_count ? "all" : formatNodes(setting.nodes))],
    ])),
  ];
}

/** @type {Map<string, { formatTitle: (argument: string) => string, loadContent: View }>} */
export const views = new Map([
  ["topic", { formatTitle: (topic) => `Topic ${topic}`, loadContent: loadTopic }],
  ["client", { formatTitle: (subject) => `Client ${subject}`, loadContent: loadClient }],
  ["clients", { formatTitle: () => "Clients", loadContent: loadClients }],
  ["groups", { formatTitle: () => "Groups", loadContent: loadGroups }],
  ["dead-letters", { formatTitle: () => "Dead letters", loadContent: loadDeadLetters }],
  ["storage", { formatTitle: (filter) => `Storage ${filter}`, loadContent: loadStorage }],
  ["nodes", { formatTitle: (machine) => (machine ? `Nodes of ${machine}` : "Nodes"), loadContent: loadNodes }],
  ["settings", { formatTitle: (node) => (node ? `Settings of ${node}` : "Settings"), loadContent: loadSettings }],
]);
