package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// shardLookahead has the shards of consecutive publish frames. Finding them together lets the cache misses on their
// state overlap.
type shardLookahead struct {
	shards           [16]wire.ShardID
	count, nextIndex int
}

// takeShard returns the shard of the publish frame at the start of data. Each later call is for the next publish frame.
func (l *shardLookahead) takeShard(g *gateway.Gateway, data []byte) wire.ShardID {
	if g.Ingress == nil {
		return 0 // The publish is refused.
	}
	if l.nextIndex == l.count {
		l.findShards(g.Ingress, data)
	}
	l.nextIndex++
	return l.shards[l.nextIndex-1]
}

func (l *shardLookahead) findShards(tier *ingress.Ingress, data []byte) {
	for l.count, l.nextIndex = 0, 0; l.count < len(l.shards); l.count++ {
		frameType, body, frameBytes, _ := wire.SplitFrame(data, wire.MaxClientBodyBytes)
		if frameType != wire.TypePublish {
			return
		}
		l.shards[l.count], data = tier.FindShard(wire.ReadPublishTopic(body)), data[frameBytes:]
		tier.PrefetchShard(l.shards[l.count])
	}
}

func (c *connection) handlePublish(shard wire.ShardID, body []byte) error {
	var frame wire.Publish
	if err := frame.Decode(body); err != nil {
		return err
	}
	if c.writeIntervalMillis == 0 {
		// The result can come after the client has dialed a replacement, so the start of the pacing gets its own packet.
		c.announceWriteInterval()
	}
	transitAge := c.computeAge(frame.SentAtMillis)
	refusal := c.shedPublish(&frame, transitAge)
	isShed := refusal != nil
	if !isShed {
		if !c.AdmitToShard(shard, len(frame.Payload)) {
			return nil
		}
		refusal = c.CheckAttempt(frame.Topic, len(frame.Payload), len(frame.Headers))
	}
	if refusal != nil {
		// After any other refusal, the successors need an answer of their own, which is probably the same.
		if isShed || refusal.Status == wire.StatusRateLimit {
			c.recordRejection(&frame)
		}
		status, detail := c.DeferRefusal(refusal.Status, refusal.Detail)
		if status == wire.StatusRateLimit && frame.RetryAgeMillis != 0 {
			// The first copy may be in a log, so a refusal would make the outcome unknown.
			status = wire.StatusBusy
		}
		c.countAttempt(&frame)
		c.CountRefusedPublish(frame.Topic, status)
		c.sendResult(makeTag(&frame), status, wire.Position{}, []byte(detail))
		return nil
	}
	publish := &ingress.Publish{
		Producer: c.producer, PublishHeader: frame.PublishHeader, TransitAge: transitAge,
		Topic: frame.Topic, Publisher: c.GetPublisher(), Headers: frame.Headers.OmitServerHeaders(), Payload: frame.Payload,
	}
	if len(frame.Headers) > 0 {
		if queuedAtMillis, found := frame.Headers.GetQueuedAt(); found {
			publish.ExpiryAge = c.computeAge(queuedAtMillis)
		}
	}
	if c.gateway.Ingress.PublishToShard(c, makeTag(&frame), shard, publish) {
		c.countAttempt(&frame)
	} else {
		c.PauseProposals()
	}
	return nil
}

// computeAge takes the client's estimate of the gateway's clock, which wraps and can drift ahead.
func (c *connection) computeAge(clockMillis uint32) time.Duration {
	return time.Duration(max(int32(c.getClockMillis()-clockMillis), 0)) * time.Millisecond
}

// countAttempt counts a publish at its first attempt.
func (c *connection) countAttempt(frame *wire.Publish) {
	if frame.Attempt <= 1 {
		c.CountPublish(frame.Topic, len(frame.Payload))
	}
}

func makeTag(frame *wire.Publish) ingress.Tag {
	return ingress.Tag{Counter: frame.Counter, Attempt: frame.Attempt}
}

// HandleResult implements ingress.Sink.
func (c *connection) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	c.CountResult(status)
	c.sendResult(tag, status, position, detail)
}

func (c *connection) sendResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	urgency := stream.Deferred
	if status != wire.StatusAcknowledged {
		// A retry, and so a delivery, may wait for this result.
		urgency = stream.Normal
		c.NoteBrokerAnswer(status)
		if status == wire.StatusTooOld {
			c.SendHeartbeat()
		}
	}
	c.announceWriteInterval()
	result := &wire.PublishResult{Counter: tag.Counter, Attempt: tag.Attempt, Status: status, Position: position, Detail: detail}
	c.Conn.Commit(result.Append(c.Conn.Buffer(len(detail))), urgency)
}
