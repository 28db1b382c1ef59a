"""Paho Python with a queue at its first CONNACK, for overtaking_test.go.

Usage: paho_counters.py HOST:PORT TOPIC COUNTER...

It publishes the last counter in on_connect, and the others before it connects. It exits once Paho reports all as
published.
"""

import sys
import threading

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties


def publish_counter(client: mqtt.Client, topic: str, counter: str) -> None:
    """Publish a message whose payload is its counter."""
    properties = Properties(PacketTypes.PUBLISH)
    properties.UserProperty = [("producer_id", topic), ("counter", counter)]
    client.publish(topic, counter, qos=1, properties=properties)


def main() -> None:
    """Publish the counters of the arguments."""
    address, topic, *counters = sys.argv[1:]
    host, port = address.rsplit(":", 1)
    client = mqtt.Client(client_id=topic, protocol=mqtt.MQTTv5)
    acknowledgments = threading.Semaphore(0)
    unsent = [counters[-1]]

    def publish_unsent(*_: object) -> None:
        if unsent:
            publish_counter(client, topic, unsent.pop())

    client.on_publish = lambda *_: acknowledgments.release()
    client.on_connect = publish_unsent
    for counter in counters[:-1]:
        publish_counter(client, topic, counter)
    properties = Properties(PacketTypes.CONNECT)
    properties.SessionExpiryInterval = 300
    client.connect(host, int(port), properties=properties)
    client.loop_start()
    for _ in counters:
        acknowledgments.acquire()
    client.disconnect()
    client.loop_stop()


if __name__ == "__main__":
    main()
