package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// An inherited record may lack its session's last connections. Other shards remember their counters, and would take a
// reuse for a duplicate. The claim that skips those counters can be lost too, so that a later generation inherits the
// same record again. So the skip grows with the generation, which is the Unix time of its start.
//
// A new producer would need no skip, but would lose the counters of the receipts, and make a delayed will due.

const (
	// maxForgottenConnectionCount is the number of a session's connections that a record may lack at its first
	// inheritance.
	maxForgottenConnectionCount = 1024
	// maxForgottenConnectionsPerSecond is their average rate between the starts of two generations that inherit it.
	maxForgottenConnectionsPerSecond = 16
	// The growth restarts after skipPeriodSeconds, so that no inheritance uses more than 1.4% of a session's ranges.
	skipPeriodSeconds = 2 * 60 * 60
	// skipLeadSeconds moves that restart away from the age 0, which a small clock offset makes negative.
	skipLeadSeconds = 10 * 60
	// A generation has one of rangeOffsetCount offsets, which leave three quarters of a range. They repeat after 3 days.
	rangeOffsetCount = 1 << 18
	rangeOffsetStep  = countersPerConnection / 4 / rangeOffsetCount
)

// skipForgottenCounters prepares a record that generation has inherited for its claim.
func (r *sessionRecord) skipForgottenCounters(generation wire.Generation) {
	ageSeconds := int64(generation) - time.UnixMicro(r.writtenAtUnixMicro).Unix()
	phaseSeconds := uint64((ageSeconds+skipLeadSeconds)%skipPeriodSeconds+skipPeriodSeconds) % skipPeriodSeconds
	skippedCount := maxForgottenConnectionCount + phaseSeconds*maxForgottenConnectionsPerSecond
	r.lastCounter += skippedCount * countersPerConnection
}

// computeRangeOffset returns the number of counters that a connection leaves unused at the start of its range. If the
// skip was too short, the connection thus reuses a forgotten range but none of its counters. A shard then answers that
// the outcome is unknown, and not with another message's success.
func computeRangeOffset(generation wire.Generation) uint64 {
	return uint64(generation) % rangeOffsetCount * rangeOffsetStep
}
