"""Paho Python with its default settings, for stock_clients_test.go.

Usage: paho_client.py URL VERSION CLIENT_ID QOS TOPIC (subscribe | publish)

A subscriber has a persistent session and prints each payload. A publisher publishes each line of its
input, and exits once Paho reports all as published.
"""

import sys
import threading
import urllib.parse

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties


def create_client(url: str, version: str, client_id: str, is_persistent: bool) -> mqtt.Client:
    """Return a client that has sent its CONNECT."""
    address = urllib.parse.urlsplit(url)
    transport = "websockets" if address.scheme == "ws" else "tcp"
    if version == "5":
        client = mqtt.Client(client_id=client_id, protocol=mqtt.MQTTv5, transport=transport)
        properties = Properties(PacketTypes.CONNECT)
        properties.SessionExpiryInterval = 300 if is_persistent else 0
        client.connect(address.hostname, address.port, clean_start=not is_persistent, properties=properties)
    else:
        client = mqtt.Client(client_id=client_id, clean_session=not is_persistent, transport=transport)
        client.connect(address.hostname, address.port)
    return client


def print_messages(client: mqtt.Client, topic: str, qos: int) -> None:
    """Subscribe, and print the payloads until the process is killed."""
    client.on_connect = lambda *_: client.subscribe(topic, qos)
    client.on_message = lambda _client, _userdata, message: print(message.payload.decode(), flush=True)
    client.loop_forever()


def publish_lines(client: mqtt.Client, topic: str, qos: int) -> None:
    """Publish the lines of the standard input, and wait for their acknowledgments."""
    acknowledgments = threading.Semaphore(0)
    client.on_publish = lambda *_: acknowledgments.release()
    client.loop_start()
    results = [client.publish(topic, line.strip(), qos) for line in sys.stdin]
    for _ in results:
        acknowledgments.acquire()
    client.disconnect()
    client.loop_stop()


def main() -> None:
    """Run the role that the arguments name."""
    url, version, client_id, qos, topic, role = sys.argv[1:]
    client = create_client(url, version, client_id, is_persistent=role == "subscribe" or qos == "2")
    if role == "subscribe":
        print_messages(client, topic, int(qos))
    else:
        publish_lines(client, topic, int(qos))


if __name__ == "__main__":
    main()
