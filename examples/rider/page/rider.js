import mqtt from "mqtt";

const GAP_TOPIC = "$hivelane/gap";
const MAX_ROUTE_POINTS = 400;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} position EPOCH:SEQUENCE */
const getSequence = (position) => Number(position.split(":")[1]);

/** @param {string} id @param {number} amount */
function addToCounter(id, amount) {
  getElement(id).textContent = String(Number(getElement(id).textContent) + amount);
}

/** @param {{x: number, y: number}} location @param {boolean} isRecovered */
function drawLocation(location, isRecovered) {
  const point = document.createElementNS("http://www.w3.org/2000/svg", "circle");
  point.setAttribute("r", "0.5");
  point.classList.toggle("recovered", isRecovered);
  for (const element of [point, getElement("driver")]) {
    element.setAttribute("cx", String(location.x));
    element.setAttribute("cy", String(location.y));
  }
  const route = getElement("route");
  route.append(point);
  if (route.childElementCount > MAX_ROUTE_POINTS) route.firstElementChild?.remove();
}

/** @type {{url: string, topic: string}} */
const trip = await (await fetch("trip.json")).json();

// The position of the last message is all that the page needs to resume, on any gateway.
let lastPosition = "";
// Locations that were sent before this time are drawn in another color.
let resumedAt = 0;
let isOffline = false;

const client = mqtt.connect(trip.url, {
  protocolVersion: 5,
  keepalive: 10,
  resubscribe: false,
  properties: { userProperties: { positions: "true" } },
});

/** @param {string} after @returns {Promise<string>} the position at which the subscription starts */
function subscribeAfter(after) {
  return new Promise((resolve, reject) => {
    client.subscribe(trip.topic, { qos: 0, properties: { userProperties: { after } } }, (error, _granted, suback) => {
      if (error) reject(error);
      else resolve(String(suback?.properties?.userProperties?.position));
    });
  });
}

client.on("connect", async () => {
  if (lastPosition) resumedAt = Date.now();
  try {
    const start = await subscribeAfter(lastPosition);
    lastPosition ||= start;
    getElement("status").textContent = "Online";
  } catch (error) {
    getElement("status").textContent = String(error);
  }
});

client.on("close", () => {
  getElement("status").textContent = isOffline ? "Offline" : "Reconnecting";
});

/** @param {string} position @param {number} receivedCount 1 for a message, 0 for a gap notice */
function advancePosition(position, receivedCount) {
  if (lastPosition) addToCounter("missed", Math.max(getSequence(position) - getSequence(lastPosition) - receivedCount, 0));
  lastPosition = position;
}

client.on("message", (topic, payload, packet) => {
  const body = JSON.parse(payload.toString());
  if (topic === GAP_TOPIC) {
    getElement("notice").textContent = `Part of the route is missing: ${body.reason}.`;
    advancePosition(body.position, 0);
    return;
  }
  advancePosition(String(packet.properties?.userProperties?.position), 1);
  const isRecovered = body.unixMillis < resumedAt;
  addToCounter("received", 1);
  addToCounter("recovered", Number(isRecovered));
  drawLocation(body, isRecovered);
});

getElement("toggle").addEventListener("click", () => {
  isOffline = !isOffline;
  getElement("toggle").textContent = isOffline ? "Go online" : "Go offline";
  if (isOffline) client.end(true);
  else client.reconnect();
});
