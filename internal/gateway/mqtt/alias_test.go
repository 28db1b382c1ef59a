package mqtt_test

import (
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestRefusedPublishMisroutesNoTopicAlias(t *testing.T) {
	for name, refused := range map[string]packets.Publish{
		"invalid string":   {Topic: "trip/new", Properties: makeUser("a", "\x00")},
		"oversized packet": {Topic: "trip/new", Payload: make([]byte, 3<<20), Properties: makeUser()},
		"long topic":       {Topic: strings.Repeat("a", 2000), Properties: makeUser()},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{OffersTopicAliases: true})
			rider, phone := c.connect(1, "rider"), c.connect(0, "phone", withSession(60))
			rider.subscribe("trip/+")
			alias := &packets.Properties{TopicAlias: new(uint16(1))}
			phone.tryPublish(packets.Publish{Topic: "trip/old", Payload: []byte("started"), Properties: alias})
			refused.Properties.TopicAlias = alias.TopicAlias
			checkEqual(t, "reason", phone.tryPublish(refused).ReasonCode, packets.PubackImplementationSpecificError)

			// Neither publish is answered, so the client repeats both in their order.
			phone.send(&packets.Publish{QoS: 1, PacketID: 8, Payload: []byte("cancelled"), Properties: alias})
			phone.send(&packets.Publish{QoS: 1, PacketID: 9, Topic: "trip/new", Payload: []byte("refunded")})
			expect[*packets.Disconnect](phone)
			rider.expectPayloads("started")
		})
	}
}

func TestTopicAliasZeroGetsADisconnectWithoutAPuback(t *testing.T) {
	phone := newCluster(t, 1, gateway.Config{OffersTopicAliases: true}).connect(0, "phone")
	phone.send(&packets.Publish{Topic: "trip", QoS: 1, PacketID: 1})
	phone.send(&packets.Publish{
		Topic: "trip", QoS: 1, PacketID: 2, Properties: &packets.Properties{TopicAlias: new(uint16)},
	})
	checkEqual(t, "packet identifier of the only PUBACK", expect[*packets.Puback](phone).PacketID, 1)
	phone.expectDisconnect(packets.DisconnectTopicAliasInvalid)
}
