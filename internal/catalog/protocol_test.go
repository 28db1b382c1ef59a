package catalog

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestMergeReportInvertsDiffReports(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var sent, merged assignment.Report
	for round := range uint64(500) {
		current := assignment.Report{TableVersion: round, Replicas: []assignment.ReplicaReport{}}
		for shard := range wire.ShardID(8) {
			if random.IntN(3) > 0 {
				current.Replicas = append(current.Replicas, assignment.ReplicaReport{Shard: shard, Term: random.Uint64N(2)})
			}
		}
		message := diffReports(sent, current)
		if sent, merged = current, mergeReport(merged, &message); !reflect.DeepEqual(merged, current) {
			t.Fatalf("round %d: merged report = %+v, expected %+v", round, merged, current)
		}
	}
}

// Any field that is added to ReplicaReport must either be compared or be exempted here.
func TestOnlyRetainedBytesIsLeftOutOfDeltas(t *testing.T) {
	for field := range reflect.TypeFor[assignment.ReplicaReport]().Fields() {
		changed := make([]assignment.ReplicaReport, 1)
		switch value := reflect.ValueOf(&changed[0]).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Bool:
			value.SetBool(true)
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		default:
			value.Set(reflect.ValueOf(1).Convert(field.Type))
		}
		message := diffReports(assignment.Report{Replicas: make([]assignment.ReplicaReport, 1)}, assignment.Report{Replicas: changed})
		if isSent, expected := message.hasReplicaChanges(), field.Name != "RetainedBytes"; isSent != expected {
			t.Errorf("a change of %s is sent: %t, expected %t", field.Name, isSent, expected)
		}
	}
}

func TestUpdatesLeadFromEveryVersionToTheLatest(t *testing.T) {
	machine, states := &stateMachine{}, []*control.State{nil}
	for next := (update{State: control.NewState(wire.Cluster{ID: 1}, 3)}); len(states) < 2*maxHistoryLength; {
		encoded, err := encodeGob(next)
		checkNoError(t, err)
		if result := machine.Apply(&raft.Log{Data: encoded}); result != nil {
			t.Fatal(result)
		}
		states = append(states, machine.getState())
		next = update{Change: &control.Change{Version: uint64(len(states)), NextMemberID: wire.MemberID(len(states))}}
	}
	snapshots, restored := raft.NewInmemSnapshotStore(), &stateMachine{}
	sink, err := snapshots.Create(1, 1, 1, raft.Configuration{}, 1, nil)
	checkNoError(t, err)
	taken, err := machine.Snapshot()
	checkNoError(t, err)
	checkNoError(t, taken.Persist(sink))
	_, reader, err := snapshots.Open(sink.ID())
	checkNoError(t, err)
	checkNoError(t, restored.Restore(reader))

	for _, source := range []*stateMachine{machine, restored} {
		for version, state := range states {
			updates, _, err := source.getUpdatesAfter(uint64(version))
			checkNoError(t, err)
			for _, encoded := range updates {
				state, err = applyUpdate(state, encoded)
				checkNoError(t, err)
			}
			if !reflect.DeepEqual(state, machine.getState()) {
				t.Fatalf("the updates after version %d lead to %+v, expected %+v", version, state, machine.getState())
			}
		}
	}
}

func TestIncompatibleProtocolVersionIsRefused(t *testing.T) {
	future := header{MinVersion: wire.PeerProtocolVersion + 1, MaxVersion: wire.PeerProtocolVersion + 2, Node: wire.NodeInfo{Name: "future"}}
	checkError(t, new(Agent).observePeer(future, false), `"future" speaks protocol versions`)
	future.MinVersion = wire.PeerProtocolVersion
	checkNoError(t, new(Agent).observePeer(future, false))
}

func FuzzDecodeMessages(f *testing.F) {
	state := control.NewState(wire.Cluster{ID: 1, ShardCount: 4}, 3)
	var frame bytes.Buffer
	if err := writeFrame(&frame, request{Kind: kindSession, Registration: control.Registration{StartCount: 1}}); err != nil {
		f.Fatal(err)
	}
	f.Add(frame.Bytes())
	for _, value := range []any{
		update{Change: &control.Change{Version: 2, Brokers: make([]control.Broker, 1), Shards: make([]control.ShardChange, 2)}},
		nodeMessage{Report: assignment.Report{Replicas: make([]assignment.ReplicaReport, 2)}, RemovedShards: []wire.ShardID{1}},
	} {
		encoded, err := encodeGob(value)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if readFrame(bytes.NewReader(data), 256, new(request)) == nil && len(data) < 6 {
			t.Errorf("%q is too short for a frame, but was accepted", data)
		}
		if next, err := applyUpdate(state, data); (next == nil) == (err == nil) {
			t.Errorf("applyUpdate returned %v and %v", next, err)
		}
		var message nodeMessage
		if decodeGob(data, &message) == nil {
			if merged := mergeReport(assignment.Report{Replicas: []assignment.ReplicaReport{{Shard: 1}}}, &message); len(merged.Replicas) < len(message.Report.Replicas) {
				t.Errorf("the merged report has %d of %d replicas", len(merged.Replicas), len(message.Report.Replicas))
			}
		}
	})
}
