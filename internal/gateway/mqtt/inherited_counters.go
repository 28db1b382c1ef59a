package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// An inherited record may lack its session's last connections. Other shards remember their counters, and would take a
// reuse for a duplicate. The claim that skips those counters can be lost too, so that a later generation inherits the
// same record again. So the skip grows with the generation, which is the Unix time of its start.

const (
	// maxForgottenConnectionCount is the number of a session's connections that a record may lack at its first
	// inheritance.
	maxForgottenConnectionCount = 1024
	// maxForgottenConnectionsPerSecond is their average rate between the starts of two generations that inherit it.
	maxForgottenConnectionsPerSecond = 16
	// maxSkippedRange leaves half of a producer's ranges for the later connections. An age of 3 days reaches it.
	maxSkippedRange = maxInheritedCounter / countersPerConnection / 2
)

// skipForgottenCounters prepares a record that generation has inherited for its claim.
func (h *handshake) skipForgottenCounters(stored *sessionRecord, generation wire.Generation) {
	ageSeconds := uint64(max(int64(generation)-time.UnixMicro(stored.writtenAtUnixMicro).Unix(), 0))
	skippedCount := maxForgottenConnectionCount + ageSeconds*maxForgottenConnectionsPerSecond
	if stored.lastCounter/countersPerConnection+skippedCount < maxSkippedRange {
		stored.lastCounter += skippedCount * countersPerConnection
		return
	}
	// The counters of the receipts belong to the earlier producer.
	stored.producer, stored.lastCounter, stored.receipts = h.client.server.drawID(), 0, nil
}
