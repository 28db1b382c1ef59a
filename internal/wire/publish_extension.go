package wire

import "fmt"

// publishExtensionEscape is no valid size of a topic. In its place, a PublishExtension and then the topic follow.
const publishExtensionEscape = 1<<16 - 1

// conditionEscape is like publishExtensionEscape, with PublishCommand.ExpectedRetained first.
const conditionEscape = publishExtensionEscape - 1

// retainedAgeEscape is followed by PublishExtension.RetainedAgeMillis and one of the other escapes. It needs Version7.
const retainedAgeEscape = conditionEscape - 1

// PublishExtension has the fields of a PublishCommand that only a gateway sets.
type PublishExtension struct {
	// RememberedSeconds makes the shard keep the publish's position for that long, for a lookup after MaxRetryAge.
	RememberedSeconds uint32
	// RetainedAgeMillis is the part of a retained message's expiry interval that has passed before the command was
	// sent.
	RetainedAgeMillis uint32
	Fence             ConnectionFence
}

// ConnectionFence orders a publish with those of its client's other connections, which may have other producers. Each
// connection has its own range of the counters of Producer. The zero value is no fence.
//
// The shard answers StatusTooOld if Producer has reached LastCounter on the topic. Otherwise it raises Producer to FirstCounter.
// With LookupRetryAgeMillis, it raises Producer on all of the shard's topics instead, which takes only one record.
type ConnectionFence struct {
	Producer, FirstCounter, LastCounter uint64
}

func (e *PublishExtension) appendExtension(buffer []byte) []byte {
	return e.appendExtensionFields(AppendUint16(buffer, publishExtensionEscape))
}

func (e *PublishExtension) appendExtensionFields(buffer []byte) []byte {
	buffer = AppendUint32(buffer, e.RememberedSeconds)
	return AppendUint64(AppendUint64(AppendUint64(buffer, e.Fence.Producer), e.Fence.FirstCounter), e.Fence.LastCounter)
}

// decodeExtended parses what follows escape, which is one of the three escapes.
func (c *PublishCommand) decodeExtended(escape int, rest []byte) error {
	r := NewReader(rest)
	if escape == retainedAgeEscape {
		c.RetainedAgeMillis, escape = r.ReadUint32(), int(r.ReadUint16())
		if c.RetainedAgeMillis == 0 || escape < conditionEscape {
			return fmt.Errorf("%w publish command: its age is zero, or no extension follows", ErrMalformed)
		}
	}
	if escape == conditionEscape {
		if c.ExpectedRetained = r.ReadPosition(); !c.IsConditional() {
			return fmt.Errorf("%w publish command: its condition is zero or truncated", ErrMalformed)
		}
	}
	c.RememberedSeconds, c.Fence = r.ReadUint32(), ConnectionFence{Producer: r.ReadUint64(), FirstCounter: r.ReadUint64(), LastCounter: r.ReadUint64()}
	c.Topic, c.Content = r.ReadBytes16(), r.ReadRest()
	if c.PublishExtension == (PublishExtension{}) && !c.IsConditional() {
		return fmt.Errorf("%w publish command: its extension is zero or truncated", ErrMalformed)
	}
	return r.Finish("publish command")
}
