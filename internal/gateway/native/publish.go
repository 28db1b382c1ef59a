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
	if !c.AdmitPublish(len(frame.Payload)) {
		return nil
	}
	tag := ingress.Tag{Counter: frame.Counter, Attempt: frame.Attempt}
	if refusal := c.CheckPublish(frame.Topic, len(frame.Payload)); refusal != nil {
		if refusal.Status == wire.StatusRateLimit && frame.RetryAgeMillis != 0 {
			// The first copy may be in a log, so a refusal would make the outcome unknown.
			refusal.Status = wire.StatusBusy
		}
		c.HandleResult(tag, refusal.Status, wire.Position{}, []byte(refusal.Detail))
		return nil
	}
	// The clocks wrap, and the client's estimate can drift ahead.
	transitMillis := max(int32(c.getClockMillis()-frame.SentAtMillis), 0)
	publish := ingress.Publish{
		Producer: c.producer, PublishHeader: frame.PublishHeader, TransitAge: time.Duration(transitMillis) * time.Millisecond,
		Topic: frame.Topic, Publisher: c.GetPublisher(), Headers: frame.Headers, Payload: frame.Payload,
	}
	if !c.gateway.Ingress.Publish(c, tag, &publish) {
		c.PauseProposals()
	}
	return nil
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
	result := wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail}
	c.Conn.Commit(result.Append(c.Conn.Buffer(len(detail))), urgency)
}
