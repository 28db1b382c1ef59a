package broker

// proposeRetentionPolicy brings a shard's rules up to the catalog's. That also covers a re-created group, which starts without any.
func (s *shard) proposeRetentionPolicy() {
	b := s.broker
	if s.group.IsLeader() && s.state.GetRetentionVersion() < b.sweep.retentionPolicy.Version {
		s.proposeControl(0, b.sweep.retentionPolicy.Append(nil))
	}
}
