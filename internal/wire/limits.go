package wire

const (
	// VersionExemptRemoval lets the removal of a retained message exceed its topic's quota.
	VersionExemptRemoval = 5
	// VersionFilterCosts limits the work that an owner's pins and stored filters add to the match of a topic.
	VersionFilterCosts = 5
)
