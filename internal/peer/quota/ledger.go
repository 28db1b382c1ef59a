package quota

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// member is one gateway that has a subject.
type member struct {
	gateway         link.Session
	connectionCount uint32
	// publishTime and byteTime were reported by the other gateways since this one's last update.
	publishTime, byteTime time.Duration
}

// entry is one subject. It has no members once it is removed.
type entry struct {
	subject  string
	members  []member
	hasTimer bool
	// publishes and bytes have all reported usage, whose debt a new member takes over.
	publishes, bytes bucket
}

// Ledger is a broker's side of the quotas. It has an entry for each connected subject that it coordinates.
type Ledger struct {
	clock     *stream.Clock
	bySubject map[string]*entry
	// rotation has a pass while a subject may have a closed member.
	rotation rotation[*entry]
	changed  timer.Queue[*entry]
}

// NewLedger returns a Ledger and registers its frame handler.
func NewLedger(clock *stream.Clock, links *link.Manager) *Ledger {
	l := &Ledger{clock: clock, bySubject: make(map[string]*entry)}
	links.Handle(wire.TypeQuotaReport, l.handleReport)
	links.Observe(l)
	return l
}

// HandlePeerUp implements link.Observer.
func (l *Ledger) HandlePeerUp(link.Session) {}

// HandlePeerDown implements link.Observer.
func (l *Ledger) HandlePeerDown(link.Session) { l.rotation.startPass() }

func (l *Ledger) handleReport(peer link.Session, body []byte) error {
	var report wire.QuotaUsage
	if err := report.Decode(body); err != nil {
		return err
	}
	e := l.bySubject[string(report.Subject)]
	if report.GatewayCount == 0 {
		if e != nil {
			l.removeMembers(e, func(m member) bool { return m.gateway == peer })
		}
		return nil
	}
	if e == nil {
		e = &entry{subject: string(report.Subject)}
		l.bySubject[e.subject] = e
		l.rotation.Push(e)
	}
	now := l.clock.Now
	reporter := slices.IndexFunc(e.members, func(m member) bool { return m.gateway == peer })
	if reporter < 0 {
		reporter, e.members = len(e.members), append(e.members, member{gateway: peer, publishTime: e.publishes.getDebt(now), byteTime: e.bytes.getDebt(now)})
	}
	e.publishes.take(now, report.PublishTime)
	e.bytes.take(now, report.ByteTime)
	e.members[reporter].connectionCount = report.ConnectionCount
	for index := range e.members {
		if index != reporter {
			e.members[index].publishTime += report.PublishTime
			e.members[index].byteTime += report.ByteTime
		}
	}
	if report.Request != 0 {
		e.sendUpdate(&e.members[reporter], e.countConnections(), report.Request)
	}
	if len(e.members) > 1 {
		l.scheduleUpdates(e)
	}
	return nil
}

func (l *Ledger) removeMembers(e *entry, isRemoved func(member) bool) {
	previousCount := len(e.members)
	e.members = slices.DeleteFunc(e.members, isRemoved)
	switch len(e.members) {
	case previousCount:
	case 0:
		delete(l.bySubject, e.subject)
	default:
		l.scheduleUpdates(e)
	}
}

func (l *Ledger) scheduleUpdates(e *entry) {
	if !e.hasTimer {
		e.hasTimer = true
		l.changed.Add(l.clock.Now+syncInterval, e)
	}
}

func (e *entry) countConnections() (count uint32) {
	for _, m := range e.members {
		count += m.connectionCount
	}
	return count
}

func (e *entry) sendUpdate(receiver *member, connectionCount uint32, request uint64) {
	sendUsage(receiver.gateway, wire.TypeQuotaUpdate, &wire.QuotaUsage{
		Request: request, GatewayCount: uint32(len(e.members) - 1), ConnectionCount: connectionCount - receiver.connectionCount,
		PublishTime: receiver.publishTime, ByteTime: receiver.byteTime, Subject: []byte(e.subject),
	})
	receiver.publishTime, receiver.byteTime = 0, 0
}

// Poll sends the updates that are due, forgets lost gateways, and returns the next deadline.
func (l *Ledger) Poll() time.Duration {
	l.rotation.startPassIfSparse(len(l.bySubject))
	for range subjectsPerPoll {
		e, isDue := l.changed.TakeExpired(l.clock.Now)
		switch {
		case isDue:
			e.hasTimer = false
			connectionCount := e.countConnections()
			for index := range e.members {
				e.sendUpdate(&e.members[index], connectionCount, 0)
			}
		case l.rotation.hasUnchecked():
			e = l.rotation.takeUnchecked()
			l.removeMembers(e, func(m member) bool { return m.gateway.IsClosed() })
			if len(e.members) > 0 {
				l.rotation.Push(e)
			}
		default:
			return l.changed.GetDeadline()
		}
	}
	return l.clock.Now
}
