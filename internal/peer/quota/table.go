// Package quota enforces the limits of a token for its subject, over all gateways of the cluster.
//
// Each gateway has a Table with token buckets per limited subject, and decides every publish alone. One broker,
// chosen by rendezvous hashing, coordinates the subject: its Ledger passes what each gateway has used to the
// others, which take it from their buckets too. A bucket can go into debt, so the long-term rate is exact. A
// subject on one gateway, such as a phone, causes frames only when it connects and disconnects.
//
// The ledger is soft state. Gateways rebuild it on another broker, and without one each enforces the limits
// for itself. The package is sans-I/O and runs on the driver's goroutine.
package quota

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// burstDuration is the size of a bucket, in time at the limit's rate.
	burstDuration = time.Second
	// syncInterval is how long a gateway, and again the coordinator, collects usage before it sends it.
	syncInterval = 50 * time.Millisecond
	// admissionTimeout is how long a connection waits for the coordinator's count.
	admissionTimeout = 500 * time.Millisecond
	// subjectsPerPoll bounds the work of one Poll to about 100 µs.
	subjectsPerPoll = 256
)

// bucket is a token bucket whose tokens are time.
type bucket struct {
	fullAt time.Duration
	// unreported is what this gateway has taken since its last report.
	unreported time.Duration
}

func (b *bucket) take(now, amount time.Duration) { b.fullAt = max(b.fullAt, now) + amount }

// getDebt returns the time until the bucket is full.
func (b *bucket) getDebt(now time.Duration) time.Duration { return max(b.fullAt-now, 0) }

// takeRemote takes what the coordinator reports. Its first update has the subject's whole debt, which includes
// whatever this gateway reported in an earlier membership.
func (b *bucket) takeRemote(now, amount time.Duration, isFirstUpdate bool) {
	if isFirstUpdate {
		amount = max(amount+min(b.unreported, b.getDebt(now))-b.getDebt(now), 0)
	}
	b.take(now, amount)
}

// charge takes count events at rate per second. A rate of 0 is unlimited.
func (b *bucket) charge(now time.Duration, count int, rate int64) {
	if rate > 0 {
		amount := time.Duration((int64(count)*int64(time.Second) + rate - 1) / rate)
		b.take(now, amount)
		b.unreported += amount
	}
}

// refund takes back the charge of one event. Other gateways keep what has been reported to them.
func (b *bucket) refund(rate int64) {
	if rate > 0 {
		amount := time.Second / time.Duration(rate)
		b.fullAt, b.unreported = b.fullAt-amount, max(b.unreported-amount, 0)
	}
}

// forgetRefilled precedes the usage of a joining gateway, which takeUnreported would otherwise report back to it.
func (b *bucket) forgetRefilled(now time.Duration) { b.unreported = min(b.unreported, b.getDebt(now)) }

// takeUnreported omits what has been refilled long ago, while no other gateway had the subject.
func (b *bucket) takeUnreported(now time.Duration) time.Duration {
	amount := min(b.unreported, max(b.fullAt-now+2*syncInterval, 0))
	b.unreported = 0
	return amount
}

// Quota is one subject's use of its limits. It lasts until the subject has no connection and full buckets.
type Quota struct {
	// RefusedAt is 0, or the time since which this gateway has refused every publish that cannot wait. The gateway sets it.
	RefusedAt time.Duration

	table            *Table
	subject          string
	publishes, bytes bucket
	connectionCount  int
	waiting          []admission

	// coordinator is nil while no broker is linked. The next three fields are from its last update.
	coordinator          link.Session
	otherConnectionCount int
	isShared, hasUpdate  bool
	hasTimer, isRemoved  bool
}

// admission is a connection that waits for the update with its request.
type admission struct {
	request            uint64
	maxConnectionCount int
	done               func(isAdmitted bool)
}

// Table is a gateway's side of the quotas.
type Table struct {
	clock     *stream.Clock
	bySubject map[string]*Quota
	// brokers can coordinate.
	brokers []link.Session
	// rotation has a pass while a subject may need another coordinator.
	rotation    rotation[*Quota]
	timers      timer.Queue[func()]
	lastRequest uint64
}

