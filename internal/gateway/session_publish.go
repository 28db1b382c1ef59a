package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/ingress"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *session) handlePublish(body []byte) error {
	var frame wire.Publish
	if err := frame.Decode(body); err != nil {
		return err
	}
	tag := ingress.Tag{Counter: frame.Counter, Attempt: frame.Attempt}
	if refusal := s.CheckPublish(frame.Topic, len(frame.Payload)); refusal != nil {
		s.HandleResult(tag, refusal.Status, wire.Position{}, []byte(refusal.Detail))
		return nil
	}
	// The clocks wrap, and the client's estimate can drift ahead.
	transitMillis := max(int32(s.getClockMillis()-frame.SentAtMillis), 0)
	publish := ingress.Publish{
		Producer: s.producer, PublishHeader: frame.PublishHeader, TransitAge: time.Duration(transitMillis) * time.Millisecond,
		Topic: frame.Topic, Publisher: s.publisher, Headers: frame.Headers, Payload: frame.Payload,
	}
	if !s.gateway.Ingress.Publish(s, tag, &publish) {
		s.PauseProposals()
	}
	return nil
}

// HandleResult implements ingress.Sink.
func (s *session) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	urgency := stream.Deferred
	if status != wire.StatusAcknowledged {
		// A retry, and so a delivery, may wait for this result.
		urgency = stream.Normal
		if status == wire.StatusTooOld {
			s.SendHeartbeat()
		}
	}
	result := wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail}
	s.Conn.Commit(result.Append(s.Conn.Buffer(len(detail))), urgency)
}
