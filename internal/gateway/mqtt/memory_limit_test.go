package mqtt_test

import (
	"fmt"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestSubscribeAtAFullGatewayClosesOnlyALightClient(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	makeFilters := func(first, count int) (filters []packets.SubOptions) {
		for index := range count {
			filters = append(filters, packets.SubOptions{Topic: fmt.Sprintf("%1000d", first+index), QoS: 1})
		}
		return filters
	}
	var clients []*client
	for index := range 100 {
		clients = append(clients, c.connect(0, fmt.Sprint("client-", index)))
	}
	// Each client subscribes until it is refused, which leaves less for the next.
	for _, next := range clients {
		for first, isRefused := 0, false; !isRefused; first += 100 {
			next.send(&packets.Subscribe{PacketID: next.takePacketID(), Subscriptions: makeFilters(first, 100)})
			c.waitUntil("answer or close", func() bool { return len(next.received) > 0 || next.isClosed })
			if next.isClosed {
				checkEqual(t, "packets before the close", len(next.received), 0)
				checkEqual(t, "the heaviest client is closed", next == clients[0], false)
				checkEqual(t, "reason at another gateway", c.connect(1, "light").trySubscribe(nil, makeFilters(0, 100)...).Reasons[99], 1)
				return
			}
			isRefused = expect[*packets.Suback](next).Reasons[99] == packets.SubackQuotaexceeded
		}
	}
	t.Fatal("every client got a failure code, expected a close for those that hold little")
}
