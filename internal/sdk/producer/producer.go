// Package producer turns publishes into attempts, and the answers to those attempts into outcomes.
// It makes pipelined publishes idempotent and keeps each topic's publishes in order across failures.
//
// Every attempt names its topic's previous unresolved publish, so a shard accepts none out of order.
// When an attempt fails, its topic is sent again from that publish on (go-back-N); other topics are
// unaffected. A publish is Refused only if every attempt was answered as having had no effect.
//
// The package is sans-I/O and a Producer is not safe for concurrent use. After any call, the caller
// sends what TakeAttempt yields and calls Poll by GetDeadline. It passes each attempt's single answer
// to HandleResult, or calls HandleDisconnect if the answers will not come.
package producer

import (
	"cmp"
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// DefaultTimeout outlasts several failovers in a row.
	DefaultTimeout = 30 * time.Second
	// DefaultMaxBufferedBytes holds about 50,000 publishes of 200 bytes.
	DefaultMaxBufferedBytes = 16 << 20
	// overheadBytes is charged per publish, so that the byte limit also bounds their number.
	overheadBytes = 128

	// failoverWindow is a topic's smallest window after an interruption; it halves with each repetition.
	failoverWindow    int32 = 128
	initialRetryDelay       = time.Millisecond
	// maxRetryDelay is short because it adds to the pause of a failover.
	maxRetryDelay = 40 * time.Millisecond
	maxBusyDelay  = 500 * time.Millisecond
	// expiryScansPerTimeout bounds both the cost of expiry scans and the lateness of a timeout.
	expiryScansPerTimeout = 64
)

var (
	// ErrTimeout is the Outcome.Err of a publish that was unresolved for Config.Timeout, or unsent for half of it.
	// In a standing backlog, a fifteenth of it suffices.
	ErrTimeout = errors.New("no acknowledgment within the publish timeout")
	// ErrBufferFull means that Config.MaxBufferedBytes is reached. The next outcome frees space.
	ErrBufferFull = errors.New("the buffer of unresolved publishes is full")
	// ErrCounterInUse means that Request.Counter names a publish that is still unresolved.
	ErrCounterInUse = errors.New("a publish with the same counter is unresolved")
	// ErrRetryTooLate means that the cluster may have forgotten the first attempt.
	ErrRetryTooLate = errors.New("the first attempt is older than the retry limit of " + wire.MaxRetryAge.String())
)

// Config configures a Producer.
type Config struct {
	// Timeout bounds the time from Add to the outcome. The default is DefaultTimeout, and the limit is
	// wire.MaxRetryAge.
	Timeout time.Duration
	// MaxBufferedBytes bounds the unresolved publishes; Add rejects more. One publish may exceed it.
	// The default is DefaultMaxBufferedBytes.
	MaxBufferedBytes int
	// IsRemote means that the attempts travel on a connection, which an overloaded gateway does not read. The Producer
	// then limits its unanswered attempts, and refuses a publish that has no attempt with a possible effect at half
	// of Timeout: a later attempt might not be answered in time. Until the gateway has read it, the timeout of a
	// publish restarts at each acknowledgment, unless its own topic fails.
	IsRemote bool
	// HandleOutcome is called exactly once for each added publish. It must not call the Producer.
	HandleOutcome func(outcome Outcome)
}

// Producer holds the unresolved publishes of one producer ID.
type Producer struct {
	config        Config
	lastCounter   uint64
	bufferedBytes int
	unresolved    list[publish]
	byCounter     table[publish]
	topics        table[topicQueue]
	ready         list[topicQueue]
	// delayed and delayedAfterBusy hold the hashes of the topics that wait for their backoff.
	delayed, delayedAfterBusy timer.Queue[uint64]
	nextExpiryScan            time.Duration
	window                    attemptWindow
	bypass                    bypass
	backlog                   backlogMeter
	// acknowledgedAt is the time of the latest acknowledgment.
	acknowledgedAt time.Duration
	// abandoned is indexed by counter.
	abandoned map[uint64]abandonedPublish
}

