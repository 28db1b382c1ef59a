package catalog

import (
	"reflect"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestUpdateDecoderReusesDefinitionsAndKeepsNoValue(t *testing.T) {
	longChange := &control.Change{Version: 3, Brokers: make([]control.Broker, 500)}
	for index := range longChange.Brokers {
		longChange.Brokers[index].Info = wire.NodeInfo{ID: wire.NodeID(index + 1), Name: "broker"}
	}
	var decoder updateDecoder
	for index, test := range []struct {
		expected          update
		isTruncated       bool
		expectsNewDecoder bool
	}{
		{expected: update{Change: &control.Change{Version: 2, BannedSubject: "a", HasLoss: true}}, expectsNewDecoder: true},
		{expected: update{Change: longChange}},
		{expected: update{Change: &control.Change{Version: 4}}},
		{expected: update{Change: longChange}, isTruncated: true, expectsNewDecoder: true},
		{expected: update{Change: &control.Change{Version: 5}}, expectsNewDecoder: true},
	} {
		encoded, err := encodeGob(test.expected)
		if err != nil {
			t.Fatal(err)
		}
		if test.isTruncated {
			encoded = encoded[:len(encoded)-100]
		}
		var decoded update
		previous := decoder.decoder
		if err := decoder.decode(encoded, &decoded); (err != nil) != test.isTruncated {
			t.Fatalf("update %d with isTruncated=%t: error = %v", index, test.isTruncated, err)
		}
		if !test.isTruncated && !reflect.DeepEqual(decoded, test.expected) {
			t.Errorf("update %d = %+v, expected %+v", index, decoded.Change, test.expected.Change)
		}
		if isNew := decoder.decoder != previous; isNew != test.expectsNewDecoder {
			t.Errorf("update %d: isNew = %t for its decoder, expected %t", index, isNew, test.expectsNewDecoder)
		}
	}
}
