package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Only a member gives a failed message up, and its group may have none when the message is about to expire. So a
// gateway that passes a failure on remembers when that is. If the group is vacant then, the gateway joins it for a
// moment with a placeholder, a member that takes no delivery. The placeholder passes on the failures that are not due
// yet like any other member, which schedules the next check.

// placeholderLifetime is also the least time between two placeholders of a gateway. It is below memberExitTimeout, so
// an operator's command outwaits one.
const placeholderLifetime = 2 * time.Second

// vacancyCheck is the next one of a group. It is obsolete once Groups.vacancyChecks has another.
type vacancyCheck struct {
	request JoinRequest
	dueAt   time.Duration
}

// scheduleVacancyCheck follows the last change of a strand's failure on this member.
func (s *strand) scheduleVacancyCheck() {
	m, t, f := s.member, s.member.tier, s.failure
	if f == nil {
		return
	}
	delay := s.computeTimeToGiveUp(f.messageUnixMicro)
	if m.request.isPlaceholder {
		if s.hasPendingGap() || s.measureStoredAge(f.messageUnixMicro) >= t.retention {
			return // The failure stays until a worker has acknowledged its gap.
		}
		delay = max(delay, placeholderLifetime)
	}
	id := m.group.id
	if next := t.vacancyChecks[id]; delay == stream.Never || (next != nil && next.dueAt <= t.getTime()+delay) {
		return
	}
	r := &m.request
	check := &vacancyCheck{dueAt: t.getTime() + delay, request: JoinRequest{
		Filter: r.Filter, Name: r.Name, Principal: r.Principal, Label: "(dead letters of a group without workers)",
		Timeout: r.Timeout, MaxAttemptCount: r.MaxAttemptCount, ListRetentionRules: r.ListRetentionRules,
		isPlaceholder: true,
	}}
	t.vacancyChecks[id] = check
	t.schedule(delay, func() {
		if t.vacancyChecks[id] == check {
			delete(t.vacancyChecks, id)
			t.joinIfVacant(id, check.request)
		}
	})
}

func (t *Groups) joinIfVacant(id string, request JoinRequest) {
	o := t.startOperation(id, func(error) {})
	o.runWhenVacant(&wire.GroupCommand{Operation: wire.GroupInspect}, func(outcome error) {
		if o.finish(nil); outcome != nil {
			return
		}
		request.Client = t.drawID()
		if m, err := t.Join(placeholderSink{}, request); err == nil {
			t.schedule(placeholderLifetime, func() { m.Close(Left, nil) })
		}
	})
}

// placeholderSink is always full.
type placeholderSink struct{}

func (placeholderSink) ConfirmJoin()                                   {}
func (placeholderSink) DeliverGroupMessage(*wire.GroupMessage) Outcome { return Refused }
func (placeholderSink) RecallShards(wire.ShardList)                    {}
func (placeholderSink) ReportOversizeMessage(string, wire.Position)    {}
func (placeholderSink) HandleGroupFailure(wire.Status, string)         {}
func (placeholderSink) UpdateUsage()                                   {}
