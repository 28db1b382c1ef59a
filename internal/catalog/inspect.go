package catalog

// DirectoryOwner describes the broker of a data directory.
type DirectoryOwner struct {
	Name string
	// ReplicaCount is its cluster's, or 0 without one.
	ReplicaCount int
	// Machine and IsDraining are those of the last state that the broker has saved, or zero without one.
	Machine    string
	IsDraining bool
}

// InspectDataDirectory reads a data directory, which may be in use. The error wraps fs.ErrNotExist if no broker has used it.
func InspectDataDirectory(path string) (DirectoryOwner, error) {
	directory := &dataDirectory{path: path}
	var saved identity
	if err := directory.readFile(identityFileName, &saved); err != nil {
		return DirectoryOwner{}, err
	}
	owner := DirectoryOwner{Name: saved.Name, ReplicaCount: saved.Cluster.ReplicaCount}
	// Only a broker that opens the directory can judge a damaged state.
	if state, _, _ := directory.loadState(); state != nil {
		broker, _ := state.FindBroker(saved.Name)
		owner.Machine, owner.IsDraining = broker.Info.Machine, broker.Draining
	}
	return owner, nil
}
