package wire

// Publish is one attempt of a publish. The gateway answers each attempt with one PublishResult.
type Publish struct {
	PublishHeader
	// Attempt is echoed in the result, so that the producer can match it to one send.
	Attempt uint16
	// SentAtMillis is the client's estimate of the gateway's clock: the last ClockMillis received plus
	// the time since. The gateway refuses a copy older than MaxTransitAge.
	SentAtMillis uint32
	Topic        []byte
	Headers      Headers
	Payload      []byte
}

// Append appends the frame.
func (f *Publish) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePublish)
	buffer = AppendUint32(AppendUint16(f.append(buffer), f.Attempt), f.SentAtMillis)
	buffer = AppendBytes16(AppendBytes16(buffer, f.Topic), []byte(f.Headers))
	return EndFrame(append(buffer, f.Payload...), start)
}

// Decode parses the frame's body.
func (f *Publish) Decode(body []byte) error {
	r := NewReader(body)
	f.read(&r)
	f.Attempt, f.SentAtMillis = r.ReadUint16(), r.ReadUint32()
	f.Topic, f.Headers, f.Payload = r.ReadBytes16(), r.ReadBytes16(), r.ReadRest()
	return r.Finish("publish frame")
}

// ReadPublishTopic returns the Topic of a Publish frame's body, without decoding the rest. It checks nothing else.
func ReadPublishTopic(body []byte) []byte {
	const topicOffset = publishHeaderBytes + 2 + 4
	r := NewReader(body[min(topicOffset, len(body)):])
	return r.ReadBytes16()
}

// PublishResult answers one attempt.
type PublishResult struct {
	Counter uint64
	Attempt uint16
	Status  Status
	// Position is set with StatusAcknowledged and StatusConditionFailed.
	Position Position
	// Detail may explain a refusal.
	Detail []byte
}

// Append appends the frame.
func (f *PublishResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePublishResult)
	buffer = append(AppendUint16(AppendUint64(buffer, f.Counter), f.Attempt), byte(f.Status))
	return EndFrame(append(AppendPosition(buffer, f.Position), f.Detail...), start)
}

// Decode parses the frame's body.
func (f *PublishResult) Decode(body []byte) error {
	r := NewReader(body)
	f.Counter, f.Attempt, f.Status = r.ReadUint64(), r.ReadUint16(), Status(r.ReadUint8())
	f.Position, f.Detail = r.ReadPosition(), r.ReadRest()
	return r.Finish("publish result frame")
}
