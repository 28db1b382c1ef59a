package topic_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker lets a reader pass a restart without a scan if SelectAll gets a wire.GapRestart.
func TestSelectAllCoversRedeliveriesOfEveryGroup(t *testing.T) {
	const pattern = "job/+"
	for _, groupCount := range []int{0, 1, 2, 33} {
		f := newFixture(t, topic.Config{})
		f.pinFilter(pattern, "service", 1)
		f.publish("job/1", encodeContent("handled"))
		cursor := wire.ShardCursor{Generation: testGeneration, Offset: f.GetEndOffset()}
		for index := 1; index <= groupCount; index++ {
			groupID := fmt.Sprintf("%0*x", wire.GroupIDBytes, index)
			f.publish(string(wire.FormatRedeliveryTopic(groupID, []byte("job/1"))), encodeContent("copy"))
		}
		f.publish("other", encodeContent("x"))
		f.Apply(f.now, []byte{byte(wire.CommandStop)})

		heir := newFixture(t, topic.Config{
			Generation: testGeneration + 1, StoppedGeneration: testGeneration, Recreated: true, Inherits: true,
		})
		inheritance, _ := f.BuildInheritance(0, 1<<20)
		heir.applyAll([][]byte{inheritance.Append(nil)}, wire.StatusAcknowledged)
		query := topic.NewFilterQuery([]byte(pattern))
		isQuiet := heir.ExplainScanGap(query.SelectAll(), cursor) == wire.GapRestart
		checkEqual(t, fmt.Sprintf("isQuiet with redeliveries to %d groups", groupCount), isQuiet, groupCount == 0)
	}
}
