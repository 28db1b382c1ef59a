package filterfeed

import "time"

// A shard that is behind crosses the gateway's link twice, since its live messages are discarded and scanned later. If
// the link has no room for both, passes in the order of age never gain. So a pass that follows such a one also takes
// some shards up to their heads. Those cross the link once from then on, which leaves more of it to the others.

// passesPerRotation is the number of passes in which each shard leads once.
const passesPerRotation = 4

// minLeadDuration is the least time that a leading shard has to reach its head.
const minLeadDuration = time.Second

// leadingShards are those that may pass the cutoff of the current pass. The zero value has none.
type leadingShards struct {
	startIndex, endIndex int
	// cutoff ends the pass even if a leading shard's traffic exceeds the room on the link.
	cutoff time.Duration
	// liveBytes and acceptedBytes are those of the feed and of the scanWindow at the start of the pass, if isMeasured.
	liveBytes     uint64
	acceptedBytes int
	isMeasured    bool
}

// selectLeadingShards starts a pass whose oldest message has age. The other shards fall further behind meanwhile, so
// none leads in the second half of the retention window. A full sink resets the lead, since the link is not its limit.
func (s *Subscription) selectLeadingShards(age time.Duration) (hasLead bool) {
	t, previous := s.feed.tier, s.order.lead
	next := leadingShards{liveBytes: s.feed.liveBytes, acceptedBytes: s.window.acceptedBytes, isMeasured: true}
	liveBytes, scannedBytes := int(next.liveBytes-previous.liveBytes), next.acceptedBytes-previous.acceptedBytes
	next.startIndex = previous.endIndex % len(s.cursors)
	next.endIndex = next.startIndex
	if previous.isMeasured && isGainingSlowly(scannedBytes, liveBytes) && age < t.routes.GetCluster().Retention/2 {
		next.endIndex = min(next.startIndex+max(len(s.cursors)/passesPerRotation, 1), len(s.cursors))
		next.cutoff = t.clock.Now + max(age, minLeadDuration)
	}
	s.order.lead = next
	return next.endIndex > next.startIndex
}
