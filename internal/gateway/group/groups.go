// Package group runs consumer groups for every client protocol. A group is a filter and a name; its members
// share the filter's shards, so each topic is handled by one member at a time, in order.
//
// The coordinator in the group's home shard (package coordinator) decides which member owns a shard, and stores the
// progress. A member (member.go) reaches it through an attachment (attachment.go), which sends heartbeats
// (heartbeat.go). The first join creates the group, or converts it from the leases of peer protocol 5
// (creation.go).
//
// An owned shard (owned_shard.go) divides its stream (shard_stream.go) into one strand per topic (strand.go). A message
// waits in its strand's queue (queue.go) for a turn (dispatch.go) and for credit (credit.go), and the cursor passes it
// only after its acknowledgment (delivery.go). A failure rewinds one strand (failure.go), which reads its topic again
// (reread.go, reserve.go), and repeats it so that the message at fault shows (retry.go). Repeated failures lead to
// another member (offer.go). With evidence against an outage, or before the message expires (retention.go), they lead
// to a dead letter (dead_letter.go), which its shard stores until an operator redelivers or discards it
// (dead_letter_operations.go). That needs no worker (vacancy.go), and no reread of a retry that an MQTT client has
// kept (kept_retry.go). A gap gives a notice (notice.go), unless its messages were handled (handled_gap.go).
// The members' queues share the gateway's memory (read_ahead.go).
//
// The package is sans-I/O and runs on the driver's goroutine.
package group

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// tasksPerPoll keeps the handover of many shards from delaying deliveries.
	tasksPerPoll = 64
	// grantsPerPoll ends a Poll earlier, since one task can open all the shards of a member.
	grantsPerPoll = 4096
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Config holds the dependencies of a Groups.
type Config struct {
	Self    wire.NodeID
	Clock   *stream.Clock
	Random  *rand.Rand
	Logger  *slog.Logger
	Routes  *route.Table
	Ingress *ingress.Ingress
	Egress  *egress.Egress
	Filters *filterfeed.Feeds
	// MaxDrainDuration is the time from the start of a shutdown to InterruptMembers, or 0 if that is unknown.
	MaxDrainDuration time.Duration
	// ListRetentionRules is that of a JoinRequest.
	ListRetentionRules func() []wire.RetentionRule
}

// Statistics are the counters of a Groups.
type Statistics struct {
	MemberCount int
	// MaxLag is the highest MemberInfo.LagMillis.
	MaxLag          time.Duration
	DeadLetterCount uint64
	// ExpiredCount counts the calls of Member.RecordExpiredMessage.
	ExpiredCount uint64
}

// Groups is a node's tier of consumer groups.
type Groups struct {
	config     Config
	shardCount int
	retention  time.Duration
	// links has the groups with a member on this node, by ID.
	links map[string]*coordinatorLink
	// vacancyChecks is indexed by the ID of a group. So is idleGroups, which has the wire.IdleGroup.UsedAt for which the
	// checks have started.
	vacancyChecks map[string]*vacancyCheck
	idleGroups    map[string]time.Duration
	// purges wait for applyPurges.
	purges []wire.Purged
	// givenUpCopies has the message of each unfinished giveUpCopy.
	givenUpCopies map[*operation]*wire.FilterMessage
	// timers has nil for each of immediateTasks.
	timers         timer.Queue[func()]
	immediateTasks fifo.Queue[func()]
	// heartbeatPacer has the large heartbeats (heartbeat_pacing.go), which must not wait behind creations in pacer.
	pacer, heartbeatPacer pacer
	statistics            Statistics
	// appliedGrantCount counts those of the current Poll.
	appliedGrantCount int
	// grants is the scratch space of the answers to heartbeats.
	grants []wire.ShardGrant
	// stalledBytes is the sum over the members.
	stalledBytes, stalledLimitBytes int64
	readAhead                       readAheadBudget
	// phase shifts the times of scheduleAligned, so that they differ between nodes that started together.
	phase time.Duration
	// message and receivedMessage are scratch space; a value on the stack would escape through an interface.
	message         wire.GroupMessage
	receivedMessage wire.FilterMessage
}

// New returns a Groups.
func New(config Config) *Groups {
	return &Groups{
		config: config, shardCount: config.Routes.GetCluster().ShardCount, links: make(map[string]*coordinatorLink),
		pacer: pacer{period: slotPeriod}, heartbeatPacer: pacer{period: heartbeatSlotPeriod},
		retention: config.Routes.GetCluster().Retention, vacancyChecks: make(map[string]*vacancyCheck),
		idleGroups: make(map[string]time.Duration), givenUpCopies: make(map[*operation]*wire.FilterMessage),
		readAhead: readAheadBudget{capacityBytes: unlimitedBytes},
		phase:     time.Duration(rendezvous.MixBits(uint64(config.Self)) % uint64(time.Hour)),
	}
}

