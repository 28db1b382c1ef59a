package wire

import "time"

// MaxRunningCallsDuration limits GroupRunningCalls.DurationMillis.
const MaxRunningCallsDuration = 5 * time.Second

// GroupRunningCalls says that a worker still runs calls of a join that has ended. It has no answer. Those of the
// shards that wait for an interrupted call keep waiting for DurationMillis.
type GroupRunningCalls struct {
	DurationMillis uint32
	// Slot is that of the JoinGroup.
	Slot         uint16
	Filter, Name string
	Shards       ShardList
}

// Append appends the frame.
func (f *GroupRunningCalls) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupRunningCalls)
	buffer = AppendBytes16(AppendBytes16(AppendUint16(AppendUint32(buffer, f.DurationMillis), f.Slot), f.Filter), f.Name)
	return EndFrame(append(buffer, f.Shards...), start)
}

// Decode parses the frame's body. Shards aliases it.
func (f *GroupRunningCalls) Decode(body []byte) error {
	r := NewReader(body)
	f.DurationMillis, f.Slot, f.Filter, f.Name, f.Shards = r.ReadUint32(), r.ReadUint16(), r.ReadString(), r.ReadString(), r.ReadRest()
	return r.Finish("group running calls frame")
}
