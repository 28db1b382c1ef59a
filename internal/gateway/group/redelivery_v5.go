package group

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxRedeliveryBytes limits the copies that wait for their proposal. On overflow, the feed stops.
const maxRedeliveryBytes = 1 << 20

// redelivery handles the dead letters of peer protocol 5, which are only messages below dead-letter/ and expire
// with the retention window. It copies them into the streams of their original shards; see
// wire.FormatRedeliveryTopic. A record on each shard with dead letters has the cursor up to which that is done.
// One command is in flight at a time, which keeps each topic's copies in order and the cursor behind them.
type redelivery struct {
	*operation
	name, filter string
	subscription *filterfeed.Subscription
	// reads has the shards whose dead letters are being read.
	reads       map[wire.ShardID]deadLetterRead
	queued      fifo.Queue[queuedCommand]
	queuedBytes int
	// isDiscard moves the cursors without a copy. count is the number of dead letters that they have passed.
	isDiscard bool
	count     int
}

type deadLetterRead struct {
	// end is where the stream ended at the start, so that a copy that fails again is not copied without end.
	end            wire.ShardCursor
	hasDeadLetters bool
	done           func()
}

type queuedCommand struct {
	shard   wire.ShardID
	command []byte
	done    func()
}

// removeVersion5DeadLetters redelivers or discards, and passes the number of dead letters.
func (o *operation) removeVersion5DeadLetters(pattern, name string, removal wire.DeadLetterOperation, done func(int)) {
	r := &redelivery{
		operation: o, name: name, filter: pattern, reads: make(map[wire.ShardID]deadLetterRead),
		isDiscard: removal == wire.DeadLetterDiscard,
	}
	topics := wire.FormatDeadLetterTopic(name) + "/#"
	subscription, err := o.tier.config.Filters.SubscribeSelected(r, operatorPrincipal, topics)
	if err != nil {
		o.finish(err)
		return
	}
	r.subscription = subscription
	finish := o.done
	o.done = func(err error) {
		subscription.Close()
		finish(err)
	}
	o.changeShards(r.startRead, func() { done(r.count) })
}

func (r *redelivery) makeCursorKey() []byte { return []byte(wire.GroupRedeliveryPrefix + r.id) }

func (r *redelivery) startRead(shard wire.ShardID, done func()) {
	r.propose(shard, wire.FindPastEndCommand{}.Append(nil), func(end result) {
		r.propose(shard, buildRead(wire.RecordGetOrStart, r.makeCursorKey()), func(stored result) {
			start := r.tier.findOldestCursor(shard, stored).ConvertToPosition()
			if reader := wire.NewReader(stored.value); reader.HasMore() {
				start = reader.ReadPosition()
			}
			if !start.Before(end.position) {
				done()
				return
			}
			r.reads[shard] = deadLetterRead{end: wire.ConvertToShardCursor(end.position), done: done}
			r.subscription.OpenShard(shard, wire.ConvertToShardCursor(start), 0)
		})
	})
}

// advanceRead follows everything that the feed has passed up to the end of span.
func (r *redelivery) advanceRead(span wire.Span, isDeadLetter bool) {
	read, found := r.reads[span.Shard]
	if !found {
		return
	}
	r.answeredAt = r.tier.getTime()
	read.hasDeadLetters = read.hasDeadLetters || isDeadLetter
	if span.GetEnd().Compare(read.end) < 0 {
		r.reads[span.Shard] = read
		return
	}
	delete(r.reads, span.Shard)
	r.subscription.CloseShard(span.Shard)
	if !read.hasDeadLetters {
		r.tier.schedule(0, read.done)
		return
	}
	// The record outlives the dead letters before its cursor.
	lifetime := 2 * r.tier.config.Routes.GetCluster().Retention
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: r.makeCursorKey(), TimeToLiveMillis: uint64(lifetime.Milliseconds()),
		Value: wire.AppendPosition(nil, span.GetEnd().ConvertToPosition()),
	}
	r.queueCommand(queuedCommand{shard: span.Shard, command: write.Append(nil), done: read.done})
}

