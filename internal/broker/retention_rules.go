package broker

// maxPolicyBytesPerStep limits the retention policies that one step of the sweep proposes. The largest policy has
// 32 KiB, and each change of it passes through every shard's log. A shard that waits skips the versions in between.
const maxPolicyBytesPerStep = 128 << 10

// proposeRetentionPolicy brings a shard's rules up to the catalog's. That also covers a re-created group, which starts without any.
func (s *shard) proposeRetentionPolicy() {
	w := &s.broker.sweep
	isOutdated := s.state.GetRetentionVersion() < w.retentionPolicy.Version
	if isOutdated && s.group.IsLeader() && w.policyBytes < maxPolicyBytesPerStep {
		command := w.retentionPolicy.Append(nil)
		w.policyBytes += len(command)
		s.proposeControl(0, command)
	}
}
