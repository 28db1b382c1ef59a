package group

import (
	"cmp"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// outlastingCalls are a worker's calls that no strand of an owned shard accounts for. The coordinator keeps their
// topics' owners waiting, and passes the results on.
type outlastingCalls struct {
	// handedOver has the strands of released shards that had deliveries in flight. declaredCalls are from earlier joins.
	handedOver    []*strand
	declaredCalls []wire.GroupCall
	// callVersion rises with each change of the two. While it is 0, the coordinator keeps those of the previous join.
	callVersion uint64
	// results follow the storedResultCount that the coordinator has confirmed. Those before sentResultCount are final.
	results                            []wire.CallResult
	storedResultCount, sentResultCount int
	lateReportBytes                    int
}

// declareCalls replaces the calls of the worker's previous join.
func (a *attachment) declareCalls() {
	m := a.member
	if m.request.TopicWorker != nil || !m.CanAnnounceCalls() {
		a.declaredCalls, a.callVersion = m.request.RunningCalls, 1
	}
}

func (a *attachment) hasDeclaredCalls() bool { return len(a.declaredCalls) > 0 }

// endPreviousCalls follows the confirmation of a worker that has no running call when it joins, but reports their
// results only after that.
func (a *attachment) endPreviousCalls() {
	if a.callVersion == 0 {
		a.callVersion++
		a.requestHeartbeat()
	}
}

// EndCalls takes some of JoinRequest.RunningCalls, after the late acknowledgments of those that have succeeded.
func (m *Member) EndCalls(calls []wire.GroupCall) {
	if a, isAttached := m.coordination.(*attachment); isAttached && len(a.declaredCalls) > 0 && m.state < memberClosed {
		slices.SortFunc(calls, wire.GroupCall.Compare)
		a.declaredCalls = slices.DeleteFunc(a.declaredCalls, func(call wire.GroupCall) bool {
			_, hasEnded := slices.BinarySearchFunc(calls, call, wire.GroupCall.Compare)
			return hasEnded
		})
		// The deliveries of this join may have waited for those calls.
		m.progressedAt = m.tier.getTime()
		a.callVersion++
		a.requestHeartbeat()
	}
}

func (a *attachment) listCalls() []wire.GroupCall {
	a.handedOver = slices.DeleteFunc(a.handedOver, func(s *strand) bool { return s.state == strandEnded })
	calls := slices.Clone(a.declaredCalls)
	for _, s := range a.handedOver {
		calls = append(calls, s.getCall())
	}
	return wire.LimitGroupCalls(calls)
}

// finishHandover passes the progress of a strand whose last call has ended to the shard's next owner.
func (a *attachment) finishHandover(s *strand) {
	lastIndex := len(a.results) - 1
	if a.storedResultCount+lastIndex < a.sentResultCount || a.results[lastIndex].Shard != s.shard {
		lastIndex, a.results = lastIndex+1, append(a.results, wire.CallResult{Shard: s.shard})
	}
	topic := wire.BlockedTopic{Key: s.key, Cursor: s.cursor, Failure: s.failure.encode()}
	a.results[lastIndex].Topics = a.results[lastIndex].Topics.Add(&topic)
	a.callVersion++
	a.requestHeartbeat()
}

func (a *attachment) handleLateAcknowledgment(report *wire.GroupLateAcknowledgment) {
	if len(report.Digests) > 0 {
		a.addLateReport(wire.CallResult{
			Shard: report.Shard, Token: report.Token, Digests: slices.Clone(report.Digests), Keys: slices.Clone(report.Keys),
		})
	}
}

// countLateReportBytes returns the size of a result's digests, or else of its late failures.
func countLateReportBytes(result *wire.CallResult) int {
	return cmp.Or(len(result.Digests), len(result.Keys))
}

func (a *attachment) addLateReport(result wire.CallResult) {
	listBytes := countLateReportBytes(&result)
	totalBytes := a.lateReportBytes + lateReportOverheadBytes + listBytes
	if listBytes <= maxDigestBytes && totalBytes <= a.member.tier.computeLateReportLimit() {
		a.lateReportBytes, a.results = totalBytes, append(a.results, result)
		a.requestHeartbeat()
	}
}

// confirmResults drops the first resultCount of all the attachment's results.
func (a *attachment) confirmResults(resultCount int) {
	for ; a.storedResultCount < resultCount; a.storedResultCount++ {
		if listBytes := countLateReportBytes(&a.results[0]); listBytes > 0 {
			a.lateReportBytes -= lateReportOverheadBytes + listBytes
		}
		a.results[0], a.results = wire.CallResult{}, a.results[1:]
	}
}
