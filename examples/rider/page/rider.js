// Shows every change of a trip's state once, and only the newest location of its driver.
import mqtt from "mqtt";

const TRIP_ID = new URLSearchParams(location.search).get("trip") ?? "42";
const STATE_TOPIC = `trip/${TRIP_ID}/state`;
const LOCATION_TOPIC = `trip/${TRIP_ID}/location`;
const STATUS_TEXTS = new Map([
  ["assigned", "Your driver is on the way"],
  ["picked_up", "You are on your way"],
  ["completed", "You have arrived"],
  ["cancelled", "The trip was cancelled"],
  ["no_driver", "No driver is available"],
]);
// A SUBACK has this reason code for a position that the cluster has not issued, such as one of an earlier cluster.
const UNKNOWN_POSITION_CODE = 0x83;
const REFUSAL_TEXTS = new Map([
  [0x86, "your sign-in has expired or is not valid"],
  [0x87, "your sign-in does not cover this trip"],
]);
// The page leaves a gateway that hangs after 1.5 keepalives, or after the timeout of a connection attempt.
const KEEPALIVE_SECONDS = 4;
const CONNECT_TIMEOUT_MILLIS = 4000;

/**
 * The position of the last event is all that the page needs to resume, on any gateway and after a reload.
 * @type {{position: string, text: string}[]}
 */
const events = JSON.parse(sessionStorage.getItem(STATE_TOPIC) ?? "[]");
// Until the first event, the page keeps the position at which its first subscription began.
const START_KEY = `${STATE_TOPIC} start`;
let hasTopicMoved = false;
// After a gap, the page subscribes without a position, which starts with the retained state.
let needsCurrentState = false;
let failureCount = 0;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {{text: string}} event */
function showEvent({ text }) {
  getElement("state").textContent = text;
  getElement("events").appendChild(document.createElement("li")).textContent = text;
}

/** @param {import("mqtt").IPublishPacket} packet */
function handleState(packet) {
  needsCurrentState = false;
  const position = String(packet.properties?.userProperties?.position);
  if (position === events.at(-1)?.position) return;
  const { status, driver } = JSON.parse(packet.payload.toString());
  if (!STATUS_TEXTS.has(status)) throw new Error(`unknown status ${status}`);
  const event = { position, text: STATUS_TEXTS.get(status) + (driver ? ` (driver: ${driver})` : "") };
  events.push(event);
  showEvent(event);
  // Each change is saved, because a phone can discard a hidden tab without an event.
  sessionStorage.setItem(STATE_TOPIC, JSON.stringify(events));
}

/** @param {string} position replaces the last one after a restart of the cluster, which loses nothing. */
function handleRestart(position) {
  const event = events.at(-1);
  if (event) event.position = position;
  sessionStorage.setItem(event ? STATE_TOPIC : START_KEY, event ? JSON.stringify(events) : position);
}

/** @param {import("mqtt").IPublishPacket} packet */
function handleLocation(packet) {
  const { x, y } = JSON.parse(packet.payload.toString());
  if (!Number.isFinite(x) || !Number.isFinite(y)) throw new Error(`invalid coordinates x=${x}, y=${y}`);
  getElement("driver").setAttribute("cx", x);
  getElement("driver").setAttribute("cy", y);
}

/** @param {string} url @param {string} token @returns {Promise<number | undefined>} the reason code of a refusal */
function runConnection(url, token) {
  const start = hasTopicMoved ? sessionStorage.getItem(START_KEY) : "";
  const after = needsCurrentState ? "" : (events.at(-1)?.position ?? start ?? "");
  const client = mqtt.connect(url, {
    protocolVersion: 5,
    keepalive: KEEPALIVE_SECONDS,
    connectTimeout: CONNECT_TIMEOUT_MILLIS,
    // MQTT.js would retry with the same URL and token, and not at all after a refusal.
    reconnectPeriod: 0,
    ...(token && { username: "rider", password: token }),
    properties: { userProperties: { positions: "true" } },
  });
  return new Promise((resolve) => {
    /** @param {number} [reasonCode] */
    const closeConnection = (reasonCode) => {
      resolve(reasonCode);
      client.removeAllListeners("message").end(true);
    };
    const handleGap = () => {
      getElement("notice").textContent = "Some updates may be missing.";
      // A subscription without a position has had the retained state, and would only get the same notice again.
      if (!after) return;
      needsCurrentState = true;
      closeConnection();
    };
    client.on("error", (error) => closeConnection("code" in error ? error.code : undefined));
    client.on("close", () => closeConnection());
    // Only a subscription without a position gets the retained state. If the topic has moved since an earlier one, the
    // page resumes from there instead. The callback of subscribe can follow the first message, so it would be too late.
    client.on("packetreceive", (packet) => {
      if (packet.cmd !== "suback" || after || needsCurrentState || Number(packet.granted[0]) >= 0x80) return;
      const position = String([packet.properties?.userProperties?.position].flat()[0]);
      hasTopicMoved = (sessionStorage.getItem(START_KEY) ?? position) !== position;
      if (hasTopicMoved) return closeConnection();
      sessionStorage.setItem(START_KEY, position);
    });
    client.on("message", (topic, _payload, packet) => {
      try {
        if (topic === STATE_TOPIC) handleState(packet);
        if (topic === LOCATION_TOPIC) handleLocation(packet);
        if (topic !== "$hivelane/gap") return;
        const notice = JSON.parse(packet.payload.toString());
        if (notice.reason !== "restart") handleGap();
        else if (notice.topic === STATE_TOPIC) handleRestart(notice.position);
      } catch (error) {
        console.warn(`skipped a message on ${topic}`, error);
      }
    });
    client.on("connect", () => {
      // Each user property has one value for each topic.
      const topics = [STATE_TOPIC, LOCATION_TOPIC];
      const userProperties = { after: [after, "earliest"], delivery: ["all", "latest"] };
      client.subscribe(topics, { qos: 1, properties: { userProperties } }, (error, _, suback) => {
        if (suback?.granted[0] === UNKNOWN_POSITION_CODE) handleGap();
        if (error) return closeConnection(suback?.granted.map(Number).find((code) => code >= 0x80));
        failureCount = 0;
        getElement("connection").textContent = "Online";
      });
    });
  });
}

events.forEach(showEvent);
/** @type {{urls: string[], token: string} | undefined} */
let access;
// Each attempt uses the next gateway, and asks for a current token.
for (let attemptCount = 0; ; attemptCount++) {
  access = await fetch("access.json", { cache: "no-store", signal: AbortSignal.timeout(CONNECT_TIMEOUT_MILLIS) })
    .then((response) => response.json())
    .catch(() => access);
  const reasonCode = access && (await runConnection(access.urls[attemptCount % access.urls.length], access.token));
  const refusal = REFUSAL_TEXTS.get(reasonCode ?? 0);
  getElement("connection").textContent = refusal ? `Reconnecting (${refusal})` : "Reconnecting";
  // The delay is random, so that the riders of a dead gateway do not all return at once.
  await new Promise((resolve) => setTimeout(resolve, Math.random() * Math.min(100 * 2 ** failureCount++, 5000)));
}
