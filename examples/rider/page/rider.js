import mqtt from "mqtt";

const GAP_TOPIC = "$hivelane/gap";
// The SUBACK has this reason code for a position that the cluster has not issued, such as one of an earlier cluster.
const UNKNOWN_POSITION_CODE = 0x83;
// What the rider reads for the reason codes "Bad User Name or Password" and "Not authorized".
const REFUSAL_TEXTS = new Map([[0x86, "your sign-in has expired or is not valid"], [0x87, "your sign-in does not cover this trip now"]]);
const MAX_ROUTE_POINTS = 400;
// A gateway that hangs is left after 1.5 keepalives, or after the timeout of a connection attempt.
const KEEPALIVE_SECONDS = 4;
const CONNECT_TIMEOUT_MILLIS = 4000;
const MIN_RETRY_MILLIS = 100;
const MAX_RETRY_MILLIS = 5000;

/** @typedef {{urls: string[], topic: string, token: string}} Trip */

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @typedef {{x: number, y: number, isRecovered: boolean}} Point */

const PROGRESS_KEY = "progress";
// The route, the counters and each topic's position survive a reload together. hasUncountedLoss makes the missed counter a lower bound.
/** @type {{points: Point[], positions: Record<string, string>, counters: Record<string, number>, hasUncountedLoss: boolean, notice: string}} */
const progress = { points: [], positions: {}, counters: {}, hasUncountedLoss: false, notice: "", ...JSON.parse(sessionStorage.getItem(PROGRESS_KEY) ?? "{}") };
// Each change is saved, because a phone can discard a hidden tab without an event.
const saveProgress = () => sessionStorage.setItem(PROGRESS_KEY, JSON.stringify(progress));

/** @param {string} id @param {number} amount */
function addToCounter(id, amount) {
  const count = (progress.counters[id] ?? 0) + amount;
  progress.counters[id] = count;
  const lowerBound = count > 0 ? `${count}+` : "?";
  getElement(id).textContent = id === "missed" && progress.hasUncountedLoss ? lowerBound : String(count);
}

/** @param {string} reason */
function showGap(reason) {
  progress.notice = `Part of the route is missing: ${reason}.`;
  getElement("notice").textContent = progress.notice;
}

/** @param {Point} location */
function addLocation(location) {
  if (progress.points.push(location) > MAX_ROUTE_POINTS) progress.points.shift();
  drawLocation(location);
}

/** @param {Point} location */
function drawLocation(location) {
  const point = document.createElementNS("http://www.w3.org/2000/svg", "circle");
  point.setAttribute("r", "0.5");
  point.classList.toggle("recovered", location.isRecovered);
  for (const element of [point, getElement("driver")]) {
    element.setAttribute("cx", String(location.x));
    element.setAttribute("cy", String(location.y));
  }
  const route = getElement("route");
  route.append(point);
  if (route.childElementCount > MAX_ROUTE_POINTS) route.firstElementChild?.remove();
}

/** @param {string} text */
function showStatus(text) {
  getElement("status").textContent = text;
}

// The position of the last message is all that the page needs to resume, on any gateway and after a reload.
let lastPosition = "";
// Locations that were sent before this time are drawn in another color.
let resumedAt = 0;
let isOffline = false;
let failureCount = 0;
/** @type {import("mqtt").MqttClient | undefined} */
let client;
// interruptDelay ends the wait for the next connection attempt.
let interruptDelay = () => {};

/** @param {string} topic @param {string} position EPOCH:SEQUENCE @param {number} receivedCount 1 for a message, else 0 */
function advancePosition(topic, position, receivedCount) {
  const [epoch, sequence] = position.split(":");
  const [lastEpoch, lastSequence] = lastPosition.split(":");
  // Sequences restart in each epoch, and the last one of the earlier epoch is unknown.
  progress.hasUncountedLoss ||= lastPosition !== "" && epoch !== lastEpoch;
  const skippedCount = Number(sequence) - (epoch === lastEpoch ? Number(lastSequence) : 0) - receivedCount;
  if (lastPosition) addToCounter("missed", Math.max(skippedCount, 0));
  lastPosition = position;
  progress.positions[topic] = position;
}

/** @param {string} text @returns {{x: number, y: number, unixMillis: number} | undefined} */
function parseLocation(text) {
  try {
    const location = JSON.parse(text);
    return Number.isFinite(location.x) && Number.isFinite(location.y) ? location : undefined;
  } catch {
    return undefined;
  }
}

