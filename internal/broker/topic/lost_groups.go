package topic

import "github.com/hivelane/hivelane/internal/wire"

// mayHaveLostGroups reports whether a consumer group can exist although the shard has no record of it. An inheritance
// does not rule that out, since its survivor may have been behind.
func (s *Shard) mayHaveLostGroups() bool {
	return s.getTimeSinceLoss() < wire.GroupRecordLifetime
}
