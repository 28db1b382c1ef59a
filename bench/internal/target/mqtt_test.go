package target

import (
	"maps"
	"slices"
	"testing"
)

func TestMQTTPhonesOfAFailedGatewaySpreadOverAllOthers(t *testing.T) {
	dialed := map[int]bool{}
	for range 1000 {
		m := &mqttConnection{options: ConnectOptions{Addresses: make([]string, 4)}, addressIndex: 2}
		m.closeStream(0, 0)
		dialed[m.addressIndex] = true
	}
	if indexes, expected := slices.Sorted(maps.Keys(dialed)), []int{0, 1, 3}; !slices.Equal(indexes, expected) {
		t.Errorf("phones of address 2 dialed addresses %v, expected %v", indexes, expected)
	}
}
