package topic_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFingerprintsAreCompared(t *testing.T) {
	f := newFixture(t, topic.Config{})
	expectResult := func(name string, fingerprint uint64, expectedStatus wire.Status, expectedSequence uint64) {
		t.Helper()
		header := wire.PublishHeader{Counter: fingerprint, LowestCounter: fingerprint, Flags: wire.PublishFingerprint}
		status, position := f.send(name, header, nil)
		checkEqual(t, "status", status, expectedStatus)
		checkEqual(t, "sequence", position.Sequence, expectedSequence)
	}
	expectResult("before", wire.UnknownFingerprint, wire.StatusAcknowledged, 1)

	expectResult("before", 5, wire.StatusAcknowledged, 1)
	expectResult("after", 5, wire.StatusAcknowledged, 1)
	expectResult("after", 4, wire.StatusConflict, 0)
	expectResult("after", 6, wire.StatusConflict, 0)
	expectResult("after", 5, wire.StatusAcknowledged, 1)
}