func (r *redelivery) queueCommand(added queuedCommand) {
	r.queued.Push(added)
	r.queuedBytes += len(added.command)
	if r.queued.Len() == 1 {
		r.tier.schedule(0, r.proposeFirstCommand)
	}
}

func (r *redelivery) proposeFirstCommand() {
	first := r.queued.Get(0)
	r.propose(first.shard, first.command, func(answer result) {
		if answer.status != wire.StatusAcknowledged {
			r.finish(fmt.Errorf("shard %d did not acknowledge a copy: %s", first.shard, answer.status))
			return
		}
		r.queued.Pop()
		r.queuedBytes -= len(first.command)
		if r.queued.Len() > 0 {
			r.proposeFirstCommand()
		} else {
			r.subscription.Resume()
		}
		first.done()
	})
}

// restoreMessage returns the topic and the content that a dead letter was made from. The content keeps the header
// with the original position, since a copy has a position of its own.
func (r *redelivery) restoreMessage(deadLetter *wire.FilterMessage) (topic []byte, content wire.Content) {
	_ = content.Decode(deadLetter.Content) // A gateway has encoded it.
	added := make(map[string][]byte)
	var headers wire.Headers
	isFromGateway := true
	for name, value := range content.Headers.All() {
		switch suffix, hasPrefix := bytes.CutPrefix(name, []byte(deadLetterHeaderPrefix)); {
		case !hasPrefix:
			headers = headers.Add(string(name), string(value))
		case isFromGateway:
			added[string(suffix)] = value
			isFromGateway = string(name) != attemptsHeader
		}
	}
	content.UnixMicro = r.tier.config.Clock.GetMedianUnixMicro()
	content.Headers = headers.Add(wire.OriginalPositionHeader, string(added["position"]))
	content.StartExpiry(r.tier.config.Clock.GetClusterTime())
	if publisher, found := added["publisher"]; found {
		content.Publisher = publisher
	}
	if topic, found := wire.CutDeadLetterPrefix(deadLetter.Topic); found {
		return topic, content
	}
	return added["topic"], content
}

func (r *redelivery) copyDeadLetter(deadLetter *wire.FilterMessage) {
	topic, content := r.restoreMessage(deadLetter)
	// Groups with one name and different filters share their dead-letter topics.
	isOwn := wire.ValidateTopic(topic) == nil && filter.Match([]byte(r.filter), topic)
	if !isOwn || !wire.IsVersion5DeadLetter(deadLetter.Content, r.id) {
		return
	}
	if r.isDiscard {
		r.count++
		return
	}
	// A repeated operation derives the same producer, so the shard drops a second copy.
	publish := wire.PublishCommand{
		Producer:      xxhash.Sum64(wire.AppendPosition(append([]byte(r.id), deadLetter.Topic...), deadLetter.Position)),
		PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
		Topic:         wire.FormatRedeliveryTopic(r.id, topic), Content: content.Append(nil),
	}
	shard := r.tier.config.Routes.FindShard(topic)
	r.queueCommand(queuedCommand{shard: shard, command: publish.Append(nil), done: func() { r.count++ }})
}

// HandleFilterMessage implements filterfeed.Sink.
func (r *redelivery) HandleFilterMessage(message wire.FilterMessage) bool {
	if r.queuedBytes >= maxRedeliveryBytes {
		return false
	}
	r.copyDeadLetter(&message)
	r.advanceRead(message.Span, true)
	return true
}

// HandleFilterProgress implements filterfeed.Sink. A gap means that dead letters are gone, so nothing is left to copy.
func (r *redelivery) HandleFilterProgress(progress wire.FilterProgress) bool {
	for span := range progress.Spans.All() {
		r.advanceRead(span, false)
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (r *redelivery) HandleFilterFailure(err *filterfeed.RequestError) { r.finish(err) }
