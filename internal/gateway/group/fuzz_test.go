package group_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// scriptedWorker is a sink whose answers a fuzz input selects.
type scriptedWorker struct {
	worker
	outcome group.Outcome
	// pending has the payloads of the deliveries without a result, and handled those that any worker has acknowledged.
	pending map[uint64]string
	handled map[string]bool
}

func (w *scriptedWorker) HandleGroupFailure(wire.Status, string) { clear(w.pending) }

func (w *scriptedWorker) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	var content wire.Content
	_ = content.Decode(message.Content) // A gap has no content.
	switch w.outcome {
	case group.Sent:
		w.pending[message.Sequence] = string(content.Payload)
	case group.Completed:
		w.handled[string(content.Payload)] = true
	case group.Refused, group.TooLarge:
	}
	return w.outcome
}

func (w *scriptedWorker) rejoinGroup(reason group.CloseReason) {
	if w.member != nil {
		w.member.Close(reason, nil)
	}
	w.lastID++
	w.pending = map[uint64]string{}
	w.member, _ = w.gateway.Groups.Join(w, group.JoinRequest{
		Filter: "job/+", Name: "work", Client: w.lastID << 32, Timeout: 5 * time.Second, MaxAttemptCount: 3,
	})
}

// sendResult answers count deliveries, after skippedCount from the oldest pending one.
func (w *scriptedWorker) sendResult(outcome wire.GroupOutcome, skippedCount, count uint64) {
	if len(w.pending) == 0 {
		return
	}
	first := slices.Min(slices.Collect(maps.Keys(w.pending))) + skippedCount
	for sequence := first; sequence < first+count; sequence++ {
		if payload, found := w.pending[sequence]; found && outcome == wire.GroupAcknowledged {
			w.handled[payload] = true
		}
		delete(w.pending, sequence)
	}
	w.member.HandleResult(&wire.GroupResult{
		Outcome: outcome, FirstSequence: first, LastSequence: first + count - 1, StartedSequence: first, IsSingle: count == 1,
	})
}

func (w *scriptedWorker) runStep(operation, argument int) {
	switch operation {
	case 0, 1, 2, 3, 4, 5:
		w.sendResult(wire.GroupAcknowledged+wire.GroupOutcome(operation%3), uint64(argument/4%3), uint64(1+argument%4))
	case 6:
		w.member.GrantCredit(1+argument%16, 1+argument/16)
	case 7:
		w.outcome = [...]group.Outcome{group.Refused, group.Completed, group.TooLarge, group.Sent, group.Sent}[argument%5]
	case 8:
		if argument%4 == 3 {
			w.member.Drain(nil)
		} else {
			w.rejoinGroup(group.CloseReason(argument % 4))
		}
	}
	w.member.Resume()
}

// FuzzWorkers lets three workers answer in any way. No invariant may fail, and each message must in the end be
// acknowledged or be a dead letter.
func FuzzWorkers(f *testing.F) {
	for seed := range byte(4) {
		script := make([]byte, 1000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(script) // It never fails.
		f.Add(script)
	}
	f.Fuzz(runWorkerScript)
}

func runWorkerScript(t *testing.T, script []byte) {
	const operationCount, firstPublishOperation, firstWaitOperation = 14, 9, 12
	h, handled, messageCount := newHarness(t, time.Hour, 0), map[string]bool{}, 0
	workers := make([]*scriptedWorker, 3)
	for index := range workers {
		workers[index] = &scriptedWorker{worker: worker{harness: h}, outcome: group.Sent, handled: handled}
		h.runOnGateway(func() { workers[index].rejoinGroup(group.Left) })
	}
	for r := wire.NewReader(script[:min(len(script), 2000)]); r.HasMore(); {
		step, argument := int(r.ReadUint8()), int(r.ReadUint8())
		switch operation := step % operationCount; {
		case operation >= firstWaitOperation:
			h.runFor(time.Duration(argument) * 4 * time.Millisecond)
		case operation >= firstPublishOperation:
			h.publish(argument%3, fmt.Sprint(messageCount), fmt.Sprint(messageCount+1))
			messageCount += 2
		default:
			h.process.Call(func() { workers[step/operationCount%len(workers)].runStep(operation, argument) })
			h.runFor(time.Duration(argument) * 4 * time.Microsecond)
		}
	}
	h.runOnGateway(func() {
		for _, w := range workers {
			w.outcome = group.Completed
			for len(w.pending) > 0 {
				w.sendResult(wire.GroupAcknowledged, 0, 1)
			}
			w.member.Resume()
		}
		workers[0].rejoinGroup(group.Left)
	})
	h.runFor(10 * time.Second)
	reader := h.startDeadLetterReader()
	for len(reader.received) > 0 {
		batch := reader.takeBatch()
		for _, message := range batch {
			handled[string(message.content.Payload)] = true
		}
		reader.finishBatch(wire.GroupAcknowledged, batch...)
	}
	for index := range messageCount {
		h.checkEqual(fmt.Sprint("message ", index, " is handled"), handled[fmt.Sprint(index)], true)
	}
}
