package history

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var testLimits = Limits{Retention: time.Minute, MaxPause: 2 * time.Second}

// parseScript converts statements, separated by semicolons, into events on one topic that are 1 ms
// apart. A statement is a Kind followed by sN (subscription), mPUBLISHER.COUNTER (message),
// EPOCH:SEQUENCE, or a keyword; "wait DURATION" advances the time.
func parseScript(t *testing.T, script string) (events []Event) {
	t.Helper()
	var now time.Duration
	for statement := range strings.SplitSeq(script, ";") {
		fields := strings.Fields(statement)
		now += time.Millisecond
		if fields[0] == "wait" {
			duration, err := time.ParseDuration(fields[1])
			if err != nil {
				t.Fatal(err)
			}
			now += duration
			continue
		}
		event := Event{Time: now, Kind: Kind(fields[0]), Topic: "trip"}
		for _, field := range fields[1:] {
			var err error
			switch {
			case field == "after":
				event.Start = wire.StartAfter
			case field == "earliest":
				event.Start = wire.StartEarliest
			case field == "expired":
				event.Reason = wire.GapExpired
			case field == "lost":
				event.Reason = wire.GapLost
			case field == "slow":
				event.Slow = true
			case field == "at-least-once":
				event.AtLeastOnce = true
			case field == "other-topic":
				event.Topic = "other"
			case field[0] == 's':
				_, err = fmt.Sscanf(field, "s%d", &event.Subscription)
			case field[0] == 'm':
				_, err = fmt.Sscanf(field, "m%d.%d", &event.Message.Publisher, &event.Message.Counter)
			default:
				event.Position, err = wire.ParsePosition(field)
			}
			if err != nil {
				t.Fatalf("field %q of statement %q: %v", field, statement, err)
			}
		}
		events = append(events, event)
	}
	return events
}

func checkEvents(events []Event) Report {
	checker := NewChecker(testLimits)
	for index := range events {
		checker.Add(&events[index])
	}
	return checker.Finish()
}

const (
	subscribe = "subscribed s1; confirmed s1 1:0; "
	first     = "published m1.1; acknowledged m1.1 1:1; "
	second    = "published m1.2; acknowledged m1.2 1:2; "
)

func TestChecker(t *testing.T) {
	tests := []struct {
		name     string
		script   string
		expected Check
	}{
		{"delivery", subscribe + first + second + "delivered s1 m1.1 1:1; delivered s1 m1.2 1:2; settled", ""},
		{"delivery before the acknowledgment", subscribe + "published m1.1; delivered s1 m1.1 1:1; acknowledged m1.1 1:1; settled", ""},
		{"unknown and delivered", subscribe + "published m1.1; unknown m1.1; delivered s1 m1.1 1:1; settled", ""},
		{"resume", first + second + "subscribed s1 after 1:1; confirmed s1 1:1; delivered s1 m1.2 1:2; settled", ""},
		{"expiry after the window", first + "wait 1m; subscribed s1 after 1:0; confirmed s1 1:0; gap s1 expired 1:1; settled", ""},
		{"notice without a position", subscribe + first + "wait 1m;" + second + "gap s1 expired; delivered s1 m1.2 1:2; settled", ""},
		{"permitted loss", subscribe + first + "loss_permitted; gap s1 lost 2:0; settled", ""},
		{"permitted repetition", "subscribed s1 at-least-once; confirmed s1;" + first + "delivered s1 m1.1 1:1; delivered s1 m1.1 1:1; settled", ""},
		{"no cursor and no later message", first + "subscribed s1; confirmed s1; settled", ""},
		{"slow subscriber", "subscribed s1 slow; confirmed s1 1:0;" + first + "wait 3s; delivered s1 m1.1 1:1", ""},
		{"slow publisher", subscribe + "published m1.1 slow; wait 3s; unknown m1.1; delivered s1 m1.1 1:1", ""},
		{"idle topic", subscribe + "wait 10s;" + first + "delivered s1 m1.1 1:1", ""},

		{"loss", subscribe + first + "gap s1 lost 2:0", CheckLoss},
		{"loss permitted on another topic", subscribe + first + "loss_permitted other-topic; gap s1 lost 2:0", CheckLoss},
		{"acknowledged message overwritten", subscribe + first + "published m2.1; delivered s1 m2.1 1:1", CheckPositionReuse},
		{"position reused after pruning", first + "wait 1h; fault; published m1.2; acknowledged m1.2 1:1", CheckPositionReuse},
		{"retry appended twice", subscribe + "published m1.1; published m1.2; delivered s1 m1.1 1:1; delivered s1 m1.1 1:2", CheckDuplicate},
		{"message skipped", subscribe + first + second + "delivered s1 m1.2 1:2", CheckSequence},
		{"message repeated", subscribe + first + "delivered s1 m1.1 1:1; delivered s1 m1.1 1:1", CheckSequence},
		{"epoch changed silently", subscribe + "published m1.1; delivered s1 m1.1 2:1", CheckSequence},
		{"sequence skipped", "published m1.1; acknowledged m1.1 1:2", CheckSequence},
		{"gap backwards", subscribe + "gap s1 expired 1:0", CheckSequence},
		{"pipeline reordered", "published m1.1; published m1.2; acknowledged m1.2 1:1; acknowledged m1.1 1:2", CheckPublisherOrder},
		{"epoch decreased", "published m1.1; acknowledged m1.1 2:1; published m2.1; acknowledged m2.1 1:1", CheckRealTimeOrder},
		{"corrupt payload", subscribe + "published m1.1; delivered s1 1:1", CheckIntegrity},
		{"wrong topic", subscribe + "published m1.1; published m1.2 other-topic; delivered s1 m1.2 1:1", CheckIntegrity},
		{"cursor ahead of the log", "published m2.1; refused m2.1; subscribed s1; confirmed s1 1:1;" + first + "settled", CheckSubscribeCursor},
		{"no cursor and first message skipped", "subscribed s1; confirmed s1;" + first + second + "delivered s1 m1.2 1:2", CheckSubscribeCursor},
		{"last message missing", subscribe + first + "settled", CheckCompleteness},
		{"no cursor and only message missing", "subscribed s1; confirmed s1;" + first + "settled", CheckCompleteness},
		{"never confirmed", "subscribed s1; settled", CheckCompleteness},
		{"subscription failed", subscribe + "failed s1", CheckCompleteness},
		{"resume at the head", first + second + "subscribed s1 after 1:1; confirmed s1 1:2", CheckResumeCursor},
		{"gap within the window", subscribe + first + "wait 59s; gap s1 expired 1:1", CheckEarlyExpiry},
		{"notice without a position within the window", subscribe + first + second + "gap s1 expired; delivered s1 m1.2 1:2", CheckEarlyExpiry},
		{"gap before the acknowledgment", subscribe + "published m1.1; gap s1 expired 1:1; acknowledged m1.1 1:1", CheckEarlyExpiry},
		{"earliest skips a retained message", first + "subscribed s1 earliest; confirmed s1 1:1", CheckEarlyExpiry},
		{"record expired within the window", subscribe + "wait 59s; gap s1 expired 2:0", CheckEarlyExpiry},
		{"refused, then delivered", subscribe + "published m1.1; refused m1.1; delivered s1 m1.1 1:1", CheckRefusedDelivered},
		{"delivered, then refused", subscribe + "published m1.1; delivered s1 m1.1 1:1; refused m1.1", CheckRefusedDelivered},
		{"acknowledged by a minority", "majority_lost;" + first + "settled", CheckFalseAcknowledgment},
		{"delivery pause", subscribe + first + "wait 2s; delivered s1 m1.1 1:1", CheckPause},
		{"pause hidden by refusals", "published m1.1; refused m1.1; wait 2s; published m1.2; refused m1.2", CheckPause},
		{"no outcome", "published m1.1; settled", CheckOutcome},
		{"two outcomes", first + "unknown m1.1", CheckOutcome},
		{"counter skipped", "published m1.2", CheckRecord},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			report := checkEvents(parseScript(t, test.script))
			checks := []Check{""}
			if report.ViolationCount > 0 {
				checks = nil
			}
			for _, violation := range report.Violations {
				checks = append(checks, violation.Check)
			}
			if !slices.Equal(checks, []Check{test.expected}) {
				t.Errorf("violations = %v, expected only %q", report.Violations, test.expected)
			}
		})
	}
}

