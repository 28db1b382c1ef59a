package native

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// headLookup delays a subscription that starts at the newest message until its topic's head has been read through the
// log. The head of a feed can lack messages that were acknowledged before the request.
type headLookup struct {
	connection *connection
	request    wire.Subscribe
	open       func(request *wire.Subscribe, head wire.Position)
}

func (c *connection) startHeadLookup(request *wire.Subscribe, open func(*wire.Subscribe, wire.Position)) {
	lookup := &headLookup{connection: c, request: *request, open: open}
	lookup.request.Topic = bytes.Clone(request.Topic)
	if c.headLookups == nil {
		c.headLookups = make(map[uint32]*headLookup)
	}
	c.headLookups[request.ID] = lookup
	c.nameBytes += len(request.Topic)
	c.gateway.Filters.ReadTopicHead(lookup, request.Topic, c.AppendPrincipal(nil))
}

func (c *connection) removeHeadLookup(id uint32) {
	if lookup := c.headLookups[id]; lookup != nil {
		c.nameBytes -= len(lookup.request.Topic)
		delete(c.headLookups, id)
	}
}

// HandleResult implements ingress.Sink.
func (l *headLookup) HandleResult(_ ingress.Tag, status wire.Status, head wire.Position, detail []byte) {
	c, id := l.connection, l.request.ID
	if c.IsClosed() || c.headLookups[id] != l {
		return
	}
	c.removeHeadLookup(id)
	c.UpdateUsage()
	switch status {
	case wire.StatusAcknowledged:
		// The token may have been replaced meanwhile.
		if c.admitSubscribe(&l.request) {
			l.open(&l.request, head)
		}
	case wire.StatusUnavailable:
		// Any other subscription also waits for its shard.
		c.sendSubscribeFailure(id, wire.StatusBusy, status.String())
	default:
		c.NoteBrokerAnswer(status)
		c.sendSubscribeFailure(id, status, string(detail))
	}
	c.UpdateUsage()
}

// ResumeProposals implements ingress.Sink.
func (l *headLookup) ResumeProposals() {}
