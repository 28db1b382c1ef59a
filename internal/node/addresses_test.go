package node

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestResolveAddresses(t *testing.T) {
	const gateway = wire.RoleIngress | wire.RoleEgress
	tests := []struct {
		name   string
		config Config
		// expected lists the peer, advertised, client, admin, MQTT and WebSocket addresses.
		expected string
	}{
		{"host only", Config{Roles: gateway, PeerListen: "node"}, "node:7404,node:7404,node:7400,node:7401,node:7402,node:7403"},
		{"broker", Config{Roles: wire.RoleBroker, PeerListen: "node:9004"}, "node:9004,node:9004,,node:9001,,"},
		{"IPv6", Config{Roles: wire.RoleBroker, PeerListen: "::1"}, "[::1]:7404,[::1]:7404,,[::1]:7401,,"},
		{"free ports", Config{Roles: gateway, PeerListen: "node:0"}, "node:0,node:0,node:0,node:0,node:0,node:0"},
		{
			"overrides", Config{Roles: gateway, PeerListen: ":9004", Advertise: "node", AdminListen: "localhost", MQTTListen: ":1883", WebSocketListen: "off"},
			":9004,node:9004,:9000,localhost:9001,:1883,",
		},
	}
	for _, test := range tests {
		c := test.config
		err := c.resolveAddresses()
		actual := strings.Join([]string{c.PeerListen, c.Advertise, c.ClientListen, c.AdminListen, c.MQTTListen, c.WebSocketListen}, ",")
		if err != nil || actual != test.expected {
			t.Errorf("%s: addresses = %s, %v; expected %s", test.name, actual, err, test.expected)
		}
	}
}

func TestAdvertisedAdminAddress(t *testing.T) {
	for listenAddress, expected := range map[string]string{"admin:7401": "admin:7401", "0.0.0.0:7401": "node:7401", ":0": "node:50000"} {
		if actual := getAdvertisedAddress(fillBoundAddress(listenAddress, "[::]:50000"), "node:7404"); actual != expected {
			t.Errorf("the advertised form of %s = %s, expected %s", listenAddress, actual, expected)
		}
	}
}