/** @param {Trip} trip @param {import("mqtt").IPublishPacket} packet */
function handleMessage(trip, packet) {
  if (packet.topic === GAP_TOPIC) {
    const gap = JSON.parse(packet.payload.toString());
    showGap(gap.reason);
    advancePosition(trip.topic, gap.position, 0);
    return;
  }
  // The position advances past an invalid message too, which would otherwise return with each resume. A retained
  // message is from before the subscription's start, and must not move the position back.
  if (!packet.retain) advancePosition(trip.topic, String(packet.properties?.userProperties?.position), 1);
  const location = parseLocation(packet.payload.toString());
  if (!location) {
    addToCounter("invalid", 1);
    return;
  }
  const isRecovered = location.unixMillis < resumedAt;
  addToCounter("received", 1);
  addToCounter("recovered", Number(isRecovered));
  addLocation({ x: location.x, y: location.y, isRecovered });
}

/** @param {Trip} trip @param {string} url @returns {Promise<string>} the cause of the connection's end, or "" */
function runConnection(trip, url) {
  const current = mqtt.connect(url, {
    protocolVersion: 5,
    keepalive: KEEPALIVE_SECONDS,
    connectTimeout: CONNECT_TIMEOUT_MILLIS,
    // MQTT.js would retry with the same URL and token, and not at all after a refusal.
    reconnectPeriod: 0,
    ...(trip.token && { username: "rider", password: trip.token }),
    properties: { userProperties: { positions: "true" } },
  });
  client = current;
  return new Promise((resolve) => {
    /** @param {string} cause */
    const closeConnection = (cause) => {
      resolve(cause);
      current.removeAllListeners("message");
      current.end(true);
    };
    current.on("error", (error) => closeConnection(REFUSAL_TEXTS.get("code" in error ? error.code : 0) ?? ""));
    current.on("close", () => closeConnection(""));
    current.on("end", () => closeConnection(""));
    current.on("message", (_topic, _payload, packet) => {
      handleMessage(trip, packet);
      saveProgress();
    });
    current.on("connect", () => {
      lastPosition = progress.positions[trip.topic] ?? "";
      if (lastPosition) resumedAt = Date.now();
      // Only a new visitor needs the retained location.
      const options = { qos: /** @type {0} */ (0), rh: lastPosition ? 2 : 0, properties: { userProperties: { after: lastPosition } } };
      current.subscribe(trip.topic, options, (error, _granted, suback) => {
        if (error) {
          if (suback?.granted[0] === UNKNOWN_POSITION_CODE) {
            showGap("the saved position is unknown");
            progress.hasUncountedLoss = true;
            addToCounter("missed", 0);
            delete progress.positions[trip.topic];
            saveProgress();
          }
          closeConnection(REFUSAL_TEXTS.get(Number(suback?.granted[0])) ?? "");
          return;
        }
        if (!lastPosition) advancePosition(trip.topic, String(suback?.properties?.userProperties?.position), 0);
        saveProgress();
        failureCount = 0;
        showStatus("Online");
      });
    });
  });
}

/** @returns {Promise<Trip | undefined>} */
async function fetchTrip() {
  try {
    const response = await fetch("trip.json", { cache: "no-store", signal: AbortSignal.timeout(CONNECT_TIMEOUT_MILLIS) });
    return await response.json();
  } catch {
    return undefined;
  }
}

/** The delay is random, so that the riders of a dead gateway do not return together. */
function waitForRetry() {
  const limitMillis = Math.min(MIN_RETRY_MILLIS * 2 ** failureCount++, MAX_RETRY_MILLIS);
  return new Promise((resolve) => {
    interruptDelay = () => resolve(undefined);
    if (!isOffline) setTimeout(resolve, limitMillis * Math.random());
  });
}

getElement("toggle").addEventListener("click", () => {
  isOffline = !isOffline;
  getElement("toggle").textContent = isOffline ? "Go online" : "Go offline";
  if (isOffline) client?.end(true);
  interruptDelay();
});

progress.points.forEach(drawLocation);
for (const id of Object.keys(progress.counters)) addToCounter(id, 0);
getElement("notice").textContent = progress.notice;

/** @type {Trip | undefined} */
let trip;
// Each attempt uses the next gateway, and asks for a current token.
for (let attemptCount = 0; ; attemptCount++) {
  trip = (await fetchTrip()) ?? trip;
  const cause = trip && !isOffline ? await runConnection(trip, trip.urls[attemptCount % trip.urls.length]) : "";
  showStatus(isOffline ? "Offline" : `Reconnecting${cause && ` (${cause})`}`);
  await waitForRetry();
}
