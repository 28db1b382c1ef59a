package group_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestBacklogsOfManyGroupsStayWithinTheGatewaysBuffers(t *testing.T) {
	for _, test := range []struct {
		name                        string
		topicCount, payloadBytes    int
		failsFirst, hasEnoughMemory bool
	}{
		{name: "small messages", topicCount: 1600, payloadBytes: 200},
		{name: "large messages", topicCount: 32, payloadBytes: 50_000},
		{name: "retries", topicCount: 32, payloadBytes: 50_000, failsFirst: true},
		{name: "enough memory", topicCount: 32, payloadBytes: 50_000, hasEnoughMemory: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			const groupCount = 40
			h := newHarness(t, 0, 0)
			if !test.hasEnoughMemory {
				h.runOnGateway(func() { h.gateway.Gateway.SetMemoryLimit(32 << 20) })
			}
			for index := range test.topicCount {
				h.publishTo(fmt.Sprint("job/", index), strings.Repeat("x", test.payloadBytes))
			}
			var workers []*topicWorker
			for index := range groupCount {
				w := &topicWorker{worker: &worker{harness: h}, tenures: make(map[wire.ShardID]wire.Position)}
				h.runOnGateway(func() {
					w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
						Filter: "job/+", Name: fmt.Sprint(index), Principal: "service", Client: 1, TopicWorker: w,
						Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
					})
					w.member.GrantCredit(1, 4)
				})
				workers = append(workers, w)
			}
			maxBytes := 0
			measureBytes := func() {
				totalBytes := 0
				for _, w := range workers {
					totalBytes += w.member.CountBufferedBytes()
				}
				maxBytes = max(maxBytes, totalBytes)
			}
			h.runFor(2 * time.Second)
			measureBytes()
			if test.hasEnoughMemory {
				h.checkEqual("each member has read ahead 1 MiB", maxBytes >= groupCount<<20, true)
				return
			}
			// The last member finishes while the others hold the whole budget, and then those do.
			for _, active := range [][]*topicWorker{workers[groupCount-1:], workers[:groupCount-1]} {
				handled := make(map[string]bool)
				for deadline := h.world.Now() + time.Minute; len(handled) < len(active)*test.topicCount; {
					h.checkEqual("the backlog is handled within a minute", h.world.Now() < deadline, true)
					h.runOnGateway(func() {
						for index, w := range active {
							for _, message := range w.takeBatch() {
								if test.failsFirst && message.Attempt == 1 {
									w.sendResults(wire.GroupFailed, message)
									continue
								}
								handled[fmt.Sprint(index, " ", string(message.Topic))] = true
								w.sendResults(wire.GroupAcknowledged, message)
							}
						}
					})
					measureBytes()
				}
			}
			// A member can pass the capacity by one message. Evictions start a third above it.
			limitBytes := int(h.gateway.Gateway.GetBufferCapacity()) + groupCount*test.payloadBytes
			if maxBytes > limitBytes {
				t.Errorf("the members held %d bytes, expected at most %d", maxBytes, limitBytes)
			}
		})
	}
}

// joinWithoutShare returns a member on a gateway whose read-ahead budget is exhausted.
func (h *harness) joinWithoutShare() *topicWorker {
	w := h.joinTopicWorker(1)
	h.runFor(time.Second)
	h.runOnGateway(func() { h.gateway.Groups.LimitReadAhead(0) })
	return w
}

func TestSlowCallStopsNoOtherTopicWithoutAShare(t *testing.T) {
	for _, slowMessageCount := range []int{1, 20} {
		t.Run(fmt.Sprint(slowMessageCount, " messages of the slow topic"), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			w := h.joinWithoutShare()
			h.publishTo("job/slow", listNumbers(slowMessageCount, 0)...)
			h.checkEqual("the slow call has started", len(w.takeBatch()) > 0, true)
			for index := range 50 {
				h.publishTo(fmt.Sprint("job/", index), "fast")
				h.checkEqual("the handled payloads", fmt.Sprint(w.acknowledgeAll()), "[fast]")
			}
		})
	}
}

func TestEveryCallGetsAMessageWithoutAShare(t *testing.T) {
	const concurrency = 200
	h := newHarness(t, 0, 0)
	w := h.joinWithoutShare()
	h.runOnGateway(func() { w.member.GrantCredit(1, concurrency) })
	for index := range concurrency {
		h.publishTo(fmt.Sprint("job/", index), "job")
	}
	h.checkEqual("the number of running calls", len(w.takeBatch()), concurrency)
}

func TestBacklogOfOneTopicStaysWithinTheShare(t *testing.T) {
	const payloadBytes = 10_000
	h := newHarness(t, 0, 0)
	w := h.joinWithoutShare()
	for _, payload := range listNumbers(10, payloadBytes) {
		h.publishTo("job/busy", payload)
	}
	byteCount := w.member.CountBufferedBytes()
	knownbug.Expect(t, "LIM10-2b", byteCount > 4*payloadBytes, "the member holds %d bytes", byteCount)
}
