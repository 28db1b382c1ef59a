package mqtt

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// earlierRecord has a will, a QoS 1 delivery in flight, and a subscription to "a" that asked for QoS 2.
const earlierRecord = "03 0100000000000000 0200000000000000 0300000000000000 0400000000000000 0100000000000000 0500 00" +
	"01 0600 0700000000000000 0100 0800000000000000 0900" +
	"01000000 010061 02 00000000 0000 00 01000000 0a00000000000000 0b00000000000000"

func TestEarlierSessionFormatIsRead(t *testing.T) {
	encoded, err := hex.DecodeString(strings.ReplaceAll(earlierRecord, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	record := decodeSessionRecord(encoded)
	if record == nil {
		t.Fatal("the record was not decoded")
	}
	if qos := record.subscriptions[0].options.GetQoS(); qos != 1 || record.isWillImmediate {
		t.Errorf("QoS = %d, isWillImmediate = %t, expected the granted QoS 1 and false", qos, record.isWillImmediate)
	}
	record.isExtended = true
	if rewritten := decodeSessionRecord(record.encode()); !reflect.DeepEqual(rewritten, record) {
		t.Errorf("the rewritten record is %+v, expected %+v", rewritten, record)
	}
}

// format4Record is earlierRecord with an immediate will and a receipt, as d4d5e483 encodes it before its finalization.
const format4Record = "" +
	"0401000000000000000001000000000000000200000000000000030000000000000004000000000000000100000000000000" +
	"050000010600070000000000000001000800000000000000090000010000000100610100000000000000010000000a000000" +
	"000000000b00000000000000000000000c000d000000000000000e0000000000000001"

func TestSessionFormat4IsRead(t *testing.T) {
	decodeHex := func(text string) *sessionRecord {
		encoded, _ := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
		return decodeSessionRecord(encoded)
	}
	expected := decodeHex(earlierRecord)
	expected.isWillImmediate = true
	expected.receipts = []*receipt{{packetID: 12, counter: 13, unixMicro: 14, isPublished: true}}
	if record := decodeHex(format4Record); !reflect.DeepEqual(record, expected) {
		t.Errorf("the record is %+v, expected %+v", record, expected)
	}
}

func TestResizedRecordHasTheExactSizeAndItsQoS2Deliveries(t *testing.T) {
	makeRecord := func() *sessionRecord {
		saved := &subscription{filter: "+", cursors: make([]wire.Position, 2)}
		saved.gapReceipts = gapReceipts{1: {value: wire.MakeGapReceipt(7)}}
		saved.setArrivedUntil(0, wire.Position{Epoch: 1, Sequence: 2})
		saved.ensureOmittedMessages(0)[wire.Position{Epoch: 1, Sequence: 2}] = wire.ShardCursor{}
		saved.retainedProgress = decodeRetainedProgress(
			wire.RetainedProgress(nil).Add(0, "a"), wire.RetainedProgress(nil).Add(1, "b"))
		return &sessionRecord{isVersion6: true, subscriptions: []*subscription{saved}, packetIDs: []savedPacketID{
			{key: 1, packetID: 1}, {key: 2, packetID: 2, stage: stageAwaitsPubrec, source: new(deliverySource)},
			{key: 3, packetID: 3},
		}}
	}
	whole := makeRecord().encode()
	minBytes := makeRecord().measure(len(whole)).byLevel[growthEssential]
	for byteCount := minBytes; byteCount < len(whole)+10; byteCount++ {
		record := makeRecord()
		record.resize(len(whole), byteCount)
		value := record.encode()
		decoded := decodeSessionRecord(value)
		hasQoS2Delivery := slices.ContainsFunc(decoded.packetIDs, func(next savedPacketID) bool { return next.key == 2 })
		if len(value) != byteCount || !hasQoS2Delivery {
			t.Errorf("resize(%d) gives %d bytes and hasQoS2Delivery=%t", byteCount, len(value), hasQoS2Delivery)
		}
		if byteCount >= len(whole) && !bytes.Equal(decoded.encode(), whole) {
			t.Errorf("resize(%d) changes the record to %+v", byteCount, decoded)
		}
	}
}

func TestUnconfirmedRecordOfThePreviousReleaseKeepsItsSubscriptions(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		saved := &subscription{filter: "a", options: 1 | optionReportedAbsent, cursors: make([]wire.Position, 1)}
		written := &sessionRecord{isUnconfirmed: true, needsSubscribe: hasEnded, subscriptions: []*subscription{saved}}
		record := decodeSessionRecord(written.encode())
		record.convertFromVersion5(4)
		// Only the one that has ended must still be reported, after its backlog.
		if options := record.subscriptions[0].options; record.isUnconfirmed != hasEnded || options != 1 {
			t.Errorf("hasEnded=%t gives isUnconfirmed=%t and options=%#x", hasEnded, record.isUnconfirmed, options)
		}
	}
}

func TestRetainedProgressInHashOrderFitsItsReservation(t *testing.T) {
	const shardCount = 1024
	saved := &subscription{filter: "+", cursors: make([]wire.Position, shardCount), lacksRetained: true}
	saved.isInHashOrder = true
	record := &sessionRecord{isVersion6: true, subscriptions: []*subscription{saved}}
	reservedBytes := record.measure(len(record.encode())).byLevel[growthEssential]
	var lastTopics wire.RetainedProgress
	for shard := range wire.ShardID(shardCount) {
		lastTopics = lastTopics.Add(shard, saved.makeRetainedKey(make([]byte, 1000)))
	}
	saved.retainedProgress = decodeRetainedProgress(lastTopics, nil)
	if byteCount := len(record.encode()); byteCount != reservedBytes {
		t.Errorf("the record has %d bytes with all of its progress, expected the reserved %d", byteCount, reservedBytes)
	}
}

func FuzzSessionRecord(f *testing.F) {
	saved := &subscription{
		filter: "+", cursors: make([]wire.Position, 2), gapReceipts: gapReceipts{1: {value: wire.MakeGapReceipt(7)}},
	}
	saved.setArrivedUntil(0, wire.Position{Epoch: 1, Sequence: 2})
	f.Add((&sessionRecord{subscriptions: []*subscription{saved}}).encode())
	f.Add((&sessionRecord{
		isVersion6: true, paddingBytes: 3, pendingEntries: []*entry{{identifier: 1}}, receipts: []*receipt{{shard: 2}},
	}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		record := decodeSessionRecord(value)
		if record == nil {
			return
		}
		expected := record.encode()
		if rewritten := decodeSessionRecord(expected); rewritten == nil || !bytes.Equal(rewritten.encode(), expected) {
			t.Errorf("the rewritten record is %+v, expected %+v", rewritten, record)
		}
	})
}

// RemoveRecordPadding returns a session's record as the previous release stores it.
func RemoveRecordPadding(value []byte) []byte {
	record := decodeSessionRecord(value)
	record.isVersion6 = false
	return record.encode()
}

func (r *sessionRecord) encode() []byte { return r.encodeIn(nil) }
