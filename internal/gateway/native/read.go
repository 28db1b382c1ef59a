package native

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxReadCount limits a connection's unanswered reads. A further one gets wire.StatusBusy.
const maxReadCount = 1024

// logRead is the ingress.Sink of one read through a log. The client repeats it after a transient status.
type logRead struct {
	connection *connection
	id         uint32
}

func (c *connection) handleReadRetained(body []byte) error {
	var request wire.ReadRetained
	if err := request.Decode(body); err != nil {
		return err
	}
	if read := c.admitRead(request.ID, request.Topic, c.CheckRetainedRead); read != nil {
		c.gateway.Filters.ReadRetained(read, request.Topic)
	}
	return nil
}

func (c *connection) handleFindHistory(body []byte) error {
	var request wire.FindHistory
	if err := request.Decode(body); err != nil {
		return err
	}
	if read := c.admitRead(request.ID, request.Topic, c.CheckHistoryRead); read != nil {
		c.gateway.Filters.FindHistory(read, request.FindHistoryCommand, c.AppendPrincipal(nil))
	}
	return nil
}

// admitRead returns nil if it has answered the request.
func (c *connection) admitRead(id uint32, topic []byte, checkRead func(topic []byte) *gateway.Refusal) *logRead {
	read := &logRead{connection: c, id: id}
	if c.readCount >= maxReadCount {
		read.sendResult(wire.StatusBusy, wire.Position{}, nil)
		return nil
	}
	if refusal := checkRead(topic); refusal != nil {
		status, detail := c.DeferRefusal(refusal.Status, refusal.Detail)
		read.sendResult(status, wire.Position{}, []byte(detail))
		return nil
	}
	c.readCount++
	return read
}

// HandleResult implements ingress.Sink.
func (r *logRead) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	c := r.connection
	c.readCount--
	switch {
	case c.IsClosed():
	case status.MayReadAgain():
		c.RefundRead()
		r.sendResult(status, position, value)
	case len(value) > 0 && !c.CanAnswer(c.subscriber.CountSubscriptions()):
		// The send queue of a client that does not read must not take a message for each request.
		r.sendResult(wire.StatusBusy, wire.Position{}, nil)
	default:
		r.sendResult(status, position, value)
	}
}

// ResumeProposals implements ingress.Sink.
func (r *logRead) ResumeProposals() {}

func (r *logRead) sendResult(status wire.Status, position wire.Position, value []byte) {
	c, result := r.connection, wire.ReadResult{ID: r.id, Status: status, Position: position}
	if len(value) < stream.MinSharedPayloadBytes {
		result.Value = value
		c.Conn.Commit(result.Append(c.Conn.Buffer(len(value))), stream.Normal)
		return
	}
	// The send queues of a large message's readers share one copy.
	buffer := c.BeginAnswer(0, len(value))
	c.FinishDelivery(wire.ExtendFrame(result.Append(buffer), len(buffer), len(value)), value)
}
