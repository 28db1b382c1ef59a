"""A member of the consumer group of main.go, through MQTT's shared subscriptions.

Usage: worker.py [HOST:PORT]

It needs the package paho-mqtt. Paho acknowledges a message when on_message returns, so an exception or a
crash gives the message to another member. For a secured cluster, set HIVELANE_TLS_CA and HIVELANE_TOKEN.
"""

import json
import math
import os
import sys

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

SHARED_FILTER = "$share/dispatch/city/7/+/location"
PICKUP = (52.52, 13.405)
PICKUP_RADIUS_DEGREES = 0.01

# The drivers in the pickup area, each with the fencing token at its offer. Another token means that another
# member has had the driver meanwhile.
offer_tokens: dict[str, str] = {}


def handle_location(client: mqtt.Client, _userdata: object, message: mqtt.MQTTMessage) -> None:
    """Offer a ride to a driver who has entered the pickup area."""
    try:
        location = json.loads(message.payload)
        distance = math.dist((location["latitude"], location["longitude"]), PICKUP)
    except (ValueError, KeyError, TypeError, OverflowError, RecursionError):
        print(f"skipped {message.topic}: {message.payload!r}", file=sys.stderr)  # This includes gap notices.
        return
    driver, properties = message.topic.removesuffix("/location"), dict(message.properties.UserProperty)
    if math.isnan(distance) or distance > PICKUP_RADIUS_DEGREES:
        offer_tokens.pop(driver, None)
    elif offer_tokens.get(driver) != properties["fencing_token"]:
        offer_tokens[driver] = properties["fencing_token"]
        client.publish(f"{driver}/offer", json.dumps({"id": properties["position"]}), qos=1)


def main() -> None:
    """Handle locations until the process is stopped."""
    host, _, port = (sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7402").rpartition(":")
    client = mqtt.Client(protocol=mqtt.MQTTv5)
    if authority_path := os.environ.get("HIVELANE_TLS_CA"):
        client.tls_set(ca_certs=authority_path)
    if token := os.environ.get("HIVELANE_TOKEN"):
        client.username_pw_set("token", token)
    client.on_connect = lambda *_: client.subscribe(SHARED_FILTER, qos=1)
    client.on_subscribe = lambda *arguments: print("subscribed:", *arguments[3], flush=True)
    client.on_message = handle_location
    properties = Properties(PacketTypes.CONNECT)
    properties.UserProperty = ("positions", "true")
    client.connect(host, int(port), properties=properties)
    client.loop_forever()


if __name__ == "__main__":
    main()
