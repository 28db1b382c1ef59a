package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

func TestConsumerGroups(t *testing.T) {
	const groupKeys = "connection_count = 2\nmembers_per_partition = 2\nfilter_pattern = 'c/#'\n[[fault]]"
	text := strings.Replace(testWorkload, "[[fault]]", groupKeys, 1)
	plan, err := workload.NewPlan(workload.Parameters{Text: text, Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	const second, clockError = time.Second, 10 * time.Millisecond
	reordered := GroupResult{DeliveredCount: 3, GapCount: 1, ReorderedCount: 1, MaxPause: second}
	for _, test := range []struct {
		// members are separated by "|". The publishes at 0, 1 and 2 s are acknowledged.
		name, members string
		expected      GroupResult
	}{
		{"handover and back", "0=1 2=3 | 1=2", GroupResult{DeliveredCount: 3}},
		{"repeats after a crash", "0=1 1=2 | 0=1@2 1=2@2 2=3", GroupResult{DeliveredCount: 3, DuplicateCount: 2}},
		{"slow handover", "0=1 | 1=2@4 2=3@4", GroupResult{DeliveredCount: 3, MaxPause: 3 * second}},
		{"handover skips", "0=1 | 2=3", GroupResult{DeliveredCount: 2, LostCount: 1, GapCount: 1, MaxPause: 4 * second}},
		{"first message missing", "1=2 2=3", GroupResult{DeliveredCount: 2, LostCount: 1, MaxPause: 4 * second}},
		{"no member has the topic", "", GroupResult{LostCount: 3, MaxPause: 6 * second}},
		{"successor overtakes", "0=1 1=2@3 | 2=3", reordered},
		{"clock error", "0=1 1=2@2.005 | 2=3", GroupResult{DeliveredCount: 3, MaxPause: 1005 * time.Millisecond}},
		{"one member reorders", "0=1 2=3 1=2@2", reordered},
		{"repeat has another number", "0=1 1=2 2=3 | 2=4", GroupResult{DeliveredCount: 3, MismatchCount: 1}},
	} {
		batch := Batch{Publishers: []*PublisherLog{buildPublisherLog("1 2 3")}}
		for events := range strings.SplitSeq(test.members, "|") {
			batch.Subscriptions = append(batch.Subscriptions, buildSubscriptionLog(events, target.Position{}))
		}
		guarantees, partition := target.Guarantees{Numbering: target.Consecutive}, Partition{Count: 1, ClockError: clockError}
		if actual := CheckPartition(plan, guarantees, partition, []Batch{batch}).Groups[0]; actual != test.expected {
			t.Errorf("%s: result = %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}