// New returns an empty Producer.
func New(config Config) *Producer {
	config.Timeout = min(cmp.Or(config.Timeout, DefaultTimeout), wire.MaxRetryAge)
	config.MaxBufferedBytes = cmp.Or(config.MaxBufferedBytes, DefaultMaxBufferedBytes)
	return &Producer{config: config, nextExpiryScan: stream.Never}
}

// Add copies and queues a publish and returns its counter. After an error there is no outcome.
func (p *Producer) Add(now time.Duration, request *Request) (counter uint64, err error) {
	switch {
	case p.IsFull():
		return 0, ErrBufferFull
	case request.RetryAge >= wire.MaxRetryAge:
		return 0, ErrRetryTooLate
	case request.Counter != 0 && p.byCounter.find(request.Counter) != nil:
		return 0, ErrCounterInUse
	}
	counter = cmp.Or(request.Counter, p.lastCounter+1)
	p.lastCounter = max(p.lastCounter, counter)
	entry := newPublish(request, counter)
	entry.addedAt, entry.deadline = now, now+min(p.config.Timeout, wire.MaxRetryAge-request.RetryAge)
	entry.createdAt = now - max(request.InputAge, request.RetryAge)
	entry.firstSentAt, entry.isAmbiguous = now-request.RetryAge, request.RetryAge > 0
	if entry.isAmbiguous {
		p.adoptAbandoned(entry)
	}
	p.bypass.hasCandidate = true
	p.nextExpiryScan = min(p.nextExpiryScan, p.getSendDeadline(entry))
	p.bufferedBytes += entry.countBytes()
	p.backlog.addedBytes += entry.countBytes()
	p.backlog.hasBeenFull = p.backlog.hasBeenFull || p.bufferedBytes >= p.config.MaxBufferedBytes
	p.window.batchCost += entry.getCost()
	p.byCounter.insert(&entry.byCounter)
	insertInOrder(&p.unresolved, &entry.inProducer)

	topic := p.findOrCreateTopic(request.Topic)
	entry.topic = topic
	insertInOrder(&topic.publishes, &entry.inTopic)
	if topic.nextUnsent == nil || counter < topic.nextUnsent.getCounter() {
		topic.rewind(entry.inTopic.next.getOwner())
		topic.nextUnsent = entry
	}
	p.updateTopic(topic)
	return counter, nil
}

// CountBufferedBytes returns the size of the publishes without an outcome.
func (p *Producer) CountBufferedBytes() int { return p.bufferedBytes }

// CountUnresolved returns the number of publishes without an outcome.
func (p *Producer) CountUnresolved() int { return p.byCounter.count }

// GetLastCounter returns the highest counter that Add has returned.
func (p *Producer) GetLastCounter() uint64 { return p.lastCounter }

// GetLowestCounter returns the counter below which every publish is resolved.
func (p *Producer) GetLowestCounter() uint64 {
	if p.unresolved.head == nil {
		return p.lastCounter + 1
	}
	return p.unresolved.head.owner.getCounter()
}

// HasAttempt reports whether a publish waits for TakeAttempt.
func (p *Producer) HasAttempt() bool {
	return p.ready.head != nil && (!p.config.IsRemote || p.window.canSend() || p.bypass.isDue)
}

