package filterfeed

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A wide subscription has more than one shard. When its node dies, another node opens it again on each of them, so a
// node admits only as many as the others can resume within a failover's pause (journal/wildcards.md). Brokers have
// limits too, which they announce. All of them refuse only a new subscription: one that resumes was admitted before.
// A clean MQTT session cannot show that it was, so a node admits twice as many while a broker reports a lost gateway.
const (
	// wideCursorCapacity admits nearly 3,400 subscriptions of 1,024 shards, or 3,000 if they have one principal.
	wideCursorCapacity = 3400 << 10
	// refusalReportDuration is how long a refusal is a problem of the node.
	refusalReportDuration = time.Minute
)

// wideLimit tracks a node's wide subscriptions.
type wideLimit struct {
	cursors fairshare.Pool
	// heldCounts has the cursors by principal.
	heldCounts map[string]int64
	// brokers has the sessions that have announced a limit as reached.
	brokers map[link.Session]wire.WideFilterLimit
	// lastRefusal is reported until reportedUntil.
	lastRefusal   string
	reportedUntil time.Duration
}

// countCursors takes a negative cursorCount for a subscription that closes.
func (l *wideLimit) countCursors(principal string, cursorCount int) {
	if cursorCount >= -1 && cursorCount <= 1 {
		return
	}
	l.cursors.Used += int64(cursorCount)
	if l.heldCounts[principal] += int64(cursorCount); l.heldCounts[principal] == 0 {
		delete(l.heldCounts, principal)
	}
}

func (feeds *Feeds) handleWideFilterLimit(peer link.Session, body []byte) error {
	var limit wire.WideFilterLimit
	if err := limit.Decode(body); err != nil {
		return err
	}
	if feeds.limit.brokers[peer] = limit; limit == (wire.WideFilterLimit{}) {
		delete(feeds.limit.brokers, peer)
	}
	return nil
}

// admitSubscription returns nil if a new subscription of principal may read the feed with key.
func (feeds *Feeds) admitSubscription(principal string, key feedKey) *RequestError {
	l, cursorCount := &feeds.limit, key.partition.CountShards(feeds.shardCount)
	switch {
	case cursorCount <= 1:
	case !l.admitsCursors(principal, cursorCount):
		return feeds.refuseWideFilter(key.filter, "the gateway has as many wide filters as a failover can resume")
	case len(l.brokers) > 0 && feeds.feedsByKey[key] == nil && slices.ContainsFunc(feeds.shards, feeds.hasFullSource):
		return feeds.refuseWideFilter(key.filter, "a broker serves as many wide filters as a failover can move")
	}
	return nil
}

func (l *wideLimit) admitsCursors(principal string, cursorCount int) bool {
	if l.cursors.Admits(l.heldCounts[principal], int64(cursorCount)) {
		return true
	}
	doubled := fairshare.Pool{Capacity: 2 * l.cursors.Capacity, Used: l.cursors.Used}
	for _, limit := range l.brokers {
		if limit.HasLostGateway {
			return doubled.Admits(l.heldCounts[principal], int64(cursorCount))
		}
	}
	return false
}

func (feeds *Feeds) hasFullSource(shard shardState) bool {
	found := feeds.sources.byID[shard.source]
	return found != nil && feeds.limit.brokers[found.peer].HasMaxFeeds
}

// AdmitStoredSubscription returns nil if a persistent MQTT session may add a subscription to pattern. Subscribe
// follows.
func (feeds *Feeds) AdmitStoredSubscription(pattern string) *RequestError {
	if _, isConfined := feeds.routes.GetCluster().FindFilterShard([]byte(pattern)); isConfined {
		return nil
	}
	for _, limit := range feeds.limit.brokers {
		if limit.HasMaxSessions {
			return feeds.refuseWideFilter(pattern, "a broker stores as many sessions with wide filters as can resume at once")
		}
	}
	return nil
}

func (feeds *Feeds) refuseWideFilter(pattern, cause string) *RequestError {
	remedy := "subscribe to exact topics or to fewer filters, or add nodes"
	if key := filter.SuggestShardKey(pattern); key != "" {
		remedy = fmt.Sprintf("it reads one shard in a cluster that is created with --shard-key %q; otherwise %s", key, remedy)
	}
	detail := fmt.Sprintf("filter %.256q is wide, since it reads every shard, and %s: %s", pattern, cause, remedy)
	feeds.limit.lastRefusal, feeds.limit.reportedUntil = detail, feeds.clock.Now+refusalReportDuration
	return &RequestError{Status: wire.StatusRateLimit, Detail: detail}
}

// ListProblems describes the last refusal of a wide filter, for a minute.
func (feeds *Feeds) ListProblems() []problem.Problem {
	if feeds.clock.Now >= feeds.limit.reportedUntil {
		return nil
	}
	refusal := problem.New(problem.ClientLimited, "subscriptions are refused: %s", feeds.limit.lastRefusal)
	return []problem.Problem{refusal.WithMagnitude("wide filters", 1)}
}
