package catalog

import (
	"errors"
	"io"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// maxHistoryLength bounds the changes kept for sessions. One that is further behind gets the whole state.
const maxHistoryLength = 64

// stateMachine is the Raft FSM. It also keeps the latest updates in the form that sessions send.
type stateMachine struct {
	mutex sync.Mutex
	state *control.State
	// history holds the encoded updates that led to state, one per version.
	history [][]byte
	// encodedState is state as an update, or nil until it is needed.
	encodedState []byte
	// appliedIndex is that of the last entry that Apply has received, or 0.
	appliedIndex uint64
}

// Apply implements raft.FSM. It returns an error, identically on every voter, for a change that was
// planned for another version.
func (m *stateMachine) Apply(entry *raft.Log) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appliedIndex = entry.Index
	state, err := applyUpdate(m.state, entry.Data)
	if err != nil {
		return err
	}
	m.state, m.encodedState = state, nil
	m.history = append(m.history[max(0, len(m.history)+1-maxHistoryLength):], entry.Data)
	return nil
}

func (m *stateMachine) getState() *control.State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *stateMachine) getAppliedIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appliedIndex
}

// getUpdatesAfter returns the updates that lead from version (0 for no state) to the latest version.
func (m *stateMachine) getUpdatesAfter(version uint64) (updates [][]byte, latestVersion uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state == nil {
		return nil, 0, errors.New("the catalog has no state yet")
	}
	if version >= m.state.Version {
		return nil, version, nil
	}
	if distance := m.state.Version - version; version != 0 && distance <= uint64(len(m.history)) {
		return m.history[len(m.history)-int(distance):], m.state.Version, nil
	}
	if m.encodedState == nil {
		if m.encodedState, err = encodeGob(update{State: m.state}); err != nil {
			return nil, 0, err
		}
	}
	return [][]byte{m.encodedState}, m.state.Version, nil
}

// Snapshot implements raft.FSM.
func (m *stateMachine) Snapshot() (raft.FSMSnapshot, error) {
	updates, _, err := m.getUpdatesAfter(0)
	if err != nil {
		return nil, err
	}
	return snapshot(updates[0]), nil
}

// Restore implements raft.FSM.
func (m *stateMachine) Restore(reader io.ReadCloser) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	state, err := applyUpdate(nil, encoded)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.history, m.encodedState = state, nil, encoded
	return nil
}

// snapshot is an encoded update that holds a whole state.
type snapshot []byte

// Persist implements raft.FSMSnapshot.
func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(s); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

// Release implements raft.FSMSnapshot.
func (snapshot) Release() {}
