package wire

import "time"

// SettlePublishesCommand ends the PublishCommand.RememberedSeconds of a producer's publishes on one topic, unless
// the shard has accepted a counter above LastCounter there. Their positions then stay for at most the retention window.
type SettlePublishesCommand struct {
	// TopicHash is the XXH64 of the topic's name.
	Producer, TopicHash, LastCounter uint64
	// RememberedSeconds, unless it is 0, postpones that end instead: the positions stay for at least that long.
	RememberedSeconds uint32
}

// Append implements Command.
func (c SettlePublishesCommand) Append(buffer []byte) []byte {
	encoded := RecordCommand{Operation: RecordSettlePublishes, Key: AppendUint64(AppendUint64(nil, c.Producer), c.TopicHash), Request: c.LastCounter}
	encoded.TimeToLiveMillis = uint64(c.RememberedSeconds) * uint64(time.Second/time.Millisecond)
	return encoded.Append(buffer)
}

// ConvertToSettlePublishes returns the command of a RecordSettlePublishes.
func (c *RecordCommand) ConvertToSettlePublishes() SettlePublishesCommand {
	r := NewReader(c.Key)
	return SettlePublishesCommand{
		Producer: r.ReadUint64(), TopicHash: r.ReadUint64(), LastCounter: c.Request,
		RememberedSeconds: uint32(c.TimeToLiveMillis / uint64(time.Second/time.Millisecond)),
	}
}
