package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *connection) handlePublish(body []byte) error {
	var frame wire.Publish
	if err := frame.Decode(body); err != nil {
		return err
	}
	// The clocks wrap, and the client's estimate can drift ahead.
	transitAge := time.Duration(max(int32(c.getClockMillis()-frame.SentAtMillis), 0)) * time.Millisecond
	refusal := c.shedPublish(&frame, transitAge)
	if refusal == nil {
		if !c.AdmitPublish(frame.Topic, len(frame.Payload)) {
			return nil
		}
		refusal = c.CheckPublish(frame.Topic, len(frame.Payload))
	}
	if refusal != nil {
		status := refusal.Status
		if status == wire.StatusRateLimit && frame.RetryAgeMillis != 0 {
			// The first copy may be in a log, so a refusal would make the outcome unknown.
			status = wire.StatusBusy
		}
		c.HandleResult(makeTag(&frame), status, wire.Position{}, []byte(refusal.Detail))
		return nil
	}
	publish := &ingress.Publish{
		Producer: c.producer, PublishHeader: frame.PublishHeader, TransitAge: transitAge,
		Topic: frame.Topic, Publisher: c.GetPublisher(), Headers: frame.Headers, Payload: frame.Payload,
	}
	if !c.gateway.Ingress.Publish(c, makeTag(&frame), publish) {
		c.PauseProposals()
	}
	return nil
}

func makeTag(frame *wire.Publish) ingress.Tag {
	return ingress.Tag{Counter: frame.Counter, Attempt: frame.Attempt}
}

// HandleResult implements ingress.Sink.
func (c *connection) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	urgency := stream.Deferred
	if status != wire.StatusAcknowledged {
		// A retry, and so a delivery, may wait for this result.
		urgency = stream.Normal
		c.NoteBrokerAnswer(status)
		if status == wire.StatusTooOld {
			c.SendHeartbeat()
		}
	}
	result := &wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail}
	c.Conn.Commit(result.Append(c.Conn.Buffer(len(detail))), urgency)
}
