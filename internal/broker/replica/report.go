package replica

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// No delivery waits for a commit point's progress report, so reports are delayed until one covers
// several appends and one packet carries many. Weight is measured in appended bytes.
const (
	maxReportDelay = 20 * time.Millisecond
	// maxUnreportedWeight keeps the logs, which wait for the reports, small enough for the CPU cache.
	maxUnreportedWeight = 1 << 20
	// reportSliceWeight bounds the entries that the leaders apply on receiving one slice of reports.
	reportSliceWeight = 16 << 10
	// reportPrefetchDistance is the number of reports that take as long as a cache miss.
	reportPrefetchDistance = 6
)

type deferredReport struct {
	group *Group
	dueAt time.Duration
}

// reportQueue lists the followers with unreported progress, oldest first from head.
type reportQueue struct {
	items  []deferredReport
	head   int
	weight int
}

func (s *Set) deferReport(g *Group, weight int) {
	if g.following.unreportedWeight == 0 {
		s.reports.items = append(s.reports.items, deferredReport{group: g, dueAt: s.clock.Now + maxReportDelay})
	}
	g.following.unreportedWeight += weight
	s.reports.weight += weight
}

// sendDueReports sends slices of reports while the oldest is due, and returns the next deadline.
func (s *Set) sendDueReports() time.Duration {
	q := &s.reports
	for q.head < len(q.items) {
		if dueAt := q.items[q.head].dueAt; dueAt > s.clock.Now && q.weight < maxUnreportedWeight {
			return dueAt
		}
		for floor := q.weight - reportSliceWeight; q.head < len(q.items) && q.weight > floor; q.head++ {
			if ahead := q.head + reportPrefetchDistance; ahead < len(q.items) {
				q.items[ahead].group.prefetch()
			}
			g := q.items[q.head].group
			q.weight -= g.following.unreportedWeight
			g.following.unreportedWeight = 0
			g.sendProgress(0, stream.Deferred)
		}
		if 2*q.head >= len(q.items) {
			q.items, q.head = q.items[:copy(q.items, q.items[q.head:])], 0
		}
	}
	return stream.Never
}
