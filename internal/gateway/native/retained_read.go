package native

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxRetainedReadCount limits a connection's unanswered reads. A further one gets wire.StatusBusy.
const maxRetainedReadCount = 1024

// retainedRead is the ingress.Sink of one wire.ReadRetained. The client repeats it after a transient status.
type retainedRead struct {
	connection *connection
	id         uint32
}

func (c *connection) handleReadRetained(body []byte) error {
	var request wire.ReadRetained
	if err := request.Decode(body); err != nil {
		return err
	}
	read := &retainedRead{connection: c, id: request.ID}
	if c.retainedReadCount >= maxRetainedReadCount {
		read.sendResult(wire.StatusBusy, wire.Position{}, nil)
	} else if refusal := c.CheckRetainedRead(request.Topic); refusal != nil {
		status, detail := c.DeferRefusal(refusal.Status, refusal.Detail)
		read.sendResult(status, wire.Position{}, []byte(detail))
	} else {
		c.retainedReadCount++
		c.gateway.Filters.ReadRetained(read, request.Topic)
	}
	return nil
}

// HandleResult implements ingress.Sink.
func (r *retainedRead) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	c := r.connection
	c.retainedReadCount--
	switch {
	case c.IsClosed():
	case len(value) > 0 && !c.CanDeliver(c.subscriber.CountSubscriptions()):
		// The send queue of a client that does not read must not take a message for each request.
		r.sendResult(wire.StatusBusy, wire.Position{}, nil)
	default:
		r.sendResult(status, position, value)
	}
}

// ResumeProposals implements ingress.Sink.
func (r *retainedRead) ResumeProposals() {}

func (r *retainedRead) sendResult(status wire.Status, position wire.Position, value []byte) {
	conn := r.connection.Conn
	result := wire.ReadRetainedResult{ID: r.id, Status: status, Position: position, Value: value}
	conn.Commit(result.Append(conn.Buffer(len(value))), stream.Normal)
}
