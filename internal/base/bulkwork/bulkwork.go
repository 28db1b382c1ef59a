// Package bulkwork counts the work that a tier does in one piece whose size depends on the data. The event
// loop reads the counters to explain a stall. They are totals of the process, and no decision depends on them.
package bulkwork

import "sync/atomic"

var (
	// SnapshotBytes is the size of the snapshot parts that were encoded or decoded.
	SnapshotBytes atomic.Int64
	// RehashedBucketCount is the number of buckets that resizes of hash tables have visited or created.
	RehashedBucketCount atomic.Int64
)
