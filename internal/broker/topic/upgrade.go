package topic

import "github.com/hivelane/hivelane/internal/wire"

// IsUpgraded reports whether the shard has applied a CommandUpgrade. Until then a replica may run the
// previous release, so every result, every limit and every byte of a snapshot must equal that release's.
func (s *Shard) IsUpgraded() bool { return s.isUpgraded }

// applyUpgrade converts the state once. A later leader may repeat the command.
func (s *Shard) applyUpgrade() wire.Status {
	if s.isUpgraded {
		return wire.StatusAcknowledged
	}
	s.isUpgraded = true
	s.startRetainedExpiry()
	return wire.StatusAcknowledged
}
