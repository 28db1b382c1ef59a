package wire

// StateDigest is the hash of a replica's state after the log entry at Index. The zero value is no digest.
type StateDigest struct {
	Index, Value uint64
}

// stateDigestBytes is the size of an encoded StateDigest.
const stateDigestBytes = 16

func (d StateDigest) append(buffer []byte) []byte {
	return AppendUint64(AppendUint64(buffer, d.Index), d.Value)
}

func readStateDigest(r *Reader) StateDigest {
	return StateDigest{Index: r.ReadUint64(), Value: r.ReadUint64()}
}

// AppendComparisonCommand appends a command at which each replica computes its digest. previous is the leader's digest
// from an earlier such command. It is a CommandTick with a body, which the state machine of every version ignores.
func AppendComparisonCommand(buffer []byte, previous StateDigest) []byte {
	return previous.append(append(buffer, byte(CommandTick)))
}

// DecodeComparisonCommand returns false for any other command.
func DecodeComparisonCommand(command []byte) (previous StateDigest, isComparison bool) {
	if len(command) != 1+stateDigestBytes || CommandKind(command[0]) != CommandTick {
		return StateDigest{}, false
	}
	r := NewReader(command[1:])
	return readStateDigest(&r), true
}
