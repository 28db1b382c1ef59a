package filterfeed

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// sharedRead serves the concurrent reads of one topic's retained message with one proposal at a time, so that neither
// the log nor a link has a copy for each reader. A read never takes the result of a proposal that precedes it, which
// could miss an acknowledged publish.
//
// It alternates between two states: its proposal is pending, or it is in Feeds.answeredReads.
type sharedRead struct {
	tier  *Feeds
	topic string
	// current get the result of the latest proposal, and next wait for another.
	current, next fifo.Queue[ingress.Sink]
	// These are that result.
	tag      ingress.Tag
	status   wire.Status
	position wire.Position
	value    []byte
}

// ReadRetained reads a topic's retained message through the log. The sink gets one result, possibly before the call
// returns.
func (feeds *Feeds) ReadRetained(sink ingress.Sink, topic []byte) {
	if read := feeds.sharedReads[string(topic)]; read != nil {
		read.next.Push(sink)
		return
	}
	read := &sharedRead{tier: feeds, topic: string(topic)}
	feeds.sharedReads[read.topic] = read
	read.current.Push(sink)
	read.propose()
}

func (r *sharedRead) propose() {
	topic := []byte(r.topic)
	command := &wire.RecordCommand{Operation: wire.RecordReadRetained, Key: topic}
	r.tier.proposeRecord(r, r.tier.routes.FindShard(topic), command)
}

// HandleResult implements ingress.Sink. It answers one reader, and leaves the others to readJob.
func (r *sharedRead) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	// A failure holds for the later readers too, who would otherwise wait for a second timeout.
	for status != wire.StatusAcknowledged && r.next.Len() > 0 {
		r.current.Push(r.next.Pop())
	}
	first := r.current.Pop()
	if r.current.Len() > 0 {
		r.tag, r.status, r.position, r.value = tag, status, position, bytes.Clone(value)
	}
	if t := r.tier; r.current.Len()+r.next.Len() > 0 {
		t.answeredReads.Push(r)
		t.network.Schedule(&t.readJob)
	} else {
		delete(t.sharedReads, r.topic)
	}
	first.HandleResult(tag, status, position, value)
}

// ResumeProposals implements ingress.Sink.
func (r *sharedRead) ResumeProposals() {}

// runReadStep answers one reader, or proposes the next read of a topic whose readers have the last result.
func (feeds *Feeds) runReadStep() (hasMoreWork bool) {
	switch r := feeds.answeredReads.Pop(); {
	case r.current.Len() > 0:
		feeds.answeredReads.Push(r)
		r.current.Pop().HandleResult(r.tag, r.status, r.position, r.value)
	case r.next.Len() > 0:
		r.current, r.next, r.value = r.next, r.current, nil
		r.propose()
	default:
		delete(feeds.sharedReads, r.topic)
	}
	return feeds.answeredReads.Len() > 0
}
