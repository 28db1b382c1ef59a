package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var (
	// ErrRetry means that the request cannot be decided yet and should be repeated.
	ErrRetry = errors.New("retry later")
	// ErrUnknownNode means that no node has the given name.
	ErrUnknownNode = errors.New("unknown node")
)

// Registration is a broker's request to be the current incarnation of its name.
type Registration struct {
	Info        wire.NodeInfo
	DirectoryID uint64
	StartCount  uint64
	// IsStartUnsaved is set while the directory holds a lower StartCount, so that its next process can have this one's.
	IsStartUnsaved bool
	// FormerDirectoryID is the ID that the same directory had until its Raft storage was damaged, or 0.
	FormerDirectoryID uint64
	// WasRegistered is set if the catalog has accepted this process before.
	WasRegistered bool
	// Revision is that of the latest state that the process has received, or else of the one in its directory.
	Revision Revision
	// HasReplicas is set if a received state has a member on the process.
	HasReplicas bool
	// IsSaveOff is set if the process runs with --save off, and so uses no file of its predecessor.
	IsSaveOff bool
	// RetryDuration is how long this request has been answered with ErrRetry.
	RetryDuration time.Duration
}

// GetIncarnation returns the record that the directory's next process succeeds.
func (r *Registration) GetIncarnation() Incarnation {
	if r.IsStartUnsaved {
		return Incarnation{DirectoryID: r.DirectoryID, StartCount: r.StartCount - 1}
	}
	return Incarnation{DirectoryID: r.DirectoryID, StartCount: r.StartCount}
}

// IsSuccessorOf is Incarnation.IsSuccessorOf under either ID of the process's directory.
func (r *Registration) IsSuccessorOf(other Incarnation) bool {
	return Incarnation{r.DirectoryID, r.StartCount}.IsSuccessorOf(other) ||
		r.FormerDirectoryID != 0 && Incarnation{r.FormerDirectoryID, r.StartCount}.IsSuccessorOf(other)
}

// Register admits a broker process. The change is nil if the process is already on record. Any error
// other than ErrRetry is final, and the process must exit.
func (c *Controller) Register(now time.Duration, state *State, registration Registration) (*Change, error) {
	c.advanceUptime(now)
	info := registration.Info
	previous, exists := state.FindBroker(info.Name)
	switch {
	case exists && previous.Info.ID == info.ID && previous.Lost:
		return nil, fmt.Errorf("broker %q was declared lost by `hivelane recover`; restart it to join as a new process", info.Name)
	case exists && previous.Info.ID == info.ID && previous.Incarnation != registration.GetIncarnation():
		// The process has saved its start since it registered.
		change := state.newChange()
		previous.Incarnation = registration.GetIncarnation()
		change.Brokers = []Broker{previous}
		return change, nil
	case exists && previous.Info.ID == info.ID:
		// This is not contact yet: it would make the previous session's report count as current.
		return nil, nil
	case registration.WasRegistered && !registration.HasReplicas && !state.Includes(registration.Revision):
		// Only a catalog that a rebuild has abandoned knew the process, which holds nothing of it. So it joins as a new one.
	case registration.WasRegistered:
		return nil, fmt.Errorf("this process is no longer broker %q: the name was removed, or taken by another process while this one was unreachable", info.Name)
	}
	if err := c.checkConflicts(now, state, registration); err != nil {
		return nil, err
	}
	// The new process would take over as the survivor, and answer that it has no state. A copy of the directory has one.
	if exists && registration.Revision == (Revision{}) && !registration.IsSuccessorOf(previous.Incarnation) {
		if err := c.NewView(now, state).checkReplaceable(&registration); err != nil {
			return nil, fmt.Errorf("this data directory is empty, and %w: %w", err, ErrRetry)
		}
	}

	change := state.newChange()
	isDraining := previous.Draining || !exists && state.isHostDraining(info)
	change.Brokers = []Broker{{Incarnation: registration.GetIncarnation(), Info: info, Draining: isDraining}}
	predecessors := state.Predecessors
	if exists {
		replaced := Predecessor{Incarnation: previous.Incarnation, Node: previous.Info.ID, Name: info.Name, Gone: previous.Lost}
		predecessors = append(slices.Clone(predecessors), replaced)
	}
	for _, predecessor := range predecessors {
		if predecessor.Name != info.Name {
			continue
		}
		if !predecessor.Gone && registration.IsSuccessorOf(predecessor.Incarnation) {
			predecessor.Gone, change.HasLoss = true, true
		}
		change.Predecessors = append(change.Predecessors, predecessor)
	}
	if exists && !previous.Lost {
		state.replaceSurvivor(previous.Info.ID, info.ID, c.unixSeconds, change)
	}
	c.recordContact(now, info.ID)
	c.lastRegistrationUptime = c.uptime
	return change, nil
}