// NewTable returns a Table and registers its frame handler.
func NewTable(clock *stream.Clock, links *link.Manager) *Table {
	t := &Table{clock: clock, bySubject: make(map[string]*Quota)}
	links.Handle(wire.TypeQuotaUpdate, t.handleUpdate)
	links.Observe(t)
	return t
}

// HandlePeerUp implements link.Observer.
func (t *Table) HandlePeerUp(peer link.Session) {
	if peer.GetInfo().Roles.Has(wire.RoleBroker) {
		t.brokers = append(t.brokers, peer)
		t.rotation.startPass()
	}
}

// HandlePeerDown implements link.Observer.
func (t *Table) HandlePeerDown(peer link.Session) {
	if index := slices.Index(t.brokers, peer); index >= 0 {
		t.brokers = slices.Delete(t.brokers, index, index+1)
		t.rotation.startPass()
	}
}

// selectCoordinator gives the same broker on all gateways that are linked to it.
func (t *Table) selectCoordinator(subject string) (selected link.Session) {
	hash, bestScore := xxhash.Sum64String(subject), uint64(0)
	for _, broker := range t.brokers {
		if score := rendezvous.MixBits(hash ^ uint64(broker.GetInfo().ID)); score >= bestScore {
			selected, bestScore = broker, score
		}
	}
	return selected
}

// Open returns the Quota of subject. The caller must call AddConnection next.
func (t *Table) Open(subject string) *Quota {
	q := t.bySubject[subject]
	if q == nil {
		q = &Quota{table: t, subject: subject, coordinator: t.selectCoordinator(subject)}
		t.bySubject[subject] = q
		t.rotation.Push(q)
	}
	return q
}

// Poll moves subjects to their coordinators, runs the timers and returns the next deadline.
func (t *Table) Poll() time.Duration {
	t.rotation.startPassIfSparse(len(t.bySubject))
	for range subjectsPerPoll {
		task, isDue := t.timers.TakeExpired(t.clock.Now)
		switch {
		case isDue:
			task()
		case t.rotation.hasUnchecked():
			t.checkCoordinator(t.rotation.takeUnchecked())
		default:
			return t.timers.GetDeadline()
		}
	}
	return t.clock.Now
}

func (t *Table) checkCoordinator(q *Quota) {
	if q.isRemoved {
		return
	}
	t.rotation.Push(q)
	if selected := t.selectCoordinator(q.subject); selected != q.coordinator {
		q.sendUsage(wire.QuotaUsage{})
		q.coordinator, q.otherConnectionCount, q.isShared, q.hasUpdate = selected, 0, false, false
		q.sendReport(t.drawRequest())
	}
}

func (t *Table) drawRequest() uint64 {
	t.lastRequest++
	return t.lastRequest
}

func (t *Table) handleUpdate(peer link.Session, body []byte) error {
	var update wire.QuotaUsage
	if err := update.Decode(body); err != nil {
		return err
	}
	q := t.bySubject[string(update.Subject)]
	if q == nil || q.coordinator != peer {
		return nil
	}
	if !q.isShared {
		q.publishes.forgetRefilled(t.clock.Now)
		q.bytes.forgetRefilled(t.clock.Now)
	}
	q.otherConnectionCount, q.isShared = int(update.ConnectionCount), update.GatewayCount > 0
	q.publishes.takeRemote(t.clock.Now, update.PublishTime, !q.hasUpdate)
	q.bytes.takeRemote(t.clock.Now, update.ByteTime, !q.hasUpdate)
	q.hasUpdate = true
	q.decideAdmissions(update.Request)
	q.scheduleSync()
	return nil
}

func (q *Quota) sendUsage(usage wire.QuotaUsage) {
	if q.coordinator != nil {
		usage.Subject = []byte(q.subject)
		sendUsage(q.coordinator, wire.TypeQuotaReport, &usage)
	}
}

