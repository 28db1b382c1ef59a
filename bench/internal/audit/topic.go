package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// ClassResult counts the outcomes of the publishes of a class.
type ClassResult struct {
	ScheduledCount    int64 `json:"scheduled_count"`
	AcknowledgedCount int64 `json:"acknowledged_count"`
	RefusedCount      int64 `json:"refused_count"`
	UnknownCount      int64 `json:"unknown_count"`
	// SteadyFailureCount counts the refused and unknown publishes in steady time.
	SteadyFailureCount int64 `json:"steady_failure_count"`
	// ConflictCount counts the acknowledgments whose position another publish has too.
	ConflictCount int64 `json:"-"`
}

// GroupResult counts the deliveries and violations of a group.
type GroupResult struct {
	MaxPause          time.Duration `json:"-"`
	DeliveredCount    int64         `json:"delivered_count"`
	DuplicateCount    int64         `json:"duplicate_count"`
	LateCount         int64         `json:"late_count"`
	LostCount         int64         `json:"lost_count"`
	GapCount          int64         `json:"gap_count"`
	ReorderedCount    int64         `json:"reordered_count"`
	MismatchCount     int64         `json:"mismatch_count"`
	ExpiredCount      int64         `json:"expired_count"`
	EarlyExpiredCount int64         `json:"early_expired_count"`
}

// Merge adds other to r.
func (r *GroupResult) Merge(other GroupResult) {
	r.MaxPause = max(r.MaxPause, other.MaxPause)
	r.DeliveredCount += other.DeliveredCount
	r.DuplicateCount += other.DuplicateCount
	r.LateCount += other.LateCount
	r.LostCount += other.LostCount
	r.GapCount += other.GapCount
	r.ReorderedCount += other.ReorderedCount
	r.MismatchCount += other.MismatchCount
	r.ExpiredCount += other.ExpiredCount
	r.EarlyExpiredCount += other.EarlyExpiredCount
}

// SecondResult counts the failed publishes that were scheduled in one second of the measurement.
type SecondResult struct {
	RefusedCount int64 `json:"refused_count"`
	UnknownCount int64 `json:"unknown_count"`
	// ServiceFailureCount is the part of both that services have sent. A phone's publishes fail while it reconnects.
	ServiceFailureCount int64 `json:"service_failure_count"`
}

// Result is indexed like the classes, groups and seconds of its plan.
type Result struct {
	Classes []ClassResult
	Groups  []GroupResult
	Seconds []SecondResult
}

// NewResult returns an empty result.
func NewResult(plan *workload.Plan) *Result {
	return &Result{make([]ClassResult, len(plan.Classes)), make([]GroupResult, len(plan.Groups)), make([]SecondResult, plan.CountSeconds())}
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	for i, class := range other.Classes {
		total := &r.Classes[i]
		total.ScheduledCount += class.ScheduledCount
		total.AcknowledgedCount += class.AcknowledgedCount
		total.RefusedCount += class.RefusedCount
		total.UnknownCount += class.UnknownCount
		total.SteadyFailureCount += class.SteadyFailureCount
		total.ConflictCount += class.ConflictCount
	}
	for i, group := range other.Groups {
		r.Groups[i].Merge(group)
	}
	for i, second := range other.Seconds {
		r.Seconds[i].RefusedCount += second.RefusedCount
		r.Seconds[i].UnknownCount += second.UnknownCount
		r.Seconds[i].ServiceFailureCount += second.ServiceFailureCount
	}
}

// publish is one scheduled publish of the topic under audit.
type publish struct {
	scheduled time.Duration
	// position comes from the acknowledgment, or else from the first delivery. It is zero if there was neither.
	position   target.Position
	generation int
	publisher  uint32
	kind       uint8 // of the record in the publisher log, or 0
	// receiver identifies the last checked subscription that received the publish or a notice for it.
	receiver int
}

func (p *publish) isAcknowledged() bool {
	return p.kind == kindAcknowledged || p.kind == kindAcknowledgedLate
}

type numberKey struct {
	generation int
	position   target.Position
}

// auditor checks one topic at a time and reuses its slices.
type auditor struct {
	plan       *workload.Plan
	guarantees target.Guarantees
	result     *Result

	// publishes is ordered by publisher and counter; firstIndexes[p] is the index of counter 0 of publisher p.
	publishes    []publish
	firstIndexes []int
	// acknowledged is ordered by generation, position and scheduled time.
	acknowledged []*publish
	// latestScheduled[i] is the latest scheduled time in acknowledged[:i+1] within one generation.
	latestScheduled []time.Duration
	// unacknowledgedNumbers has the positions at which unacknowledged publishes were delivered.
	unacknowledgedNumbers map[numberKey]bool

	subscriptionID int
	progress       []publisherProgress
	events         []pauseEvent
}

