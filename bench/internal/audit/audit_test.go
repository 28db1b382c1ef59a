package audit

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// Publish c of the test workload is scheduled at c seconds, for c from 0 to 5.
const testWorkload = `warmup_s = 0
duration_s = 6
retention_s = 10
[[topic_class]]
name = 'c'
arrival = 'synchronized'
[[subscriber_group]]
name = 'g'
topic_class = 'c'
[[fault]]
at_s = 4
action = 'kill'
target = 'broker'`

func parseNumber(text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		panic(err)
	}
	return number
}

// parsePosition parses "SEQUENCE" in epoch 1, "EPOCH.SEQUENCE", or "-" for no position.
func parsePosition(text string) target.Position {
	if text == "-" {
		return target.Position{}
	}
	epoch, sequence, hasEpoch := strings.Cut(text, ".")
	if !hasEpoch {
		epoch, sequence = "1", text
	}
	return target.Position{Epoch: uint64(parseNumber(epoch)), Sequence: uint64(parseNumber(sequence))}
}

// buildPublisherLog parses one word per publish: its position, "late:POSITION", "refused" or "unknown".
func buildPublisherLog(outcomes string) *PublisherLog {
	log := &PublisherLog{}
	for counter, word := range strings.Fields(outcomes) {
		if position, isLate := strings.CutPrefix(word, "late:"); word == "refused" {
			log.AppendRefusal(uint32(counter))
		} else if word != "unknown" {
			log.AppendAcknowledgment(uint32(counter), parsePosition(position), isLate)
		}
	}
	return log
}

// buildSubscriptionLog parses events of the form "WHAT@SECONDS". WHAT is "COUNTER=POSITION" for a delivery,
// "start=POSITION", "notice=AFTER/NEXT", "offline", "online" or "leave". By default the subscription starts
// before the first publish, and a delivery happens at its scheduled time.
func buildSubscriptionLog(events string, start target.Position) *SubscriptionLog {
	log := &SubscriptionLog{Start: start, ConfirmTime: -time.Second, EndTime: 6 * time.Second}
	for word := range strings.FieldsSeq(events) {
		what, seconds, hasTime := strings.Cut(word, "@")
		name, value, _ := strings.Cut(what, "=")
		if !hasTime {
			seconds = name
		}
		switch now := workload.ConvertSeconds(parseNumber(seconds)); name {
		case "start":
			log.Start, log.ConfirmTime = parsePosition(value), now
		case "notice":
			after, next, _ := strings.Cut(value, "/")
			log.AppendNotice(now, parsePosition(after), parsePosition(next))
		case "offline":
			log.AppendOffline(now)
		case "online":
			log.AppendOnline(now)
		case "leave":
			log.EndTime, log.EndedEarly = now, true
		default:
			log.AppendMessage(now, parsePosition(value), 0, uint32(parseNumber(name)))
		}
	}
	return log
}

