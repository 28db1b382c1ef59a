// Package saved keeps a broker's replicas and archives in files, so that they outlast the stop of every process.
//
// A file is one more survivor of a re-creation, or one more source of a backfill. It never votes and never continues a
// generation, and no acknowledgment or delivery waits for a disk (journal/saved-state.md).
//
// A Store collects the records of all shards and writes them in batches. Each batch is a new, immutable file, which is
// removed once all of its records are superseded. Invariants:
//
//   - A record holds only applied entries, so it is a prefix of its generation's history.
//   - A record is used only if its checksum holds. A damaged one does not affect the others in its file.
//   - A record is removed only after its successor is durable.
//
// The package is sans-I/O and runs on the driver's goroutine. Only a Disk's operations run elsewhere.
package saved
