package topic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	holderNode     = wire.NodeID(7)
	heldTimeToLive = 3 * time.Second
)

func makeHeldWrite(serial uint64) wire.RecordCommand {
	return wire.RecordCommand{
		Operation: wire.RecordSwap, Key: fmt.Append(nil, "held/", serial), Value: []byte("value"),
		TimeToLiveMillis: uint64(heldTimeToLive.Milliseconds()), Hold: wire.Hold{Node: holderNode, Serial: serial},
	}
}

func (f *fixture) listHeldKeys() string {
	var keys []string
	for record := range f.ListRecords("held/") {
		keys = append(keys, record.Key)
	}
	slices.Sort(keys)
	return fmt.Sprint(keys)
}

func (f *fixture) reclaim(lastSerial uint64, serials ...uint64) (missingSerials string) {
	list := wire.HoldList{Kind: wire.CommandReclaim, Node: holderNode, LastSerial: lastSerial, Serials: serials}
	_, _, value := f.Apply(f.now, list.Append(nil))
	checkEqual(f.t, "error of Decode", list.Decode(value), nil)
	return fmt.Sprint(list.Serials)
}

func TestHeldRecordLastsUntilItsHolderIsLost(t *testing.T) {
	f := newFixture(t, topic.Config{})
	version, _ := f.operate(makeHeldWrite(1), wire.StatusAcknowledged)
	f.operate(makeHeldWrite(2), wire.StatusAcknowledged)
	checkEqual(t, "ticks in an hour", f.advance(time.Hour), 0)

	// The gateway writes between the leader's decision and its command, which changes no version.
	loss := f.BuildHolderLoss(holderNode, f.now)
	rewrite := makeHeldWrite(1)
	rewrite.Expected = version
	f.operate(rewrite, wire.StatusAcknowledged)
	f.applyAll(loss, wire.StatusAcknowledged)
	f.advance(heldTimeToLive - time.Second)
	checkEqual(t, "records within the time to live", f.listHeldKeys(), "[held/1 held/2]")
	f.advance(2 * time.Second)
	checkEqual(t, "records after it", f.listHeldKeys(), "[held/1]")
}

func TestReclaimRestoresListedHoldsAndEndsEarlierOnes(t *testing.T) {
	f := newFixture(t, topic.Config{})
	version, _ := f.operate(makeHeldWrite(1), wire.StatusAcknowledged)
	f.advance(wire.HolderTimeout)
	loss := f.BuildHolderLoss(holderNode, f.now)
	f.applyAll(loss, wire.StatusAcknowledged)
	checkEqual(t, "digest after the loss", f.GetHoldDigest(holderNode), 0)
	f.operate(makeHeldWrite(2), wire.StatusAcknowledged)
	f.operate(makeHeldWrite(4), wire.StatusAcknowledged)

	checkEqual(t, "missing holds", f.reclaim(3, 1, 3), "[3]")
	f.applyAll(loss, wire.StatusAcknowledged) // A late batch of the same loss.
	f.advance(time.Minute)
	checkEqual(t, "records", f.listHeldKeys(), "[held/1 held/4]")
	var expected wire.HoldDigest
	expected.Toggle(1)
	expected.Toggle(4)
	checkEqual(t, "digest", f.GetHoldDigest(holderNode), expected)
	current, _ := f.operate(wire.RecordCommand{Key: makeHeldWrite(1).Key}, wire.StatusAcknowledged)
	checkEqual(t, "version", current, version)
}

func TestHoldNeedsItsOwnSerial(t *testing.T) {
	f, other := newFixture(t, topic.Config{}), makeHeldWrite(1)
	f.operate(other, wire.StatusAcknowledged)
	other.Key = []byte("other")
	f.operate(other, wire.StatusInvalid)
}

func TestRecordBatchAppliesEachSwapByItself(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.operate(makeHeldWrite(2), wire.StatusAcknowledged)
	var batch wire.RecordBatch
	for serial := range uint64(3) {
		write := makeHeldWrite(serial + 1)
		batch = batch.Add(&write)
	}
	_, _, value := f.Apply(f.now, batch)
	versions := wire.NewReader(value)
	for _, expected := range []bool{false, true, false} {
		checkEqual(t, "whether the swap has failed", versions.ReadPosition().IsZero(), expected)
	}
	checkEqual(t, "records", f.listHeldKeys(), "[held/1 held/2 held/3]")
}

func TestRecordBatchPinsTopics(t *testing.T) {
	f := newFixture(t, topic.Config{})
	first := f.publish("trip", encodeContent("first"))
	var batch wire.RecordBatch
	for _, name := range []string{"trip", "absent", "trip/#"} {
		batch = batch.Add(wire.PinCommand{Filter: []byte(name), Lifetime: time.Hour})
	}
	_, _, value := f.Apply(f.now, batch)
	versions := wire.NewReader(value)
	for _, expected := range []wire.Position{wire.SettledPinVersion, wire.SettledPinVersion, {}} {
		checkEqual(t, "result of the pin", versions.ReadPosition(), expected)
	}
	f.advance(59 * time.Minute)
	checkEqual(t, "epoch", f.publish("trip", encodeContent("second")).Epoch, first.Epoch)
}
