package wire

import "time"

// ScanAgeLimit ends a scan before the first match that is younger than MinAge, unless the result has a gap. An age is
// in log time, counted from the end of the interval in which a message was appended, so it can be negative.
type ScanAgeLimit struct {
	MinAge time.Duration
	// IsFirstMatchDue lowers MinAge to the age of the first match, so that the scan makes progress.
	IsFirstMatchDue bool
}

// OrderedScan is a Scan with a limit, by which a reader takes the oldest messages of all shards first.
type OrderedScan struct {
	Limit ScanAgeLimit
	Scan  Scan
}

// Append appends the frame.
func (f *OrderedScan) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeOrderedScan)
	return EndFrame(f.Scan.Append(AppendBool(AppendUint64(buffer, uint64(f.Limit.MinAge)), f.Limit.IsFirstMatchDue)), start)
}

// Decode parses the frame's body.
func (f *OrderedScan) Decode(body []byte) error {
	r := NewReader(body)
	f.Limit = ScanAgeLimit{MinAge: time.Duration(r.ReadUint64()), IsFirstMatchDue: r.ReadBool()}
	r.ReadBytes(HeaderBytes)
	return f.Scan.Decode(r.ReadRest())
}
