package broker

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Files of a released format must stay readable, so their fixtures are never written again. Those of the current
// version may be, until it is released.
var updatesSavedFixtures = flag.Bool("update-saved-fixtures", false, "write testdata/saved-v6 again")

const savedFixtureDirectory = "testdata/saved-v6"

// fixtureDisk runs each operation at once.
type fixtureDisk struct{}

func (fixtureDisk) ListFiles() (names []string, err error) {
	entries, err := os.ReadDir(savedFixtureDirectory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (fixtureDisk) ReadFile(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(savedFixtureDirectory, name))
}

func (d fixtureDisk) ReadFileAt(name string, buffer []byte, offset int64) (int, error) {
	data, err := d.ReadFile(name)
	if err != nil {
		return 0, err
	}
	return bytes.NewReader(data).ReadAt(buffer, offset)
}

func (fixtureDisk) WriteFile(name string, parts [][]byte) error {
	var data []byte
	for _, part := range parts {
		data = append(data, part...)
	}
	return os.WriteFile(filepath.Join(savedFixtureDirectory, name), data, 0o600)
}

func (fixtureDisk) RemoveFiles([]string) error { return os.ErrPermission }
func (fixtureDisk) Run(operation, done func()) { operation(); done() }
func (fixtureDisk) String() string             { return savedFixtureDirectory }

func newFixtureState(inherits bool) *topic.Shard {
	return topic.New(topic.Config{Generation: 7, Inherits: inherits, Retention: time.Minute,
		Pool: retention.NewPool(false)})
}

func openFixtures(restore func(*saved.State) error) *saved.Store {
	config := saved.Config{Disk: fixtureDisk{}, Clock: new(stream.Clock), Cluster: wire.Cluster{ID: 1, ShardCount: 2}}
	return saved.Open(config, restore)
}

// writeSavedFixtures saves one state as shard 0 without its messages, and then stopped as shard 1 with them.
func writeSavedFixtures(t *testing.T) {
	if os.RemoveAll(savedFixtureDirectory) != nil || os.MkdirAll(savedFixtureDirectory, 0o700) != nil {
		t.Fatalf("cannot empty %s", savedFixtureDirectory)
	}
	store, state := openFixtures(nil), newFixtureState(false)
	content := (&wire.Content{Payload: []byte("payload")}).Append(nil)
	header := wire.PublishHeader{Counter: 1, Flags: wire.PublishRetain}
	for _, command := range [][]byte{
		wire.AppendVersionCommand(nil, wire.MinSavedVersion),
		(&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte("config"), Content: content}).Append(nil),
		(&wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("value")}).Append(nil),
	} {
		state.Apply(time.Second, command)
	}
	for id, kind := range []saved.Kind{saved.KindInheritance, saved.KindSnapshot} {
		entry, encoder := store.EnsureEntry(saved.Key{Shard: wire.ShardID(id), Generation: 7, Member: 3}), new(stateEncoder)
		if kind == saved.KindSnapshot {
			state.Apply(time.Second, []byte{byte(wire.CommandStop)})
			data, _ := state.AppendRaw(nil, 0, int(state.GetEndOffset()))
			// The message's two parts have one kind of record each.
			store.AppendMessages(entry, &saved.Messages{Key: entry.Key, Data: data[:10], MayBeErased: true})
			store.AppendMessages(entry, &saved.Messages{Key: entry.Key, Offset: 10, Data: data[10:]})
			encoder.snapshot = state.NewSnapshotWriter()
		}
		encoder.encodePart(state, new([]byte))
		savedHeader := saved.Header{Key: entry.Key, Kind: kind, Version: wire.MinSavedVersion, CommitIndex: 5}
		store.AppendState(entry, &saved.Summary{Header: savedHeader}, encoder.parts)
	}
	store.Poll()
}

func TestSavedFilesOfVersion6AreReadable(t *testing.T) {
	if *updatesSavedFixtures {
		writeSavedFixtures(t)
	}
	var states [2]*topic.Shard
	store := openFixtures(func(state *saved.State) error {
		states[state.Shard] = newFixtureState(state.Kind == saved.KindInheritance)
		return decodeSavedState(states[state.Shard], state)
	})
	if err := store.GetDamage(); err != nil || states[0] == nil || states[1] == nil {
		t.Fatalf("the fixtures do not load: %v; until version 6 is released, -update-saved-fixtures writes them again", err)
	}
	for store.IsLoading() {
		if messages := store.TakeMessages(); messages != nil {
			states[messages.Shard].WriteRaw(messages.Offset, messages.Data, messages.ZeroBytesBefore, messages.ZeroBytesAfter)
		}
	}
	stored := states[1].Read([]byte("config"), wire.Position{}, 100, false, nil)
	if len(stored.Contents) != 1 || !states[1].IsStopped() {
		t.Errorf("the snapshot has %d messages and IsStopped=%t, expected 1 and true", len(stored.Contents),
			states[1].IsStopped())
	}
	for id, state := range states {
		state.ForgetStop()
		read := wire.RecordCommand{Operation: wire.RecordGet, Key: []byte("session")}
		_, _, value := state.Apply(time.Second, read.Append(nil))
		if string(value) != "value" || state.CopyRetained([]byte("config")) == nil {
			t.Errorf("shard %d has the record %q, expected \"value\" and a retained message", id, value)
		}
	}
}