// CheckPartition audits the topics of a partition, given all their logs.
func CheckPartition(plan *workload.Plan, guarantees target.Guarantees, partition Partition, batches []Batch) *Result {
	type topicKey struct{ class, topic int }
	publishers, subscriptions := map[topicKey][]*PublisherLog{}, map[topicKey][]*SubscriptionLog{}
	for _, batch := range batches {
		for _, log := range batch.Publishers {
			key := topicKey{log.Class, log.Publisher / plan.Classes[log.Class].PublishersPerTopic}
			publishers[key] = append(publishers[key], log)
		}
		for _, log := range batch.Subscriptions {
			key := topicKey{plan.Groups[log.Group].Class.Index, log.Topic}
			subscriptions[key] = append(subscriptions[key], log)
		}
	}
	a := &auditor{plan: plan, guarantees: guarantees, result: NewResult(plan), unacknowledgedNumbers: map[numberKey]bool{}}
	for _, class := range plan.Classes {
		a.progress = make([]publisherProgress, class.PublishersPerTopic)
		for topic := partition.Index; topic < class.TopicCount; topic += partition.Count {
			key := topicKey{class.Index, topic}
			a.loadSchedules(class, topic)
			for _, log := range publishers[key] {
				a.loadOutcomes(log.Publisher%class.PublishersPerTopic, log.Records)
			}
			a.countOutcomes(class)
			a.indexAcknowledged(&a.result.Classes[class.Index])
			for _, log := range subscriptions[key] {
				if plan.Groups[log.Group].MembersPerPartition == 0 {
					a.checkSubscription(log)
				}
			}
			for _, group := range plan.Groups {
				if group.Class == class && group.MembersPerPartition > 0 {
					a.checkSubscription(mergeMemberLogs(plan, group.Index, subscriptions[key], partition.ClockError))
				}
			}
		}
	}
	return a.result
}

func (a *auditor) loadSchedules(class *workload.Class, topic int) {
	a.publishes, a.firstIndexes = a.publishes[:0], append(a.firstIndexes[:0], 0)
	clear(a.unacknowledgedNumbers)
	for publisher := range class.PublishersPerTopic {
		generation, generationEnd := 0, time.Duration(math.MinInt64)
		for schedule := class.NewSchedule(topic*class.PublishersPerTopic + publisher); schedule.Time != workload.Never; schedule.Advance() {
			if schedule.Time >= generationEnd {
				generation, generationEnd = class.GetGeneration(topic, schedule.Time)
			}
			a.publishes = append(a.publishes, publish{scheduled: schedule.Time, generation: generation, publisher: uint32(publisher)})
		}
		a.firstIndexes = append(a.firstIndexes, len(a.publishes))
	}
}

func (a *auditor) loadOutcomes(publisher int, records []byte) {
	publishes := a.publishes[a.firstIndexes[publisher]:a.firstIndexes[publisher+1]]
	for reader := (logReader{records: records}); len(reader.records) > 0; {
		kind := reader.readKind()
		p := &publishes[reader.key]
		p.kind = uint8(kind)
		if p.isAcknowledged() {
			p.position = reader.readPosition()
		}
	}
}

func (a *auditor) countOutcomes(class *workload.Class) {
	result := &a.result.Classes[class.Index]
	result.ScheduledCount += int64(len(a.publishes))
	for i := range a.publishes {
		p := &a.publishes[i]
		if p.kind == kindAcknowledged {
			result.AcknowledgedCount++
			continue
		}
		second := &SecondResult{}
		if p.scheduled >= 0 {
			second = &a.result.Seconds[p.scheduled/time.Second]
		}
		if p.kind == kindRefused {
			result.RefusedCount++
			second.RefusedCount++
		} else {
			result.UnknownCount++
			second.UnknownCount++
		}
		if !class.ArePhones {
			second.ServiceFailureCount++
		}
		if a.plan.IsSteady(p.scheduled) {
			result.SteadyFailureCount++
		}
	}
}

func compareNumber(p *publish, key numberKey) int {
	return cmp.Or(cmp.Compare(p.generation, key.generation), p.position.Compare(key.position))
}

func (a *auditor) indexAcknowledged(result *ClassResult) {
	a.acknowledged, a.latestScheduled = a.acknowledged[:0], a.latestScheduled[:0]
	for i := range a.publishes {
		if p := &a.publishes[i]; p.isAcknowledged() {
			a.acknowledged = append(a.acknowledged, p)
		}
	}
	slices.SortFunc(a.acknowledged, func(first, second *publish) int {
		return cmp.Or(compareNumber(first, numberKey{second.generation, second.position}), cmp.Compare(first.scheduled, second.scheduled))
	})
	for i, p := range a.acknowledged {
		latest := p.scheduled
		if i > 0 && a.acknowledged[i-1].generation == p.generation {
			latest = max(latest, a.latestScheduled[i-1])
			if a.guarantees.Numbering != target.Unnumbered && a.acknowledged[i-1].position == p.position {
				result.ConflictCount++
			}
		}
		a.latestScheduled = append(a.latestScheduled, latest)
	}
}

// findAfter returns the index in acknowledged of the first publish that is after the given number.
func (a *auditor) findAfter(generation int, position target.Position) int {
	index, _ := slices.BinarySearchFunc(a.acknowledged, numberKey{generation, position}, func(p *publish, key numberKey) int {
		return cmp.Or(compareNumber(p, key), -1)
	})
	return index
}