func checkLogs(t *testing.T, text string, numbering target.Numbering, batch Batch) *Result {
	t.Helper()
	plan, err := workload.NewPlan(workload.Parameters{Text: text, Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	total := NewResult(plan)
	total.Merge(CheckPartition(plan, target.Guarantees{Numbering: numbering}, Partition{Count: 1}, []Batch{batch}))
	return total
}

func TestSubscriptions(t *testing.T) {
	const complete, unnumbered, second = "1 2 3 4 5 6", "- - - - - -", time.Second
	for _, test := range []struct {
		name, outcomes string
		// subscriptions are separated by "|".
		subscriptions string
		expected      GroupResult
	}{
		{"complete", complete, "0=1 1=2 2=3 3=4 4=5 5=6", GroupResult{DeliveredCount: 6}},
		{"duplicate", "1 2", "0=1 1=2 0=1@1 1=2", GroupResult{DeliveredCount: 2, DuplicateCount: 2}},
		{"hole", "1 2 3", "0=1 2=3 leave@2", GroupResult{DeliveredCount: 2, LostCount: 1, GapCount: 1, MaxPause: second}},
		{"first message missing", "1 2", "1=2 leave@1", GroupResult{DeliveredCount: 1, LostCount: 1, GapCount: 1, MaxPause: second}},
		{"last message missing", complete, "0=1 1=2 2=3 3=4 4=5", GroupResult{DeliveredCount: 5, LostCount: 1, MaxPause: second}},
		{"late is not lost", "1 2 3", "0=1 1=2@36 2=3@37", GroupResult{DeliveredCount: 3, LateCount: 1, MaxPause: 35 * second}},
		{"churn owes no tail", complete, "0=1 1=2 leave@1.5", GroupResult{DeliveredCount: 2}},
		{"churn during a stall", complete, "0=1 leave@3.5", GroupResult{DeliveredCount: 1, MaxPause: 2500 * time.Millisecond}},
		{"late subscribe", complete, "start=4@3.5 4=5 5=6", GroupResult{DeliveredCount: 2}},
		{"sequenced after the start", complete, "start=3@4.5 5=6", GroupResult{DeliveredCount: 1, LostCount: 2, GapCount: 1}},
		{"sent after the confirmation", complete, "start=5@3.5 5=6", GroupResult{DeliveredCount: 1, LostCount: 1, MaxPause: second}},
		{"numbers out of order", "1 2", "1=2 0=1@1", GroupResult{DeliveredCount: 2, GapCount: 1, ReorderedCount: 1, MaxPause: second}},
		{"counters out of order", "2 1", "1=1 0=2@1", GroupResult{DeliveredCount: 2, ReorderedCount: 1, MaxPause: second}},
		{"delivered at another number", "1 3", "0=1 1=2", GroupResult{DeliveredCount: 2, MismatchCount: 1}},
		{"one publish with two numbers", "1", "0=1 0=2", GroupResult{DeliveredCount: 1, MismatchCount: 1}},
		{"refused but delivered", "refused", "0=1", GroupResult{DeliveredCount: 1, MismatchCount: 1}},
		{"never scheduled", "", "9=1@1", GroupResult{MismatchCount: 1}},
		{"unknown and delivered late", "unknown", "0=1@5", GroupResult{DeliveredCount: 1}},
		{"unknown and not delivered", "1 unknown 2", "0=1 2=2", GroupResult{DeliveredCount: 2}},
		{"late acknowledgment is expected", "unknown unknown unknown unknown unknown late:1", "", GroupResult{LostCount: 1, MaxPause: second}},
		{"subscribers disagree on a number", "unknown unknown", "0=1 | 1=1", GroupResult{DeliveredCount: 2, MismatchCount: 1}},
		{"subscribers disagree on a publish", "unknown", "0=1 | start=1@0 0=2", GroupResult{DeliveredCount: 2, MismatchCount: 1}},
		{"unknown takes an acknowledged number", "unknown 1", "0=1 leave@0", GroupResult{DeliveredCount: 1, MismatchCount: 1, LostCount: 1}},
		{"stall", complete, "0=1 1=2@4.25 2=3@4.25 3=4@4.25 4=5@4.25 5=6", GroupResult{DeliveredCount: 6, MaxPause: 3250 * time.Millisecond}},
		{"offline time is no pause", "1 2 3", "0=1 offline@0.5 online@4 1=2@4.5 2=3@4.5", GroupResult{DeliveredCount: 3, MaxPause: second / 2}},
		{"expired", "1 2 3", "0=1 offline@0 online@12 notice=1/3@12 2=3@12", GroupResult{DeliveredCount: 2, ExpiredCount: 1}},
		{"expired early", "1 2 3", "0=1 offline@0 online@9 notice=1/3@9 2=3@9", GroupResult{DeliveredCount: 2, ExpiredCount: 1, EarlyExpiredCount: 1}},
		{"notice covers too little", "1 2 3 4", "0=1 offline@0 online@20 notice=2/4@20 3=4@20 leave@20", GroupResult{DeliveredCount: 2, ExpiredCount: 1, LostCount: 1, GapCount: 1}},
		{"new epoch with a notice", "1 2.1", "0=1 notice=1/2.1@1 1=2.1", GroupResult{DeliveredCount: 2, ExpiredCount: 1}},
		{"new epoch without a notice", "1 2.1", "0=1 1=2.1", GroupResult{DeliveredCount: 2, GapCount: 1}},
		{"increasing", "10 20 30", "0=10 1=20 2=30", GroupResult{DeliveredCount: 3}},
		{"increasing with a hole", "10 20 30", "0=10 2=30 leave@2", GroupResult{DeliveredCount: 2, LostCount: 1, GapCount: 1, MaxPause: second}},
		{"unnumbered", unnumbered, "start=-@2.5 3=- 4=- 5=-", GroupResult{DeliveredCount: 3}},
		{"unnumbered with a hole", unnumbered, "start=-@-1 0=- 2=- leave@2", GroupResult{DeliveredCount: 2, LostCount: 1, GapCount: 1, MaxPause: second}},
	} {
		t.Run(test.name, func(t *testing.T) {
			numbering := target.Consecutive
			if strings.HasPrefix(test.name, "increasing") {
				numbering = target.Increasing
			} else if test.outcomes == unnumbered {
				numbering = target.Unnumbered
			}
			batch := Batch{Publishers: []*PublisherLog{buildPublisherLog(test.outcomes)}}
			for events := range strings.SplitSeq(test.subscriptions, "|") {
				batch.Subscriptions = append(batch.Subscriptions, buildSubscriptionLog(events, target.Position{Epoch: 1}))
			}
			if actual := checkLogs(t, testWorkload, numbering, batch).Groups[0]; actual != test.expected {
				t.Errorf("result = %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

func TestOutcomes(t *testing.T) {
	result := checkLogs(t, testWorkload, target.Consecutive, Batch{Publishers: []*PublisherLog{buildPublisherLog("1 1 late:2 refused refused")}})
	expected := ClassResult{ScheduledCount: 6, AcknowledgedCount: 2, RefusedCount: 2, UnknownCount: 2, SteadyFailureCount: 2, ConflictCount: 1}
	if result.Classes[0] != expected {
		t.Errorf("class = %+v, expected %+v", result.Classes[0], expected)
	}
	expectedSeconds := [6]SecondResult{2: {0, 1, 0}, 3: {1, 0, 0}, 4: {1, 0, 0}, 5: {0, 1, 0}}
	if actual := [6]SecondResult(result.Seconds); actual != expectedSeconds {
		t.Errorf("seconds = %v, expected %v", actual, expectedSeconds)
	}
}

func TestFailuresOfServicesAreCountedBySecond(t *testing.T) {
	services := strings.Replace(testWorkload, "name = 'c'", "name = 'c'\nconnection_count = 1", 1)
	batch := Batch{Publishers: []*PublisherLog{buildPublisherLog("1 2 3 4 refused")}}
	result := checkLogs(t, services, target.Consecutive, batch)
	expected := [6]SecondResult{4: {1, 0, 1}, 5: {0, 1, 1}}
	if actual := [6]SecondResult(result.Seconds); actual != expected {
		t.Errorf("seconds = %v, expected %v", actual, expected)
	}
}

// A message of one publisher that is stuck behind another publisher's shows a pause only once it arrives.
func TestPauseCountsMessagesThatArriveLater(t *testing.T) {
	text := strings.Replace(testWorkload, "arrival", "publishers_per_topic = 2\npublish_rate_per_s = 2\narrival", 1)
	stuck := buildPublisherLog("2")
	stuck.Publisher = 1
	subscription := buildSubscriptionLog("3=1", target.Position{Epoch: 1})
	subscription.AppendMessage(3*time.Second, parsePosition("2"), 1, 0)
	result := checkLogs(t, text, target.Consecutive, Batch{[]*PublisherLog{buildPublisherLog("unknown unknown unknown 1"), stuck}, []*SubscriptionLog{subscription}})
	if expected := (GroupResult{DeliveredCount: 2, MaxPause: 3 * time.Second}); result.Groups[0] != expected {
		t.Errorf("result = %+v, expected %+v", result.Groups[0], expected)
	}
}
