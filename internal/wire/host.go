package wire

// TypeBackfillActivity is sent to the brokers of the sender's host, from protocol 3 on.
const TypeBackfillActivity Type = 156

// SharesMachineWith reports whether both nodes have the same machine label. An empty label matches none.
func (n *NodeInfo) SharesMachineWith(other *NodeInfo) bool {
	return n.Machine != "" && n.Machine == other.Machine
}

// BackfillActivity says whether the sender is backfilling, until the next one or the session's end.
type BackfillActivity struct {
	IsActive bool
}

// Append appends the frame.
func (f *BackfillActivity) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeBackfillActivity)
	return EndFrame(AppendBool(buffer, f.IsActive), start)
}

// Decode parses the frame's body.
func (f *BackfillActivity) Decode(body []byte) error {
	r := NewReader(body)
	f.IsActive = r.ReadBool()
	return r.Finish("backfill activity frame")
}
