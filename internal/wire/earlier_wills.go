package wire

import "time"

// EarlierWill is a pending will whose WillFence has the Session and the Producer of a new one, and a lower Counter.
// From Version7 on, the Value of the Result of a will's creation lists them, oldest first.
type EarlierWill struct {
	Key []byte
	// HasDelay is false if the will is due as soon as its hold ends.
	HasDelay bool
}

// MaxListedWillCount limits that list. The next creation lists the rest.
const MaxListedWillCount = 16

// Append appends the entry.
func (w EarlierWill) Append(buffer []byte) []byte {
	return AppendBool(AppendBytes16(buffer, w.Key), w.HasDelay)
}

// ReadEarlierWill returns the next EarlierWill.
func (r *Reader) ReadEarlierWill() EarlierWill {
	return EarlierWill{Key: r.ReadBytes16(), HasDelay: r.ReadBool()}
}

// ReplacedWill names a will of the same shard that ends in the entry that creates another. The zero value names none.
// It needs Version7.
type ReplacedWill struct {
	Key []byte
	// IsDue publishes the will. Otherwise it is cancelled. Either leaves an empty record, which stops a late copy of
	// the will's creation.
	IsDue bool
}

// CancelledWillLifetime is the time to live of the empty record that a cancellation leaves. It outlasts any copy of the
// command that creates the will.
const CancelledWillLifetime = time.Minute
