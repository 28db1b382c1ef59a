// MQTT.js with its default settings, for stock_clients_test.go. It has the usage of paho_client.py.

import process from "node:process";
import readline from "node:readline";

import mqtt from "mqtt";

const [url, version, clientId, qosText, topic, role] = process.argv.slice(2);
const qos = /** @type {0 | 1 | 2} */ (Number(qosText));
const isPersistent = role === "subscribe" || qos === 2;

const client = mqtt.connect(url, {
  clientId,
  protocolVersion: version === "5" ? 5 : 4,
  clean: !isPersistent,
  properties: { sessionExpiryInterval: isPersistent ? 300 : 0 },
});
client.on("error", (error) => process.stderr.write(`${error}\n`));

if (role === "subscribe") {
  client.on("message", (_topic, payload) => process.stdout.write(`${payload}\n`));
  await client.subscribeAsync(topic, { qos });
} else {
  const acknowledgments = [];
  for await (const line of readline.createInterface({ input: process.stdin })) {
    acknowledgments.push(client.publishAsync(topic, line, { qos }));
  }
  await Promise.all(acknowledgments);
  await client.endAsync();
}
