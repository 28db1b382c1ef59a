package wire

// These frames need Version7.
const (
	// TypeExitQuery asks a broker whether a gateway's process has ended.
	TypeExitQuery Type = 77
	// TypeExitProof is the only answer: a broker without a proof sends none.
	TypeExitProof Type = 78
)

// ExitQuery names the gateway in question.
type ExitQuery struct{ Node NodeID }

// Append appends the frame.
func (f *ExitQuery) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeExitQuery)
	return EndFrame(AppendUint64(buffer, uint64(f.Node)), start)
}

// Decode parses the frame's body.
func (f *ExitQuery) Decode(body []byte) error {
	r := NewReader(body)
	f.Node = NodeID(r.ReadUint64())
	return r.Finish("exit query frame")
}

// ExitProof says that the process of Node has ended.
type ExitProof struct{ Node NodeID }

// Append appends the frame.
func (f *ExitProof) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeExitProof)
	return EndFrame(AppendUint64(buffer, uint64(f.Node)), start)
}

// Decode parses the frame's body.
func (f *ExitProof) Decode(body []byte) error {
	r := NewReader(body)
	f.Node = NodeID(r.ReadUint64())
	return r.Finish("exit proof frame")
}