// Poll runs the due tasks and returns the next deadline. They call the tiers that were polled before this
// one, so it asks for another Poll after running any.
func (t *Groups) Poll() time.Duration {
	deadline := min(t.timers.GetDeadline(), t.pacer.getDeadline(t.getTime()), t.heartbeatPacer.getDeadline(t.getTime()))
	t.appliedGrantCount = 0
	for count := 0; count < tasksPerPoll && t.appliedGrantCount < grantsPerPoll; count++ {
		task, isDue := t.timers.TakeExpired(t.getTime())
		if !isDue {
			break
		}
		if task == nil {
			task = t.immediateTasks.Pop()
		}
		task()
	}
	for t.heartbeatPacer.getDeadline(t.getTime()) <= t.getTime() {
		t.heartbeatPacer.continueVisits(t.getTime())
	}
	// The due tasks include the answers to earlier visits, which often propose again.
	if t.timers.GetDeadline() > t.getTime() {
		t.pacer.continueVisits(t.getTime())
	}
	return deadline
}

func (t *Groups) getTime() time.Duration { return t.config.Clock.Now }

// schedule runs task after delay, and never inside the call of another tier. Tasks without a delay run in the order of
// their calls, which timers with one deadline would not. So the rejection of a heartbeat that follows its member's
// leave, for example, cannot overtake the answer to that leave.
func (t *Groups) schedule(delay time.Duration, task func()) {
	if delay == 0 {
		t.immediateTasks.Push(task)
		task = nil
	}
	t.timers.Add(t.getTime()+delay, task)
}

// scheduleAligned runs task at the next multiple of interval. Periodic tasks thereby share one wake-up, and their
// proposals one packet per broker.
func (t *Groups) scheduleAligned(interval time.Duration, task func()) {
	t.schedule(interval-(t.getTime()+t.phase)%interval, task)
}

func (t *Groups) computeBackoff(limit time.Duration, failureCount int) time.Duration {
	return timer.ComputeBackoff(minRetryDelay, limit, failureCount, t.config.Random.Uint64())
}

// drawID returns a random value that is not zero.
func (t *Groups) drawID() uint64 { return t.config.Random.Uint64() | 1 }

// result is the final answer to a proposal.
type result struct {
	status   wire.Status
	position wire.Position
	value    []byte
}

// getVersion applies to a command on a keyed record.
func (r result) getVersion() wire.RecordVersion { return wire.RecordVersion(r.position) }

// isRefused reports whether a limit prevented the command.
func (r result) isRefused() bool { return r.status.IsRefusal() && r.status != wire.StatusConflict }

// isAbsent reports whether a wire.RecordGet found no record.
func (r result) isAbsent() bool { return r.status == wire.StatusAcknowledged && r.position.IsZero() }

// getAbsence applies to a wire.GroupCommand with wire.StatusUnknown.
func (r result) getAbsence() wire.GroupAbsence {
	reader := wire.NewReader(r.value)
	return wire.GroupAbsence(reader.ReadUint8())
}

// isInconclusive reports whether the command may or may not have been applied, and can be sent again.
func (r result) isInconclusive() bool {
	return r.status == wire.StatusRetry || r.status == wire.StatusUnavailable || r.status.IsTransient()
}

// proposal repeats an idempotent command through any outage.
type proposal struct {
	tier         *Groups
	shard        wire.ShardID
	command      []byte
	failureCount int
	// isAbandoned ends the repetitions, and suppresses done, once it is true.
	isAbandoned *bool
	// canSend, unless it is nil, delays each attempt until it returns true.
	canSend func() bool
	// isSingleAttempt passes an inconclusive answer to done, instead of repeating the command.
	isSingleAttempt bool
	done            func(answer result)
	// slot is the latest attempt's slot in the pacer.
	slot heldSlots
}

func (t *Groups) propose(shard wire.ShardID, command []byte, isAbandoned *bool, done func(answer result)) {
	(&proposal{tier: t, shard: shard, command: command, isAbandoned: isAbandoned, done: done}).send()
}

// proposeOnce is for a command that the caller's next one replaces.
func (t *Groups) proposeOnce(shard wire.ShardID, command []byte, isAbandoned *bool, done func(answer result)) {
	p := &proposal{tier: t, shard: shard, command: command, isAbandoned: isAbandoned, isSingleAttempt: true, done: done}
	p.send()
}

func (p *proposal) send() {
	if *p.isAbandoned {
		return
	}
	if p.canSend != nil && !p.canSend() {
		p.tier.schedule(maxRetryDelay, p.send)
		return
	}
	p.slot = p.tier.pacer.acquireSlots(p.tier.getTime(), 1)
	if !p.tier.config.Ingress.Propose(p, ingress.Tag{}, p.shard, p.command) {
		p.HandleResult(ingress.Tag{}, wire.StatusBusy, wire.Position{}, nil)
	}
}

// HandleResult implements ingress.Sink.
func (p *proposal) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	p.tier.pacer.releaseSlots(p.slot)
	answer := result{status, position, bytes.Clone(value)}
	if answer.isInconclusive() && !p.isSingleAttempt {
		p.tier.schedule(p.tier.computeBackoff(maxRetryDelay, p.failureCount), p.send)
		p.failureCount++
		return
	}
	p.tier.schedule(0, func() {
		if !*p.isAbandoned {
			p.done(answer)
		}
	})
}

// ResumeProposals implements ingress.Sink. The proposal waits for its own timer.
func (p *proposal) ResumeProposals() {}
