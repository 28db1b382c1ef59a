package mqtt

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

func TestReceiptTableMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table receiptTable
	var expected []*receipt
	for step := range 50_000 {
		// The identifiers repeat and share their low bits, and the table grows and empties in turn.
		packetID, isGrowing := uint16(random.IntN(40)+random.IntN(4)<<12), step/500%2 == 0
		index := slices.IndexFunc(expected, func(next *receipt) bool { return next.packetID == packetID })
		if found := table.find(packetID); (index < 0 && found != nil) || (index >= 0 && found != expected[index]) {
			t.Fatalf("step %d: find(%d) = %+v, expected the receipt at index %d", step, packetID, found, index)
		}
		switch choice := random.IntN(100); {
		case choice == 0:
			table.removeAll((*receipt).isRefused)
			expected = slices.DeleteFunc(expected, (*receipt).isRefused)
		case (choice < 20) != isGrowing:
			added := &receipt{packetID: packetID}
			if choice%10 == 1 {
				added.refusal = packet.ReasonNotAuthorized
			}
			table.add(added)
			expected = append(expected, added)
		case len(expected) > 0:
			index = random.IntN(len(expected))
			table.remove(expected[index])
			expected = slices.Delete(expected, index, index+1)
		}
		if !slices.Equal(table.list, expected) || (!table.mayExpire && slices.ContainsFunc(expected, (*receipt).canExpire)) {
			t.Fatalf("step %d: the table has %d receipts and mayExpire=%t, expected %d",
				step, len(table.list), table.mayExpire, len(expected))
		}
	}
}