// TakeAttempt fills frame, except SentAtMillis, with the next attempt and reports whether there was
// one. Topics take turns. The frame's slices are valid until the next call to the Producer.
func (p *Producer) TakeAttempt(now time.Duration, frame *wire.Publish) bool {
	for p.HasAttempt() {
		topic := p.ready.head.owner
		entry := topic.nextUnsent
		p.restartTimeout(entry)
		// Poll may be late, and no attempt may be older than wire.MaxRetryAge.
		if p.isExpired(now, entry) || p.shouldShed(now, entry) {
			p.backlog.shedBytes += entry.countBytes()
			p.resolveWithError(now, entry, ErrTimeout)
			continue
		}
		frame.PublishHeader = wire.PublishHeader{Counter: entry.getCounter(), LowestCounter: p.GetLowestCounter(), Flags: entry.flags}
		if previous := entry.inTopic.previous; previous != nil {
			frame.PreviousCounter = previous.owner.getCounter()
		}
		if entry.mayHaveEffect() {
			frame.RetryAgeMillis = uint32((now-entry.firstSentAt)/time.Millisecond) + 1
		} else {
			entry.firstSentAt = now
		}
		entry.attempt++
		entry.unansweredCount++
		entry.isInFlight = true
		p.window.addAttempt(entry)
		p.bypass.recordAttempt(now)
		frame.Attempt = entry.attempt
		frame.Topic, frame.Headers, frame.Payload = entry.splitData()

		topic.inFlightCount++
		topic.nextUnsent = entry.inTopic.next.getOwner()
		p.requeueTopic(topic)
		if p.config.IsRemote && !p.HasAttempt() {
			p.window.endBatch(now, p.ready.head != nil)
		}
		return true
	}
	return false
}

// GetExpiryAge returns how long the message of attempt, the last result of TakeAttempt, has existed. isExpiring is
// false if it has no expiry.
func (p *Producer) GetExpiryAge(now time.Duration, attempt *wire.Publish) (age time.Duration, isExpiring bool) {
	if len(attempt.Headers) == 0 {
		return 0, false
	}
	_, isExpiring = attempt.Headers.GetMessageLifetime()
	return now - p.byCounter.find(attempt.Counter).createdAt, isExpiring
}

// HandleResult processes the answer to an attempt. It ignores answers for resolved publishes.
func (p *Producer) HandleResult(now time.Duration, result *wire.PublishResult) {
	entry := p.byCounter.find(result.Counter)
	if entry == nil {
		p.countLateAnswer(result.Counter)
	}
	if entry == nil || entry.unansweredCount == 0 {
		return
	}
	entry.unansweredCount--
	entry.status = result.Status
	if result.Attempt == entry.attempt {
		p.window.releaseAttempts(entry)
		p.bypass.recordAnswer(now)
	}
	// A status that this build does not know promises nothing.
	hadNoEffect := result.Status.IsTransient() || result.Status.IsRefusal()
	entry.isAmbiguous = entry.isAmbiguous || !hadNoEffect
	// While another attempt is unanswered, it can still be acknowledged. So can a retry that has had none of its own.
	isFinal := entry.unansweredCount == 0 && entry.windowOffset != 0 && (result.Status.IsRefusal() || result.Status == wire.StatusUnknown)
	// The shard has recorded these two outcomes, and repeats them to every other attempt.
	isRecorded := result.Status == wire.StatusAcknowledged || result.Status == wire.StatusConditionFailed
	topic := entry.topic
	if isRecorded {
		p.acknowledgedAt = now
		p.window.recordAcknowledgment(now, entry)
		p.measureBacklog(now, entry)
	}
	switch {
	case isRecorded || isFinal:
		if topic.hadNoLeader {
			topic.window = max(topic.window, failoverWindow)
		}
		topic.failureCount, topic.hadNoLeader = 0, false
		if topic.window < unlimitedWindow {
			topic.window++
		}
		p.resolve(now, entry, result.Position, result.Detail, nil)
	case entry.isInFlight && result.Attempt == entry.attempt:
		topic.window = selectRestartWindow(result.Status, topic)
		topic.hadNoLeader = result.Status == wire.StatusNotLeader || topic.hadNoLeader && result.Status == wire.StatusRetry
		topic.rewind(entry)
		p.delayTopic(now, topic, result)
		p.updateTopic(topic)
	}
}

