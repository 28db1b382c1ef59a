package wire

import (
	"errors"
	"reflect"
	"testing"
)

func TestKeyedLateAcknowledgmentHasAKeyForEachDigest(t *testing.T) {
	sent := GroupLateAcknowledgment{
		ID: 1, Shard: 2, Token: Position{Epoch: 3, Sequence: 4},
		Digests: AppendUint64(AppendUint64(nil, 5), 6), Keys: AppendUint64(AppendUint64(nil, 7), 9),
	}
	frameType, body, _, err := SplitFrame(sent.Append(nil), MaxClientBodyBytes)
	if err != nil || frameType != TypeGroupKeyedLateAcknowledgment {
		t.Fatalf("the frame has type %d and the error %v, expected %d", frameType, err, TypeGroupKeyedLateAcknowledgment)
	}
	var received GroupLateAcknowledgment
	if err := received.DecodeKeyed(body); err != nil || !reflect.DeepEqual(received, sent) {
		t.Errorf("DecodeKeyed gives %+v and %v, expected %+v", received, err, sent)
	}
	if err := received.DecodeKeyed(body[:len(body)-8]); !errors.Is(err, ErrMalformed) {
		t.Errorf("DecodeKeyed without the last key returns %v, expected %v", err, ErrMalformed)
	}
}
