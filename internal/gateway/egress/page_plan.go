package egress

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Live messages wait behind a page on its link. So a catch-up starts with small pages, and they double only while
// they arrive quickly. After a late page, another replica is asked first. On a capped link, a full page would delay
// the feeds for up to a second.
const (
	minPageBytes = 8 << 10
	maxPageBytes = 128 << 10
	// maxPageDelay is the time that a page may take, beyond two of the network's usual round trips, and still double.
	maxPageDelay = 10 * time.Millisecond
	// Each late page raises the floor by 1/slowGrowthDivisor, so that the catch-up overtakes any topic that fits the link.
	slowGrowthDivisor = 32
)

// pagePlan describes the next page of a catch-up.
type pagePlan struct {
	// limitBytes falls to floorBytes after a late page, since the next replica may be the slower one.
	limitBytes, floorBytes int32
	// lateReplica is 0, or the broker of the latest late page.
	lateReplica wire.NodeID
}

var firstPagePlan = pagePlan{limitBytes: minPageBytes, floorBytes: minPageBytes}

// planNextPage returns the plan that follows a page from replica.
func (p pagePlan) planNextPage(replica wire.NodeID, roundTrip, usualRoundTrip time.Duration) pagePlan {
	if roundTrip <= maxPageDelay+2*usualRoundTrip {
		p.limitBytes = min(2*p.limitBytes, maxPageBytes)
		return p
	}
	floorBytes := min(p.floorBytes+p.floorBytes/slowGrowthDivisor, maxPageBytes)
	return pagePlan{limitBytes: floorBytes, floorBytes: floorBytes, lateReplica: replica}
}
