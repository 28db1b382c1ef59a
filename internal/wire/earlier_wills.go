package wire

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
