package broker

import (
	"testing"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetentionRuleExpiresMessagesDuringAnOutage(t *testing.T) {
	isServedLate := func(killedCount int) bool {
		f := newFixture(t, 1, Config{})
		f.table.RetentionPolicy = wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "old", Retention: wire.MinRuleRetention}}}
		f.publishTable()
		f.publish("old", 10)
		for _, n := range f.brokers[1 : 1+killedCount] {
			n.Kill()
		}
		f.run(4 * wire.MinRuleRetention)
		return f.isMessageServed(1, "old")
	}
	if isServedLate(1) {
		t.Fatal("a shard with a leader serves the expired message")
	}
	knownbug.Expect(t, "ADM-11", isServedLate(2), "the survivor serves the message after four times its retention")
}