// AddNewBrokers extends change, a result of Register, by those of registrations that Register would admit after it, and
// whose names and addresses it does not have. One commit then admits many processes of a cluster or a zone that starts.
// Register finds them on record afterwards.
func (c *Controller) AddNewBrokers(now time.Duration, state *State, change *Change, registrations []Registration) {
	// Two restarts can change the survivors of one shard, so each is planned on the state after the earlier ones.
	next, err := state.Apply(change)
	for _, registration := range registrations {
		info := &registration.Info
		conflicts := func(broker Broker) bool { return broker.Info.Name == info.Name || broker.Info.Address == info.Address }
		if err != nil || slices.ContainsFunc(change.Brokers, conflicts) {
			continue
		}
		// A refused process gets its error from its own call of Register.
		if own, _ := c.Register(now, next, registration); own != nil {
			change.Brokers = append(change.Brokers, own.Brokers...)
			change.Predecessors = append(change.Predecessors, own.Predecessors...)
			change.Shards, change.HasLoss = append(change.Shards, own.Shards...), change.HasLoss || own.HasLoss
			next, err = next.Apply(own)
		}
	}
}

// isHostDraining reports whether info's host has brokers on record and all of them drain. A host's nodes share their
// admin port, and its IP address can change at a restart.
func (s *State) isHostDraining(info wire.NodeInfo) (isDraining bool) {
	port := info.AdminAddress[strings.LastIndex(info.AdminAddress, ":")+1:]
	for _, broker := range s.Brokers {
		if broker.Info.Machine == info.Machine && strings.HasSuffix(broker.Info.AdminAddress, ":"+port) {
			if !broker.Draining {
				return false
			}
			isDraining = true
		}
	}
	return isDraining
}

// checkConflicts refuses a name or an address that a running broker uses. The check applies to a
// successor in the same data directory too, because the directory may be a copy.
func (c *Controller) checkConflicts(now time.Duration, state *State, registration Registration) error {
	info := registration.Info
	for _, broker := range state.Brokers {
		hasSameName, hasSameAddress := broker.Info.Name == info.Name, broker.Info.Address == info.Address && info.Address != ""
		if broker.Down || !hasSameName && !hasSameAddress {
			continue
		}
		isLive := c.isLive(now, broker.Info.ID)
		if isLive && registration.RetryDuration > SilenceTimeout+ReportInterval {
			if hasSameName {
				return fmt.Errorf("the name %q is in use by a running broker at %s; give each node its own --name", info.Name, broker.Info.Address)
			}
			return fmt.Errorf("the address %s is in use by the running broker %q; check --advertise", info.Address, broker.Info.Name)
		}
		isSuccessor := registration.IsSuccessorOf(broker.Incarnation)
		if isLive || !hasSameAddress && !isSuccessor && c.getSilence(broker.Info.ID) < c.options.RepairDelay {
			return fmt.Errorf("broker %q at %s may still be running: %w", broker.Info.Name, broker.Info.Address, ErrRetry)
		}
	}
	return nil
}

func (s *State) getBroker(name string) (Broker, error) {
	broker, exists := s.FindBroker(name)
	if !exists {
		return Broker{}, fmt.Errorf("%w: no broker is named %q", ErrUnknownNode, name)
	}
	return broker, nil
}

