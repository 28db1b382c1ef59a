package wire

import "iter"

const (
	// RetainedProgressOverheadBytes is the size of an element of a RetainedProgress besides its topic.
	RetainedProgressOverheadBytes = 4
	// AfterAllTopics follows every topic name, since it is not UTF-8.
	AfterAllTopics = "\xff"
)

// RetainedProgress is an encoded list of shards, each with a name up to which a subscriber has its
// retained messages.
type RetainedProgress []byte

// CountSpareBytes returns how much can be added to Retained within MaxClientBodyBytes. The frame has a cursor already.
func (f *SubscribeFilter) CountSpareBytes() int {
	return MaxClientBodyBytes + HeaderBytes - len(f.Append(nil))
}

// Add appends a shard.
func (p RetainedProgress) Add(shard ShardID, lastTopic string) RetainedProgress {
	return AppendBytes16(AppendUint16(p, uint16(shard)), lastTopic)
}

// All iterates over the shards and their names.
func (p RetainedProgress) All() iter.Seq2[ShardID, []byte] {
	return func(yield func(ShardID, []byte) bool) {
		for r := NewReader(p); r.HasMore(); {
			shard, lastTopic := ShardID(r.ReadUint16()), r.ReadBytes16()
			if r.failed || !yield(shard, lastTopic) {
				return
			}
		}
	}
}
