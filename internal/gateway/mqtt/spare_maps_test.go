package mqtt

import "testing"

func TestOnlySmallInFlightMapsBecomeSpares(t *testing.T) {
	for _, test := range []struct{ deliveryCount, expectedSpareCount int }{{1, 1}, {maxSmallMapEntryCount, 1}, {maxSmallMapEntryCount + 1, 0}} {
		c := &connection{server: &Server{}}
		var packetIDs []uint16
		for range test.deliveryCount {
			packetID, _ := c.outbox.addInFlight(&delivery{origin: origin{subscription: &subscription{}}}, 1, &c.server.spareMaps)
			packetIDs = append(packetIDs, packetID)
		}
		for _, packetID := range packetIDs {
			if len(c.server.spareMaps) > 0 {
				t.Fatalf("%d deliveries: the map is a spare while packet %d is in flight", test.deliveryCount, packetID)
			}
			delete(c.outbox.inFlight, packetID)
			c.releaseInFlightMap()
		}
		if count := len(c.server.spareMaps); count != test.expectedSpareCount || (c.outbox.inFlight == nil) != (count == 1) {
			t.Errorf("%d deliveries: %d spares and inFlight = %v, expected %d spares", test.deliveryCount, count, c.outbox.inFlight, test.expectedSpareCount)
		}
	}
}
