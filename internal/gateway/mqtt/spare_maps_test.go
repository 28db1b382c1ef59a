package mqtt

import "testing"

func TestOnlySmallInFlightMapsBecomeSpares(t *testing.T) {
	for _, test := range []struct{ deliveryCount, expectedSpareCount int }{{1, 1}, {maxSmallMapEntryCount, 1},
		{maxSmallMapEntryCount + 1, 0}} {
		server := &Server{}
		w := &window{client: &client{server: server}}
		var packetIDs []uint16
		for range test.deliveryCount {
			packetID, _ := w.addInFlight(&delivery{origin: origin{subscription: &subscription{}}}, 1, &server.spareMaps)
			packetIDs = append(packetIDs, packetID)
		}
		for _, packetID := range packetIDs {
			if len(server.spareMaps) > 0 {
				t.Fatalf("%d deliveries: the map is a spare while packet %d is in flight", test.deliveryCount, packetID)
			}
			delete(w.inFlight, packetID)
			w.releaseInFlightMap()
		}
		count := len(server.spareMaps)
		if count != test.expectedSpareCount || (w.inFlight == nil) != (count == 1) {
			t.Errorf("%d deliveries: %d spares and inFlight = %v, expected %d spares",
				test.deliveryCount, count, w.inFlight, test.expectedSpareCount)
		}
	}
}