func sendUsage(peer link.Session, frameType wire.Type, usage *wire.QuotaUsage) {
	peer.Commit(usage.Append(peer.Buffer(len(usage.Subject)), frameType), stream.Immediate)
}

// sendReport counts the waiting connections too. Of two that race on different gateways, the later one
// at the coordinator therefore sees the other.
func (q *Quota) sendReport(request uint64) {
	report := wire.QuotaUsage{Request: request, GatewayCount: 1, ConnectionCount: uint32(q.connectionCount + len(q.waiting))}
	if now := q.table.clock.Now; q.isShared {
		report.PublishTime, report.ByteTime = q.publishes.takeUnreported(now), q.bytes.takeUnreported(now)
	}
	q.sendUsage(report)
}

// AddConnection calls done once, maybe at once. The connection is admitted unless the subject has
// maxConnectionCount in the cluster; 0 is unlimited. RemoveConnection must follow an admission.
func (q *Quota) AddConnection(maxConnectionCount int, done func(isAdmitted bool)) {
	t, request := q.table, q.table.drawRequest()
	if maxConnectionCount == 0 {
		q.connectionCount++
		q.sendReport(request)
		done(true)
		return
	}
	q.waiting = append(q.waiting, admission{request: request, maxConnectionCount: maxConnectionCount, done: done})
	q.sendReport(request)
	if q.coordinator == nil {
		q.decideAdmissions(request)
	} else {
		t.timers.Add(t.clock.Now+admissionTimeout, func() { q.decideAdmissions(request) })
	}
}

func (q *Quota) decideAdmissions(lastRequest uint64) {
	for len(q.waiting) > 0 && q.waiting[0].request <= lastRequest {
		next := q.waiting[0]
		q.waiting[0], q.waiting = admission{}, q.waiting[1:]
		isAdmitted := q.connectionCount+q.otherConnectionCount < next.maxConnectionCount
		q.connectionCount++
		if !isAdmitted {
			q.RemoveConnection()
		}
		next.done(isAdmitted)
	}
}

// RemoveConnection ends an admitted connection.
func (q *Quota) RemoveConnection() {
	q.connectionCount--
	q.sendReport(0)
	q.scheduleSync()
}

// GetDelay returns the time until the subject may publish again. One publish may then exceed the buckets.
func (q *Quota) GetDelay() time.Duration {
	return max(max(q.publishes.fullAt, q.bytes.fullAt)-burstDuration+1-q.table.clock.Now, 0)
}

// ChargePublish counts one publish of payloadBytes against the rates of its connection's token; 0 is unlimited.
func (q *Quota) ChargePublish(payloadBytes int, publishesPerSecond, bytesPerSecond int64) {
	now := q.table.clock.Now
	q.publishes.charge(now, 1, publishesPerSecond)
	q.bytes.charge(now, payloadBytes, bytesPerSecond)
	q.scheduleSync()
}

// RefundPublish takes back a ChargePublish without payload.
func (q *Quota) RefundPublish(publishesPerSecond int64) { q.publishes.refund(publishesPerSecond) }

func (q *Quota) hasUsageToReport() bool {
	return q.isShared && q.publishes.unreported+q.bytes.unreported > 0
}

func (q *Quota) isUnused() bool { return q.connectionCount+len(q.waiting) == 0 }

func (q *Quota) scheduleSync() {
	if !q.hasTimer && (q.hasUsageToReport() || q.isUnused()) {
		q.hasTimer = true
		q.table.timers.Add(q.table.clock.Now+syncInterval, q.sync)
	}
}

// sync reports the usage, and removes an unused Quota once reconnecting would gain the subject nothing.
func (q *Quota) sync() {
	q.hasTimer = false
	if q.hasUsageToReport() {
		q.sendReport(0)
	}
	if q.isUnused() && max(q.publishes.fullAt, q.bytes.fullAt) <= q.table.clock.Now {
		q.sendUsage(wire.QuotaUsage{})
		q.isRemoved = true
		delete(q.table.bySubject, q.subject)
		return
	}
	q.scheduleSync()
}