// SetDraining starts or ends the draining of the named brokers. They cannot be drained if the remaining
// machines are too few for a group.
func (s *State) SetDraining(names []string, isDraining bool) (*Change, error) {
	change := s.newChange()
	for _, name := range names {
		broker, err := s.getBroker(name)
		if err != nil {
			return nil, err
		}
		broker.Draining = isDraining
		change.Brokers = append(change.Brokers, broker)
	}
	next, err := s.Apply(change)
	if err != nil {
		return nil, err
	}
	if machineCount := next.countIncludedMachines(); isDraining && machineCount < s.Cluster.ReplicaCount {
		return nil, fmt.Errorf("cannot drain %s: %d machines would remain for shards of %d replicas; add a broker first",
			strings.Join(names, ", "), machineCount, s.Cluster.ReplicaCount)
	}
	return change, nil
}

// checkStopped fails unless the controller has seen the broker's session close or time out.
func (c *Controller) checkStopped(now time.Duration, broker Broker) error {
	c.advanceUptime(now)
	id := broker.Info.ID
	switch {
	case broker.Lost:
		return nil
	case c.isLive(now, id):
		return fmt.Errorf("broker %q is running at %s; stop it first", broker.Info.Name, broker.Info.Address)
	case !broker.Down && c.observations[id] == nil && c.uptime < SilenceTimeout:
		return fmt.Errorf("the new catalog leader has not yet determined whether broker %q is running: %w", broker.Info.Name, ErrRetry)
	}
	return nil
}

// RemoveBrokers deletes the records of stopped brokers that have no member on record, and no needed state.
func (c *Controller) RemoveBrokers(now time.Duration, state *State, names []string) (*Change, error) {
	memberNodes, view := state.collectMemberNodes(), c.NewView(now, state)
	for _, name := range names {
		broker, err := state.getBroker(name)
		if err != nil {
			return nil, err
		}
		if err := c.checkStopped(now, broker); err != nil {
			return nil, err
		}
		if memberNodes[broker.Info.ID] || slices.ContainsFunc(state.Predecessors, func(p Predecessor) bool { return p.Name == name }) {
			// The records of rebuilt replicas are deleted a moment after the status shows the repair as finished.
			return nil, fmt.Errorf("broker %q still has replicas on record; wait until they are rebuilt on other brokers (`hivelane status --wait`): %w", name, ErrRetry)
		}
		if err := view.checkRemovable(name); err != nil {
			return nil, err
		}
	}
	change := state.newChange()
	change.RemovedBrokers = names
	return change, nil
}

// DeclareLost declares that the named brokers' unreachable incarnations will never return. A running
// broker keeps its replicas: only those of its predecessors are declared lost. It fails if another node
// has a link to one of those incarnations.
func (c *Controller) DeclareLost(now time.Duration, state *State, names []string) (*Change, error) {
	if err := c.NewView(now, state).CheckUnlinked(names...); err != nil {
		return nil, err
	}
	change := state.newChange()
	for _, name := range names {
		broker, err := state.getBroker(name)
		if err != nil {
			return nil, err
		}
		hasPredecessor := state.declarePredecessorsLost(name, change)
		if err := c.checkStopped(now, broker); err == nil {
			declareBrokerLost(broker, change)
		} else if !hasPredecessor || errors.Is(err, ErrRetry) {
			return nil, err
		}
	}
	return change, nil
}

func (s *State) declarePredecessorsLost(name string, change *Change) (hasPredecessor bool) {
	for _, predecessor := range s.Predecessors {
		if predecessor.Name == name {
			predecessor.Gone, change.HasLoss, hasPredecessor = true, true, true
			change.Predecessors = append(change.Predecessors, predecessor)
		}
	}
	return hasPredecessor
}

func declareBrokerLost(broker Broker, change *Change) {
	broker.Down, broker.Lost, change.HasLoss = true, true, true
	change.Brokers = append(change.Brokers, broker)
}
