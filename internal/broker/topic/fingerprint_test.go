package topic_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFingerprintsAreComparedFromTheirVersionOn(t *testing.T) {
	f := newFixtureOfVersion(t, topic.Config{}, wire.VersionFingerprint-1)
	expectResult := func(name string, fingerprint uint64, expectedStatus wire.Status, expectedSequence uint64) {
		t.Helper()
		header := wire.PublishHeader{Counter: fingerprint, LowestCounter: fingerprint, Flags: wire.PublishFingerprint}
		status, position := f.send(name, header, nil)
		checkEqual(t, "status", status, expectedStatus)
		checkEqual(t, "sequence", position.Sequence, expectedSequence)
	}
	expectResult("ignored", 5, wire.StatusAcknowledged, 1)
	expectResult("ignored", 6, wire.StatusAcknowledged, 2)
	expectResult("before", wire.UnknownFingerprint, wire.StatusAcknowledged, 1)

	f.Apply(0, wire.AppendVersionCommand(nil, wire.VersionFingerprint))
	expectResult("before", 5, wire.StatusAcknowledged, 1)
	expectResult("after", 5, wire.StatusAcknowledged, 1)
	expectResult("after", 4, wire.StatusConflict, 0)
	expectResult("after", 6, wire.StatusConflict, 0)
	expectResult("after", 5, wire.StatusAcknowledged, 1)
}