func TestPauseIsAttributedToItsFault(t *testing.T) {
	report := checkEvents(parseScript(t, subscribe+"fault;"+first+"wait 1s; delivered s1 m1.1 1:1; fault;"+second+"delivered s1 m1.2 1:2"))
	if first, second := report.Faults[0].MaxPause, report.Faults[1].MaxPause; first != 1003*time.Millisecond || second != 2*time.Millisecond {
		t.Errorf("pauses = %s and %s, expected 1.003s and 2ms", first, second)
	}
}

func TestMemoryIsBoundedByTheRetentionWindow(t *testing.T) {
	checker := NewChecker(testLimits)
	for counter := uint64(1); counter <= 36_000; counter++ {
		now, message := time.Duration(counter)*100*time.Millisecond, MessageID{Publisher: 1, Counter: counter}
		checker.Add(&Event{Time: now, Kind: Published, Topic: "trip", Message: message})
		checker.Add(&Event{Time: now, Kind: Acknowledged, Message: message, Position: wire.Position{Epoch: 1, Sequence: counter}})
	}
	limit := int((checker.horizon+pruneInterval)/(100*time.Millisecond)) + 1
	if slotCount, publishCount := len(checker.topics[0].epochs[0].slots), len(checker.publishers[1].publishes); slotCount > limit || publishCount > limit {
		t.Errorf("slotCount = %d and publishCount = %d, expected at most %d", slotCount, publishCount, limit)
	}
	if report := checker.Finish(); report.Err() != nil {
		t.Error(report.Err())
	}
}

func TestSavedRecordGivesTheSameReport(t *testing.T) {
	events := parseScript(t, subscribe+"fault;"+first+second+"delivered s1 m1.2 1:2; gap s1 lost 2:0; settled")
	var file bytes.Buffer
	writer := NewWriter(&file, testLimits)
	for index := range events {
		writer.Add(&events[index])
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	report, err := CheckSavedRecord(bytes.NewReader(file.Bytes()), func(*Limits) {})
	if expected := checkEvents(events); err != nil || !reflect.DeepEqual(report, expected) {
		t.Errorf("CheckSavedRecord() = %+v, %v, expected %+v", report, err, expected)
	}
	if _, err := CheckSavedRecord(bytes.NewReader(file.Bytes()[:file.Len()-9]), func(*Limits) {}); err == nil {
		t.Error("CheckSavedRecord() accepted a truncated record")
	}
}

func TestPayloadDetectsEveryChangedByte(t *testing.T) {
	message := MessageID{Publisher: 7, Counter: 9}
	payload := AppendPayload(nil, message, 61)
	if parsed := ParsePayload(payload); parsed != message || len(payload) != 61 {
		t.Fatalf("ParsePayload() = %v from %d bytes, expected %v from 61", parsed, len(payload), message)
	}
	for index := range payload {
		payload[index]++
		if parsed := ParsePayload(payload); parsed != (MessageID{}) {
			t.Errorf("ParsePayload() = %v with byte %d changed, expected the zero MessageID", parsed, index)
		}
		payload[index]--
	}
}
