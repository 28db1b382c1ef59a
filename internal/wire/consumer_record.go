package wire

// ConsumerName is what the ID of a consumer group or a checkpoint is the hash of. It is stored only for operators.
type ConsumerName struct {
	Name, Filter string
	// Subject is empty for a group, and in a cluster without tokens.
	Subject string
}

// Append appends the record's value.
func (n *ConsumerName) Append(buffer []byte) []byte {
	return AppendBytes16(AppendBytes16(AppendBytes16(buffer, n.Name), n.Filter), n.Subject)
}

// Decode parses the record's value.
func (n *ConsumerName) Decode(value []byte) error {
	r := NewReader(value)
	n.Name, n.Filter, n.Subject = r.ReadString(), r.ReadString(), r.ReadString()
	return r.Finish("consumer name")
}
