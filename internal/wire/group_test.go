package wire

import (
	"fmt"
	"testing"
	"testing/quick"
)

type groupCodec interface {
	Append(buffer []byte, header *GroupHeader) []byte
	Read(r *Reader, header *GroupHeader) error
}

func checkGroupRoundTrip(t *testing.T, header GroupHeader, frame, decoded groupCodec) {
	frameType, body, _, _ := SplitFrame(frame.Append(nil, &header), MaxPeerBodyBytes)
	r := NewReader(body)
	var decodedHeader GroupHeader
	decodedHeader.Read(&r, frameType)
	// Formatting equates an empty slice with a nil one.
	if err := decoded.Read(&r, &decodedHeader); err != nil || decodedHeader != header || fmt.Sprint(decoded) != fmt.Sprint(frame) {
		t.Fatalf("%T decoded as %v %v with error %v, expected %v %v", frame, decodedHeader, decoded, err, header, frame)
	}
}

func TestAppendsAndReportsSurviveBothEncodings(t *testing.T) {
	err := quick.Check(func(header GroupHeader, frame Append, progress Progress) bool {
		frame.Echoes = nil
		if header.IsCompact {
			frame.Entries = nil
		}
		checkGroupRoundTrip(t, header, &frame, new(Append))
		checkGroupRoundTrip(t, header, &progress, new(Progress))
		return true
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
}

func TestSizesOfAppendsAndReports(t *testing.T) {
	frame := &Append{PreviousIndex: 1_000_010, PreviousTerm: 3, CommitIndex: 1_000_009, CompactIndex: 1_000_005}
	progress := &Progress{MatchIndex: 1_000_011}
	for _, test := range []struct {
		name      string
		frame     groupCodec
		isCompact bool
		expected  int
	}{
		{"append", frame, false, 69},
		{"compact append", frame, true, 24},
		{"progress", progress, false, 43},
		{"compact progress", progress, true, 19},
	} {
		header := GroupHeader{Shard: 1000, Generation: 1_800_000_000, To: 3000, From: 3001, Term: 3, IsCompact: test.isCompact}
		if actual := len(test.frame.Append(nil, &header)); actual != test.expected {
			t.Errorf("%s has %d bytes, expected %d", test.name, actual, test.expected)
		}
	}
}
