package filterfeed

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// handleProposals gives the gateway an ingress tier. Each element of the result answers one proposal to broker 1.
func (f *fixture) handleProposals(buildResult func() wire.Result) (answers *fifo.Queue[func()]) {
	f.feeds.ingress = ingress.New(ingress.Config{
		Clock: &f.gateway.Clock, Links: f.gateway.Links, Routes: f.gateway.Routes, Logger: slog.New(slog.DiscardHandler),
	})
	f.gateway.Tiers = append(f.gateway.Tiers, f.feeds.ingress)
	answers = new(fifo.Queue[func()])
	f.brokers[0].Links.Handle(wire.TypePropose, func(peer link.Session, body []byte) error {
		var propose wire.Propose
		err := propose.Decode(body)
		result := buildResult()
		result.Cookie = propose.Cookie
		answers.Push(func() { peer.Send(&result) })
		return err
	})
	f.AnnounceRoutes(1, 3)
	f.RunFor(10 * time.Millisecond)
	return answers
}

type valueSink struct{ values []string }

func (s *valueSink) HandleResult(_ ingress.Tag, _ wire.Status, _ wire.Position, value []byte) {
	s.values = append(s.values, string(value))
}

func (s *valueSink) ResumeProposals() {}

func TestConcurrentReadsShareOnlyAProposalThatFollowsThem(t *testing.T) {
	f, proposalCount, sink := newFixture(t), 0, new(valueSink)
	answers := f.handleProposals(func() wire.Result {
		proposalCount++
		return wire.Result{Status: wire.StatusAcknowledged, Value: fmt.Append(nil, proposalCount)}
	})
	for _, readCount := range []int{1, 100, 50, 0} {
		f.RunOn(f.gateway.Process, func() {
			for range readCount {
				f.feeds.ReadRetained(sink, []byte("a"))
			}
		})
		if answers.Len() > 0 {
			f.brokers[0].Call(answers.Pop())
		}
		f.RunFor(10 * time.Millisecond)
	}
	expected := slices.Concat([]string{"1"}, slices.Repeat([]string{"2"}, 100), slices.Repeat([]string{"3"}, 50))
	if !slices.Equal(sink.values, expected) || len(f.feeds.sharedReads) != 0 {
		t.Errorf("values = %v with %d shared reads, expected %v with none", sink.values, len(f.feeds.sharedReads), expected)
	}
}
