package gateway_test

import (
	"bytes"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/wire"
)

// A worker with 30,000 deliveries per second sends 1,500 results during an iteration of 50 ms.
func TestOneTurnTakesTheResultsOfALongIteration(t *testing.T) {
	result := (&wire.GroupResult{ID: 1, Outcome: wire.GroupAcknowledged, FirstSequence: 1, LastSequence: 1}).Append(nil)
	for _, test := range []struct {
		name       string
		frame      []byte
		frameCount int
		isComplete bool
	}{
		{"results", result, 1500, true},
		{"too many results", result, 5000, false},
		{"other requests", (&wire.Unsubscribe{ID: 1}).Append(nil), 1500, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, gateway.Config{})
			var handler stream.Handler
			f.node.AcceptClient = func(conn stream.Conn) stream.Handler {
				handler = native.Accept(f.gateway, conn)
				return handler
			}
			f.connect(newHello(""))
			data, consumedBytes := bytes.Repeat(test.frame, test.frameCount), 0
			f.RunOn(f.node.Process, func() { consumedBytes = handler.HandleData(data) })
			if consumedBytes == 0 || (consumedBytes == len(data)) != test.isComplete {
				t.Errorf("one turn took %d of %d frames, expected all=%t",
					consumedBytes/len(test.frame), test.frameCount, test.isComplete)
			}
		})
	}
}
