package ingress

import (
	"fmt"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Publish is one attempt of a publish. Ingress does not retain its slices.
type Publish struct {
	Producer uint64
	wire.PublishHeader
	// TransitAge is the time since the producer sent this attempt.
	TransitAge time.Duration
	// ExpiryAge is the part of the message's expiry interval that has passed before this attempt.
	ExpiryAge time.Duration
	Topic     []byte
	// Publisher is the authenticated identity, or empty.
	Publisher []byte
	Headers   wire.Headers
	Payload   []byte
	wire.PublishExtension
}

// validate also reports whether the message has an expiry interval.
func (p *Publish) validate() (hasExpiry bool, err error) {
	switch {
	case len(p.Payload) > wire.MaxPayloadBytes:
		return false, fmt.Errorf("payload has %d bytes, above the limit of %d bytes", len(p.Payload), wire.MaxPayloadBytes)
	case p.PreviousCounter >= p.Counter || p.LowestCounter > p.Counter:
		return false, fmt.Errorf("counter %d must be above previous_counter %d and at least lowest_counter %d",
			p.Counter, p.PreviousCounter, p.LowestCounter)
	case p.Flags&^wire.PublishFlagsMask != 0:
		return false, fmt.Errorf("flags %#x are not defined", p.Flags&^wire.PublishFlagsMask)
	}
	if len(p.Headers) > 0 {
		if hasExpiry, err = p.Headers.Inspect(); err != nil {
			return false, err
		}
	}
	return hasExpiry, wire.ValidatePublishedTopic(p.Topic, p.Flags&wire.PublishRetain != 0 && len(p.Payload) == 0)
}

func (p *Publish) countVariableBytes() int {
	return len(p.Topic) + len(p.Publisher) + len(p.Headers) + len(p.Payload)
}

func (p *Publish) appendCommand(
	buffer []byte, unixMicro int64, headers wire.Headers, expected wire.Position, retainedAgeMillis uint32,
) []byte {
	command := &wire.PublishCommand{Producer: p.Producer, PublishHeader: p.PublishHeader, Topic: p.Topic, PublishExtension: p.PublishExtension}
	command.ExpectedRetained, command.Flags = expected, p.Flags&^wire.PublishConditional
	command.RetainedAgeMillis = retainedAgeMillis
	command.AddRetryAge(p.TransitAge)
	content := &wire.Content{
		UnixMicro: unixMicro, Flags: p.Flags, Publisher: p.Publisher, Headers: headers, Payload: p.Payload,
	}
	content.Flags &^= wire.PublishFingerprint | wire.PublishConditional
	return content.Append(command.Append(buffer))
}

// Publish validates and proposes publish. It returns false under backpressure: nothing has happened,
// and the caller stops reading its client until sink.ResumeProposals.
func (i *Ingress) Publish(sink Sink, tag Tag, publish *Publish) (isAccepted bool) {
	return i.PublishToShard(sink, tag, i.FindShard(publish.Topic), publish)
}

// PublishToShard is Publish for a caller that has the result of FindShard.
func (i *Ingress) PublishToShard(sink Sink, tag Tag, shard wire.ShardID, publish *Publish) (isAccepted bool) {
	sink = i.addWatches(sink, publish.Topic)
	hasExpiry, err := publish.validate()
	expected, headers := wire.Position{}, publish.Headers
	if err == nil && publish.Flags&wire.PublishConditional != 0 {
		expected, headers, err = i.cutCondition(publish)
	}
	if err != nil {
		i.answer(sink, tag, wire.StatusInvalid, wire.Position{}, []byte(err.Error()))
		return true
	}
	if i.isTooOld(shard, publish.TransitAge) {
		i.answer(sink, tag, wire.StatusTooOld, wire.Position{}, nil)
		return true
	}
	leader, mustWait := i.admitProposal(sink, shard)
	if mustWait {
		return false
	}
	i.statistics.PublishCount++
	var retainedAgeMillis uint32
	unixMicro := i.clock.UnixMicro
	if hasExpiry {
		unixMicro = i.clock.GetMedianUnixMicro() // After a stop of all nodes, the interval starts at the timestamp.
		var start clustertime.Time
		start, retainedAgeMillis = i.computeExpiryStart(publish.Flags, !expected.IsZero(), publish.ExpiryAge)
		i.stampedHeaders = append(i.stampedHeaders[:0], headers...).AddExpiryStart(start)
		headers = i.stampedHeaders
	}
	if leader == nil {
		command := make([]byte, 0, publish.countVariableBytes()+64)
		command = publish.appendCommand(command, unixMicro, headers, expected, retainedAgeMillis)
		i.holdProposal(shard, heldProposal{
			sink: sink, tag: tag, command: command, transitAge: publish.TransitAge,
			hasExpiry: hasExpiry, expiryAge: publish.ExpiryAge,
		})
		return true
	}
	byteCount := publish.countVariableBytes()
	buffer, start := i.beginProposal(leader, byteCount, ComputeCost(byteCount), shard, sink, tag)
	buffer = publish.appendCommand(buffer, unixMicro, headers, expected, retainedAgeMillis)
	leader.Commit(wire.EndFrame(buffer, start), stream.Immediate)
	return true
}

// computeExpiryStart takes the time for which a publish with an expiry interval has waited. The shard removes a
// retained message by its own time, and must agree with the gateways, so it gets that wait as retainedAgeMillis. The
// wait of a conditional one does not count: it acquires a lease, and age is an estimate that could end that early.
func (i *Ingress) computeExpiryStart(
	flags wire.PublishFlags, isConditional bool, age time.Duration,
) (start clustertime.Time, retainedAgeMillis uint32) {
	now := i.clock.GetClusterTime()
	switch {
	case flags&wire.PublishRetain == 0:
		return now.Add(-age), 0
	case isConditional || i.routes.GetFinalizedVersion() < wire.Version7:
		return now, 0
	}
	retainedAgeMillis = uint32(min(max(age.Milliseconds(), 0), math.MaxUint32))
	return now.Add(-time.Duration(retainedAgeMillis) * time.Millisecond), retainedAgeMillis
}

// isTooOld reports whether a copy that was sent age ago could become a duplicate. Meanwhile the producer
// may have had a retry acknowledged, which brokers forget after a while, and a new generation never knew.
func (i *Ingress) isTooOld(shard wire.ShardID, age time.Duration) bool {
	sentAt := i.clock.Now - age
	return age > wire.MaxTransitAge || (sentAt < i.latestGenerationSince && sentAt < i.shards[shard].generationSince)
}

// Propose proposes a valid encoded command, which it does not retain. It returns false as Publish does.
func (i *Ingress) Propose(sink Sink, tag Tag, shard wire.ShardID, command []byte) (isAccepted bool) {
	isExempt := wire.IsGroupHeartbeat(command) && i.pending.count < maxPendingCount
	if leader := i.shards[shard].leader; isExempt && leader != nil {
		i.forwardCommand(leader, shard, sink, tag, command)
		return true
	}
	switch leader, mustWait := i.admitProposal(sink, shard); {
	case mustWait:
		return false
	case leader == nil:
		i.holdProposal(shard, heldProposal{sink: sink, tag: tag, command: append([]byte(nil), command...)})
	default:
		i.forwardCommand(leader, shard, sink, tag, command)
	}
	return true
}

func (i *Ingress) forwardCommand(leader link.Session, shard wire.ShardID, sink Sink, tag Tag, command []byte) {
	cost := ComputeCost(len(command))
	if wire.CommandKind(command[0]) == wire.CommandHolderKeepalive {
		cost = 0 // It enters no log, so it is no part of the demand that the windows limit.
	}
	buffer, start := i.beginProposal(leader, len(command), cost, shard, sink, tag)
	leader.Commit(wire.EndFrame(append(buffer, command...), start), stream.Immediate)
}

func (i *Ingress) beginProposal(
	leader link.Session, sizeHint, cost int, shard wire.ShardID, sink Sink, tag Tag,
) (buffer []byte, start int) {
	state := &i.shards[shard]
	propose := wire.Propose{Shard: shard, Generation: state.generation}
	propose.Cookie = i.pending.add(&state.pending, shard, sink, tag, cost, i.clock.Now)
	i.windows.addPendingCost(state, int64(cost))
	if state.isAnsweredLocally {
		propose.Cookie |= wire.CookieAnswerLocally
	}
	return propose.Begin(leader.Buffer(sizeHint))
}
