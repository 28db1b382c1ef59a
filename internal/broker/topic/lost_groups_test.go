package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestAbsenceOfAGroupIsCertainOnceALostOneWouldHaveExpired(t *testing.T) {
	read := wire.RecordCommand{Operation: wire.RecordGetOrLoss, Key: []byte(wire.GroupLeasePrefix + "g")}
	newFixture(t, topic.Config{}).operate(read, wire.StatusAcknowledged)
	f := newFixture(t, topic.Config{Recreated: true})
	f.advance(wire.GroupRecordLifetime - time.Second)
	f.operate(read, wire.StatusUnknown)
	f.advance(time.Second)
	f.operate(read, wire.StatusAcknowledged)
}
