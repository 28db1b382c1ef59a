package host

import (
	"time"
)

// collectionPeriod is below the 2 minutes after which the runtime would start a collection by itself.
const collectionPeriod = 115 * time.Second

// scheduleCollections calls collect at each multiple of collectionPeriod on the wall clock, and so at the same time
// on all nodes. A message passes three to five nodes, and is late if any of them marks. So collections at different
// times delay that many times as many messages (journal/slow-seconds.md).
func scheduleCollections(collect func()) {
	time.AfterFunc(time.Until(time.Now().Truncate(collectionPeriod).Add(collectionPeriod)), func() {
		collect()
		scheduleCollections(collect)
	})
}
