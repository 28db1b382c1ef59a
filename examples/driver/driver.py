"""A driver's phone: it accepts an offer when it is free, drives the trip, and publishes its location.

It needs the package paho-mqtt. For a secured cluster, set HIVELANE_TLS_CA and HIVELANE_TOKEN. docs/tutorial.md runs it.
"""

import argparse
import itertools
import json
import logging
import math
import os
import random
import time
from dataclasses import dataclass

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

# A trip has two legs: to the rider, and to the destination. Each ends with the next status.
NEXT_STATUS = {"assigned": "picked_up", "picked_up": "completed"}
STEPS_PER_LEG = 25
STATE_LIFETIME_SECONDS = 24 * 3600


@dataclass
class Trip:
    """An accepted offer. Until its state arrives, the trip can still go to another driver."""

    id: str
    status: str = ""
    position: str = ""  # Of the message with that status.
    step_count: int = 0  # In the current leg.


class Driver:
    """Has at most one trip, which a real app would also store on the phone."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.trip: Trip | None = None
        self.angle = 0.0
        self.client = mqtt.Client(client_id=name, protocol=mqtt.MQTTv5)
        self.client.on_connect = lambda _client, _userdata, _flags, reason, _properties: self.handle_connack(reason)
        self.client.on_subscribe = lambda *arguments: logging.info("subscription: %s", *arguments[3])
        self.client.on_message = lambda _client, _userdata, message: self.handle_message(message)

    def handle_connack(self, reason: object) -> None:
        """Subscribe after each connect, since the session may be new. That also repeats the trip's current state."""
        logging.info("connection: %s", reason)
        self.client.subscribe(f"driver/{self.name}/offer", qos=1)
        if self.trip:
            self.client.subscribe(f"trip/{self.trip.id}/state", qos=1)

    def handle_message(self, message: mqtt.MQTTMessage) -> None:
        """Skip an invalid message: after an exception, the session would repeat it without end."""
        try:
            if message.topic == f"driver/{self.name}/offer":
                self.answer_offer(message)
            elif self.trip and message.topic == f"trip/{self.trip.id}/state":
                self.update_trip(self.trip, message)
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
            logging.warning("skipped a message on %s: %r", message.topic, error)

    def answer_offer(self, offer: mqtt.MQTTMessage) -> None:
        """Accept one trip at a time. After a dispatcher's failure, that trip is offered again."""
        trip_id, response_topic = offer.payload.decode(), offer.properties.ResponseTopic
        properties = Properties(PacketTypes.PUBLISH)
        properties.CorrelationData = offer.properties.CorrelationData
        if self.trip is None:
            self.client.subscribe(f"trip/{trip_id}/state", qos=1)
            self.trip = Trip(trip_id)
        answer = "accept" if self.trip.id == trip_id else "decline"
        logging.info("offer of trip %s: %s", trip_id, answer)
        self.client.publish(response_topic, answer, qos=1, properties=properties)

    def update_trip(self, trip: Trip, message: mqtt.MQTTMessage) -> None:
        """Follow the trip's state, which alone says who drives it."""
        state, position = json.loads(message.payload), dict(message.properties.UserProperty)["position"]
        if position == trip.position:
            return
        logging.info("trip %s: %s", trip.id, state["status"])
        if state.get("driver") == self.name and state["status"] in NEXT_STATUS:
            self.trip = Trip(trip.id, state["status"], position)
        else:
            self.client.unsubscribe(message.topic)
            self.trip = None

    def drive_step(self) -> None:
        """Publish the next location, and at the end of a leg the next status."""
        trip = self.trip
        if trip is None or not trip.status or trip.step_count == STEPS_PER_LEG:
            return
        trip.step_count += 1
        self.angle += 0.05
        location = {"x": round(50 + 40 * math.cos(self.angle), 1), "y": round(50 + 40 * math.sin(2 * self.angle), 1)}
        self.client.publish(f"trip/{trip.id}/location", json.dumps(location), qos=1)
        if trip.step_count == STEPS_PER_LEG:
            # The condition keeps this from overwriting a cancellation. Either state then arrives in update_trip.
            properties = Properties(PacketTypes.PUBLISH)
            properties.UserProperty = ("expected_retained", trip.position)
            properties.MessageExpiryInterval = STATE_LIFETIME_SECONDS
            state = json.dumps({"status": NEXT_STATUS[trip.status], "driver": self.name})
            self.client.publish(f"trip/{trip.id}/state", state, qos=1, retain=True, properties=properties)

    def run_connection(self, server: str, step_seconds: float) -> None:
        """Resume the session on server, and drive until the connection ends."""
        properties = Properties(PacketTypes.CONNECT)
        properties.SessionExpiryInterval = 600
        properties.UserProperty = ("positions", "true")
        host, _, port = server.rpartition(":")
        self.client.connect(host, int(port), keepalive=30, clean_start=False, properties=properties)
        next_step_time = 0.0
        while self.client.loop(timeout=step_seconds) == mqtt.MQTT_ERR_SUCCESS:
            if time.monotonic() >= next_step_time:
                next_step_time = time.monotonic() + step_seconds
                self.drive_step()


def main() -> None:
    """Drive until the process is stopped."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="name of the driver, which is also the subject of its token")
    parser.add_argument("--mqtt", required=True, help="HOST:PORT of the gateways' MQTT listeners, separated by commas")
    parser.add_argument("--step-seconds", type=float, default=0.1, help="time between two locations")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    driver = Driver(arguments.name)
    if authority_path := os.environ.get("HIVELANE_TLS_CA"):
        driver.client.tls_set(ca_certs=authority_path)
    if token := os.environ.get("HIVELANE_TOKEN"):
        driver.client.username_pw_set(arguments.name, token)
    # Paho's own loop would reconnect only to the same server.
    for server in itertools.cycle(arguments.mqtt.split(",")):
        try:
            driver.run_connection(server, arguments.step_seconds)
        except OSError as error:
            logging.warning("connection to %s: %s", server, error)
        time.sleep(random.random())  # The phones of a dead gateway must not all return at once.


if __name__ == "__main__":
    main()
