package wire

import "time"

// ExpireOverdueCommand says that the messages before EndOffset are older than Rule.Retention by the leader's monotonic clock.
type ExpireOverdueCommand struct {
	// Rule has no Filter for the cluster's window.
	Rule      RetentionRule
	EndOffset uint64
	// PolicyVersion is that of the leader's RetentionPolicy. A later one may have unset Rule and set it again.
	PolicyVersion uint64
}

// Append appends the command.
func (c ExpireOverdueCommand) Append(buffer []byte) []byte {
	buffer = AppendBytes16(append(buffer, byte(CommandExpireOverdue)), c.Rule.Filter)
	return AppendUint64(AppendUint64(AppendUint64(buffer, uint64(c.Rule.Retention)), c.EndOffset), c.PolicyVersion)
}

// Decode parses a command with its kind.
func (c *ExpireOverdueCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.Rule = RetentionRule{Filter: r.ReadString(), Retention: time.Duration(r.ReadUint64())}
	c.EndOffset, c.PolicyVersion = r.ReadUint64(), r.ReadUint64()
	return r.Finish("expire overdue command")
}
