package mqtt_test

import (
	"reflect"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestNoTimerKeepsAReleasedConnection(t *testing.T) {
	n := newSingleNode(gateway.Config{})
	conn := n.open()
	conn.deliver(t, encodePackets(
		makeConnect("phone", withSession(60), withWill("status", 0)),
		&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 1}}},
		&packets.Publish{Topic: "location", QoS: 1, PacketID: 2},
	))
	reference := weak.Make((*byte)(reflect.ValueOf(conn.handler).UnsafePointer()))
	conn.handler.HandleClose(nil)
	conn.handler = nil
	n.run(100 * time.Millisecond)
	runtime.GC()
	checkEqual(t, "the connection is reachable", reference.Value() != nil, false)
	checkEqual(t, "closing connections", n.engine.MQTT.GetStatistics().ClosingCount, 0)
}
