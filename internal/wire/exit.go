package wire

// These frames need Version7.
const (
	// TypeExitQuery asks a broker whether a gateway's process has ended.
	TypeExitQuery Type = 77
	// TypeExitProof is the only answer to a gateway: a broker without a proof sends none.
	TypeExitProof Type = 78
	// TypeAbsenceReport answers a query from another broker, or revokes such an answer or a proof.
	TypeAbsenceReport Type = 76
)

// ExitQuery names the gateway in question.
type ExitQuery struct {
	Node NodeID
	// IsFromArbiter asks for the receiver's own AbsenceReport instead of a proof.
	IsFromArbiter bool
}

// Append appends the frame.
func (f *ExitQuery) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeExitQuery)
	return EndFrame(AppendBool(AppendUint64(buffer, uint64(f.Node)), f.IsFromArbiter), start)
}

// Decode parses the frame's body.
func (f *ExitQuery) Decode(body []byte) error {
	r := NewReader(body)
	f.Node, f.IsFromArbiter = NodeID(r.ReadUint64()), r.ReadBool()
	return r.Finish("exit query frame")
}

// ExitProof says that the process of Node has ended.
type ExitProof struct {
	Node NodeID
	// UnaskedBrokers have no session with the sender.
	UnaskedBrokers []NodeID
}

// Append appends the frame.
func (f *ExitProof) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeExitProof)
	buffer = AppendUint64(buffer, uint64(f.Node))
	for _, broker := range f.UnaskedBrokers {
		buffer = AppendUint64(buffer, uint64(broker))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *ExitProof) Decode(body []byte) error {
	r := NewReader(body)
	f.Node = NodeID(r.ReadUint64())
	for f.UnaskedBrokers = nil; r.HasMore(); {
		f.UnaskedBrokers = append(f.UnaskedBrokers, NodeID(r.ReadUint64()))
	}
	return r.Finish("exit proof frame")
}

// AbsenceReport says that the sender has no session with Node, and no other sign of its process.
type AbsenceReport struct {
	Node NodeID
	// IsRevoked says instead that a broker has linked with Node since the sender's last report or proof.
	IsRevoked bool
}

// Append appends the frame.
func (f *AbsenceReport) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeAbsenceReport)
	return EndFrame(AppendBool(AppendUint64(buffer, uint64(f.Node)), f.IsRevoked), start)
}

// Decode parses the frame's body.
func (f *AbsenceReport) Decode(body []byte) error {
	r := NewReader(body)
	f.Node, f.IsRevoked = NodeID(r.ReadUint64()), r.ReadBool()
	return r.Finish("absence report frame")
}
