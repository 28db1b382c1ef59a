package wire

const (
	// VersionExemptRemoval lets the removal of a retained message exceed its topic's quota.
	VersionExemptRemoval = 5
	// VersionFilterCosts limits the work that an owner's pins and stored filters add to the match of a topic.
	VersionFilterCosts = 5
	// VersionUnusedCursors makes an eviction keep the cursor of a group that has acknowledged nothing on the shard.
	VersionUnusedCursors = 5
)
