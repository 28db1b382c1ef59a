package group

import (
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Only a member gives a failed message up, and its group may have none when the message is about to expire. So a
// gateway that passes a failure on remembers when that is. If the group is vacant then, the gateway joins it for a
// moment with a placeholder, a member that takes no delivery. The placeholder passes on the failures that remain like
// any other member, which schedules the next check. A check is repeated until it has a result: the group is gone, it
// has an active member, or a placeholder has received its failures.
//
// That gateway can restart, and that member can be dead. So the group's home also announces an idle group with failed
// messages to some gateway, which then starts the same checks.

// placeholderLifetime is also the least time between two placeholders of a gateway. It is below memberExitTimeout, so
// an operator's command outwaits one.
const placeholderLifetime = 2 * time.Second

// announcementDelay is the time from a group's last command to its first announcement, at a sweep of its home.
const announcementDelay = wire.GroupWorkerLiveness + 500*time.Millisecond

// computeReplacementTime returns the time from the death of the gateway of a group's last member until a placeholder
// has its shards. The member's timeout follows the announcement, since only commands advance the group's clock.
func (m *Member) computeReplacementTime() time.Duration {
	return announcementDelay + m.getFullLiveness()
}

// vacancyCheck is the next one of a group. It is obsolete once Groups.vacancyChecks has another.
type vacancyCheck struct {
	request JoinRequest
	// dueAt holds under retentionRules. A check that has no result is repeated until endsAt.
	dueAt, endsAt  time.Duration
	retentionRules []wire.RetentionRule
}

// scheduleVacancyCheck follows the last change of a strand's failure on this member.
func (s *strand) scheduleVacancyCheck() {
	m, t, f := s.member, s.member.tier, s.failure
	if f == nil {
		return
	}
	delay := s.computeTimeToGiveUp(f.messageUnixMicro)
	if f.hasReachedGiveUpAge {
		delay = 0 // The steps of giveUpHead are unfinished.
	}
	if m.request.isPlaceholder {
		if s.hasPendingGap() || s.measureStoredAge(f.messageUnixMicro) >= t.retention {
			return // The failure stays until a worker has acknowledged its gap.
		}
		delay = max(delay, placeholderLifetime)
	}
	if delay == stream.Never {
		return
	}
	t.addVacancyCheck(m.group.id, t.buildVacancyCheck(&m.request, delay, m.retentionRules))
}

func (t *Groups) buildVacancyCheck(r *JoinRequest, delay time.Duration, rules []wire.RetentionRule) vacancyCheck {
	dueAt := t.getTime() + delay
	return vacancyCheck{
		dueAt: dueAt, endsAt: dueAt + t.retention, retentionRules: rules,
		request: JoinRequest{
			Filter: r.Filter, Name: r.Name, Principal: r.Principal, Label: "(dead letters of a group without workers)",
			Timeout: r.Timeout, MaxAttemptCount: r.MaxAttemptCount, ListRetentionRules: r.ListRetentionRules,
			isPlaceholder: true,
		},
	}
}

// HandleIdleGroup is the link.FrameHandler of a wire.IdleGroup. It starts the checks once the oldest failed message is
// half as old as its retention may be, so most workers return before any placeholder.
func (t *Groups) HandleIdleGroup(_ link.Session, body []byte) error {
	var idle wire.IdleGroup
	if err := idle.Decode(body); err != nil {
		return err
	}
	// A placeholder makes no attempt, so it needs no time for one.
	id, request := ComputeID(idle.Filter, idle.Name), JoinRequest{
		Filter: idle.Filter, Name: idle.Name, Principal: idle.Principal, Timeout: placeholderLifetime,
		MaxAttemptCount: wire.MaxMaxAttemptCount, ListRetentionRules: t.config.ListRetentionRules,
	}
	rules := request.selectRetentionRules()
	isEarly := idle.FailedUnixMicro != 0 && t.measureAge(idle.FailedUnixMicro) < t.findShortestRetention(rules)/2
	if usedAt, found := t.idleGroups[id]; isEarly || (found && usedAt == idle.UsedAt) {
		return nil
	}
	t.idleGroups[id] = idle.UsedAt
	t.schedule(2*t.retention, func() {
		if t.idleGroups[id] == idle.UsedAt {
			delete(t.idleGroups, id)
		}
	})
	t.addVacancyCheck(id, t.buildVacancyCheck(&request, 0, rules))
	return nil
}

// addVacancyCheck keeps the earlier one of check and the group's next.
func (t *Groups) addVacancyCheck(id string, check vacancyCheck) {
	if next := t.vacancyChecks[id]; next == nil || check.dueAt < next.dueAt {
		added := new(vacancyCheck)
		*added, t.vacancyChecks[id] = check, added
		t.waitForVacancyCheck(id, added)
	}
}

// waitForVacancyCheck polls the rules as often as a member does. Only a placeholder can compute a new dueAt.
func (t *Groups) waitForVacancyCheck(id string, check *vacancyCheck) {
	t.schedule(min(check.dueAt-t.getTime(), heartbeatInterval), func() {
		switch {
		case t.vacancyChecks[id] != check:
		case t.getTime() < check.dueAt && slices.Equal(check.request.selectRetentionRules(), check.retentionRules):
			t.waitForVacancyCheck(id, check)
		default:
			delete(t.vacancyChecks, id)
			t.joinIfVacant(id, *check)
		}
	})
}

func (t *Groups) joinIfVacant(id string, check vacancyCheck) {
	repeatCheck := func() {
		check.dueAt, check.retentionRules = t.getTime()+placeholderLifetime, check.request.selectRetentionRules()
		if check.dueAt < check.endsAt {
			t.addVacancyCheck(id, check)
		}
	}
	o := t.startOperation(id, func(err error) {
		if errors.Is(err, errStalled) {
			repeatCheck()
		} else if err != nil {
			delete(t.idleGroups, id) // If the member is dead, the home keeps announcing the group.
		}
	})
	inspection := &wire.GroupCommand{Operation: wire.GroupInspect, Flags: wire.GroupIsPlaceholder}
	o.runWhenVacant(inspection, func(outcome error) {
		if o.finish(nil); outcome != nil {
			return
		}
		check.request.Client = t.drawID()
		m, err := t.Join(placeholderSink{}, check.request)
		if err != nil {
			repeatCheck()
			return
		}
		t.schedule(placeholderLifetime, func() {
			if c := m.coordination; !c.isListed() || c.countShards() == 0 || c.mayFindGap() || m.hasReread() {
				repeatCheck() // The placeholder may not have seen every failure.
			}
			m.Close(Left, nil)
		})
	})
}

// hasReread is also true while a shard loads its files, and only the reread tells its downtime from a message's age.
func (m *Member) hasReread() bool {
	for s := range m.coordination.listStrands {
		if s.reread != nil && s.failure != nil {
			return true
		}
	}
	return false
}

// placeholderSink is always full.
type placeholderSink struct{}

func (placeholderSink) ConfirmJoin()                                   {}
func (placeholderSink) DeliverGroupMessage(*wire.GroupMessage) Outcome { return Refused }
func (placeholderSink) RecallShards(wire.ShardList)                    {}
func (placeholderSink) ReportOversizeMessage(string, wire.Position)    {}
func (placeholderSink) HandleGroupFailure(wire.Status, string)         {}
func (placeholderSink) UpdateUsage()                                   {}