// selectRestartWindow lets a topic's backlog follow a failover in few round trips. It starts at 1 if
// the attempts behind the first would probably fail again.
func selectRestartWindow(status wire.Status, topic *topicQueue) int32 {
	if status != wire.StatusRetry && status != wire.StatusNotLeader {
		return 1
	}
	if topic.failureCount == 0 {
		// A busy topic on a slow path needs what it had in flight just to keep up.
		return max(failoverWindow, 2*topic.inFlightCount)
	}
	return max(failoverWindow>>topic.failureCount, topic.window/2, 1)
}

// delayTopic applies the backoff. The first repetition is immediate unless the cluster is overloaded.
func (p *Producer) delayTopic(now time.Duration, topic *topicQueue, result *wire.PublishResult) {
	if topic.failureCount++; topic.failureCount == 1 {
		topic.progressedAt = p.acknowledgedAt
	}
	limit, queue := maxRetryDelay, &p.delayed
	if result.Status == wire.StatusBusy {
		limit, queue = maxBusyDelay, &p.delayedAfterBusy
	} else if topic.failureCount == 1 {
		return
	}
	if topic.state != topicInBackoff {
		p.setTopicState(topic, topicInBackoff)
		entropy := topic.byHash.key + result.Counter + uint64(now)
		queue.Add(now+timer.ComputeBackoff(initialRetryDelay, limit, int(topic.failureCount), entropy), topic.byHash.key)
	}
}

// HandleDisconnect declares that no attempt taken so far will be answered. All are taken again,
// without their backoff: an isolated gateway answers StatusBusy just before it sends its clients away.
func (p *Producer) HandleDisconnect() {
	p.clearBackoffs()
	p.window.resetConnectionState()
	p.bypass.recordAnswer(0)
	p.abandoned = nil
	for link := p.unresolved.head; link != nil; link = link.next {
		entry := link.owner
		entry.isAmbiguous, entry.unansweredCount = entry.mayHaveEffect(), 0
		if topic := entry.topic; entry.inTopic.previous == nil {
			topic.rewind(entry)
			topic.failureCount = 0
			p.requeueTopic(topic)
		}
	}
}

// Abandon resolves a publish now, as Refused or Unknown with err, unless it is resolved already.
func (p *Producer) Abandon(now time.Duration, counter uint64, err error) {
	if entry := p.byCounter.find(counter); entry != nil {
		p.resolveWithError(now, entry, err)
	}
}

// AbandonAll abandons every unresolved publish, in counter order.
func (p *Producer) AbandonAll(now time.Duration, err error) {
	for p.unresolved.head != nil {
		p.resolveWithError(now, p.unresolved.head.owner, err)
	}
}

// ExtendTimeouts raises the timeout of the unresolved publishes to wire.MaxRetryAge. It may be called once for each.
func (p *Producer) ExtendTimeouts() {
	for link := p.unresolved.head; link != nil; link = link.next {
		entry := link.owner
		entry.deadline = min(entry.deadline-p.config.Timeout, entry.firstSentAt) + wire.MaxRetryAge
	}
}

// Poll runs the timers that are due.
func (p *Producer) Poll(now time.Duration) {
	for hash, found := p.delayed.TakeExpired(now); found; hash, found = p.delayed.TakeExpired(now) {
		p.endBackoff(hash)
	}
	for now >= p.getBusyRetryTime() {
		hash, _ := p.delayedAfterBusy.TakeExpired(now)
		p.window.addRetry(now)
		p.endBackoff(hash)
	}
	if now >= p.window.nextBatchAt {
		p.window.nextBatchAt = 0
	}
	if now >= p.nextExpiryScan {
		p.expirePublishes(now)
	}
	if now >= p.getBypassTime() {
		p.prepareBypass(now)
	}
}

func (p *Producer) getBusyRetryTime() time.Duration {
	return max(p.delayedAfterBusy.GetDeadline(), p.window.getRetryTime())
}

