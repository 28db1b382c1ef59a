package group

import (
	"reflect"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestLeaseRecordExtendsTheFormatOfThePreviousRelease(t *testing.T) {
	const previousRecordBytes = 59
	retryEnd := wire.ShardCursor{Generation: 1, Offset: 5}
	record := leaseRecord{
		progress{cursor: wire.ShardCursor{Generation: 1, Offset: 4}},
		leaseOwnership{holder: 1, revision: wire.Position{Epoch: 2, Sequence: 3}},
	}
	if encoded := record.encode(); len(encoded) != previousRecordBytes || decodeLease(encoded) != record {
		t.Errorf("a record without a failure has %d bytes and decodes as %+v, expected %d and %+v", len(encoded), decodeLease(encoded), previousRecordBytes, record)
	}
	record.heldDuration, record.isUnused = 14, true
	expectedUsage := wire.LeaseUsage{HasHolder: true, HeldDuration: 14, Cursor: record.cursor, IsUnused: true}
	if usage := wire.DecodeLeaseUsage(record.encode()); usage != expectedUsage || decodeLease(record.encode()) != record {
		t.Errorf("the record has the usage %+v and decodes as %+v, expected %+v", usage, decodeLease(record.encode()), record)
	}
	record.isOffered = true
	record.failure = &failure{
		retryEnd: retryEnd, count: 6, messageUnixMicro: 7, lastUnixMicro: 8, delay: 9, duration: 10, evidence: evidencePermit,
		kind: kindReported, kindChangeCount: 2, crashCount: 3, reportedCount: 2, failedEnd: retryEnd, hasBorrowerFailed: true,
		wasReportedSingly: true, countAtOffer: 11, sizeRefusalCount: 12, deadLetterEnd: wire.ShardCursor{Generation: 1, Offset: 13},
	}
	if decoded := decodeLease(record.encode()); !reflect.DeepEqual(decoded, record) {
		t.Errorf("the record decodes as %+v with %+v, expected %+v with %+v", decoded, decoded.failure, record, record.failure)
	}
	expected := failure{retryEnd: retryEnd, count: 1}
	if decoded := decodeLease(record.encode()[:previousRecordBytes]); *decoded.failure != expected {
		t.Errorf("the previous format has the failure %+v, expected %+v", decoded.failure, expected)
	}
}
