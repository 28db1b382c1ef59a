package mqtt

import (
	"bytes"
	"encoding/hex"
	"reflect"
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

func FuzzSessionRecord(f *testing.F) {
	saved := &subscription{filter: "+", cursors: make([]sessionCursor, 2), gapReceipts: gapReceipts{1: {value: wire.MakeGapReceipt(7)}}}
	saved.setArrivedUntil(0, sessionCursor{Epoch: 1, Sequence: 2})
	f.Add((&sessionRecord{subscriptions: []*subscription{saved}}).encode())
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