func (p *Producer) endBackoff(hash uint64) {
	if topic := p.topics.find(hash); topic != nil && topic.state == topicInBackoff {
		p.requeueTopic(topic)
	}
}

func (p *Producer) clearBackoffs() {
	p.delayed, p.delayedAfterBusy = timer.Queue[uint64]{}, timer.Queue[uint64]{}
}

// getSendDeadline returns the time from which entry is refused, unless an attempt may have an effect.
func (p *Producer) getSendDeadline(entry *publish) time.Duration {
	if p.config.IsRemote && !entry.isAmbiguous {
		return entry.deadline - p.config.Timeout/2
	}
	return entry.deadline
}

func (p *Producer) isExpired(now time.Duration, entry *publish) bool {
	return now >= entry.deadline || now >= p.getSendDeadline(entry) && !entry.mayHaveEffect()
}

func (p *Producer) expirePublishes(now time.Duration) {
	earliestDeadline := stream.Never
	for link := p.unresolved.head; link != nil; {
		entry := link.owner
		link = link.next
		if p.restartTimeout(entry); p.isExpired(now, entry) && !p.mayRestartTimeout(now, entry) {
			p.resolveWithError(now, entry, ErrTimeout)
		} else {
			earliestDeadline = min(earliestDeadline, p.getSendDeadline(entry))
		}
	}
	p.nextExpiryScan = max(earliestDeadline, now+p.config.Timeout/expiryScansPerTimeout)
}

// GetDeadline returns the time of the next Poll, or stream.Never while nothing is unresolved.
func (p *Producer) GetDeadline() time.Duration {
	if p.unresolved.head == nil {
		return stream.Never
	}
	deadline := min(p.nextExpiryScan, p.delayed.GetDeadline(), p.getBusyRetryTime(), p.getBypassTime())
	if p.window.nextBatchAt != 0 && p.ready.head != nil {
		deadline = min(deadline, p.window.nextBatchAt)
	}
	return deadline
}

// Trim releases the indexes that a burst has grown, if nothing is unresolved.
func (p *Producer) Trim() {
	if p.unresolved.head == nil {
		p.byCounter, p.topics = table[publish]{}, table[topicQueue]{}
		p.clearBackoffs()
	}
}

func (p *Producer) resolveWithError(now time.Duration, entry *publish, err error) {
	p.resolve(now, entry, wire.Position{}, nil, err)
}

func (p *Producer) resolve(now time.Duration, entry *publish, position wire.Position, detail []byte, err error) {
	topic := entry.topic
	if entry.isInFlight {
		topic.inFlightCount--
	} else if topic.nextUnsent == entry {
		topic.nextUnsent = entry.inTopic.next.getOwner()
	}
	topic.publishes.remove(&entry.inTopic)
	p.updateTopic(topic)
	// The answers to a publish that has timed out or was abandoned are ignored.
	p.window.releaseAttempts(entry)
	p.unresolved.remove(&entry.inProducer)
	p.byCounter.remove(&entry.byCounter)
	p.bufferedBytes -= entry.countBytes()
	if p.bufferedBytes == 0 {
		p.backlog = backlogMeter{startedAt: now}
	}

	outcome := Outcome{Kind: Refused, Status: entry.status, Detail: detail, Err: err}
	request := &outcome.Request
	request.Topic, request.Headers, request.Payload = entry.splitData()
	request.Flags, request.Context, request.Counter = entry.flags, entry.context, entry.getCounter()
	switch {
	case err == nil && entry.status == wire.StatusAcknowledged:
		outcome.Kind, outcome.Position = Acknowledged, position
	case entry.status == wire.StatusConditionFailed:
		outcome.Position = position
	case entry.mayHaveEffect():
		outcome.Kind, request.RetryAge = Unknown, max(now-entry.firstSentAt, 1)
		p.recordAbandoned(entry)
	}
	p.config.HandleOutcome(outcome)
	releasePublish(entry)
}
