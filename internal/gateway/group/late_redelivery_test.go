package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// A worker gets two redeliveries and then a new message of their topic, and its gateway dies. All three are removed
// before it reports some of them.
func TestLateAcknowledgmentsOfRemovedRedeliveriesDecideTheNotice(t *testing.T) {
	const retention = 20 * time.Second
	for removal, test := range map[string]struct {
		delay  time.Duration
		notice string
	}{
		"purged":    {0, "purged[0]"},
		"expired":   {retention + 2*time.Second, "expired[0]"},
		"forgotten": {3 * retention, "expired[0]"},
	} {
		// A report without the first redelivery can stem from a call for the second one's original.
		for _, reportedIndexes := range [][]int{{0, 1, 2}, {1, 2}, {0, 2}, {0, 1}, {2}} {
			t.Run(fmt.Sprint(removal, reportedIndexes), func(t *testing.T) {
				h, topic := newHarness(t, retention, 0), findTopic(0)
				failing := h.startFailingWorker()
				h.causeDeadLetter()
				h.causeDeadLetter()
				h.runFor(2 * time.Second)
				failing.closeMember(group.Left)
				killed := h.addGateway()
				w := killed.joinTopicWorker(1)
				w.grantCredit(3, 1)
				count, err := h.redeliverDeadLetters()
				h.checkEqual("count and error", []any{count, err}, "[2 <nil>]")
				h.publishTo(topic, "new")
				batch := w.expectBatch("poison#1 poison#1 new#1")
				killed.process.Kill()
				if h.runFor(test.delay); test.delay == 0 {
					h.purge(0, topic)
				}
				var reported []receivedMessage
				for _, index := range reportedIndexes {
					reported = append(reported, batch[index])
				}
				call := wire.GroupCall{Key: wire.ComputeTopicKey([]byte(topic))}
				w = h.joinTopicWorker(1, call)
				w.reportLateBatch(reported)
				h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
				h.runFor(time.Second)
				if len(reported) < len(batch) {
					w.expectBatch(test.notice)
					return
				}
				h.publishTo(topic, "next")
				w.expectBatch("next#1")
			})
		}
	}
}
