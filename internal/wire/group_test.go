package wire

import (
	"fmt"
	"reflect"
	"testing"
)

type groupCodec interface {
	Append(buffer []byte, header *GroupHeader) []byte
	Read(r *Reader, header *GroupHeader) error
}

// checkGroupRoundTrip returns the size of the frame.
func checkGroupRoundTrip(t *testing.T, header GroupHeader, frame, decoded groupCodec) int {
	frameType, body, frameBytes, _ := SplitFrame(frame.Append(nil, &header), MaxPeerBodyBytes)
	r := NewReader(body)
	var decodedHeader GroupHeader
	decodedHeader.Read(&r, frameType)
	err := decoded.Read(&r, &decodedHeader)
	decodedHeader.MayBeShort = header.MayBeShort
	// Formatting equates an empty slice with a nil one.
	if err != nil || decodedHeader != header || fmt.Sprint(decoded) != fmt.Sprint(frame) {
		t.Fatalf("%T decoded as %v %v with error %v, expected %v %v", frame, decodedHeader, decoded, err, header, frame)
	}
	return frameBytes
}

func TestOnlyValuesThatFitUseTheShortFrames(t *testing.T) {
	const maxIndex, maxMember, maxTerm, shortBytes = 1<<40 - 1, 1<<24 - 1, 1<<16 - 1, 26
	for _, test := range []struct {
		name                                       string
		change                                     func(*GroupHeader, *Append)
		expectedAppendBytes, expectedProgressBytes int
	}{
		{"largest values", func(*GroupHeader, *Append) {}, shortBytes, shortBytes},
		{"small values", func(h *GroupHeader, f *Append) {
			h.To, h.From, h.Term, f.PreviousTerm, f.PreviousIndex, f.CommitIndex, f.CompactIndex = 1, 2, 3, 3, 9, 8, 0
		}, shortBytes, shortBytes},
		{"long encoding", func(h *GroupHeader, _ *Append) { h.MayBeShort = false }, 69, 43},
		{"receiver", func(h *GroupHeader, _ *Append) { h.To++ }, 69, 43},
		{"sender", func(h *GroupHeader, _ *Append) { h.From++ }, 69, 43},
		{"term", func(h *GroupHeader, f *Append) { h.Term, f.PreviousTerm = maxTerm+1, maxTerm+1 }, 69, 43},
		{"index", func(_ *GroupHeader, f *Append) { f.PreviousIndex, f.CompactIndex = maxIndex+1, maxIndex }, 69, 43},
		{"previous term", func(_ *GroupHeader, f *Append) { f.PreviousTerm-- }, 69, shortBytes},
		{"commit index", func(_ *GroupHeader, f *Append) { f.CommitIndex++ }, 69, shortBytes},
		{"compact index", func(_ *GroupHeader, f *Append) { f.CompactIndex-- }, 69, shortBytes},
		{"holder", func(_ *GroupHeader, f *Append) { f.Holders = []MemberID{5} }, 77, shortBytes},
		{"chain", func(_ *GroupHeader, f *Append) { f.Chain = []Member{{ID: 5, Node: 6}} }, 85, shortBytes},
	} {
		t.Run(test.name, func(t *testing.T) {
			header := GroupHeader{Shard: 1000, Generation: 1_800_000_000, To: maxMember, From: maxMember, Term: maxTerm, MayBeShort: true}
			frame := &Append{
				PreviousIndex: maxIndex, PreviousTerm: maxTerm, CommitIndex: maxIndex + 127, CompactIndex: maxIndex - 128, Flags: 0xff, Entries: []byte("entries"),
			}
			test.change(&header, frame)
			if actual := checkGroupRoundTrip(t, header, frame, new(Append)) - len(frame.Entries); actual != test.expectedAppendBytes {
				t.Errorf("the append has %d bytes before its entries, expected %d", actual, test.expectedAppendBytes)
			}
			progress := &Progress{MatchIndex: frame.PreviousIndex, Flags: 0xff}
			if actual := checkGroupRoundTrip(t, header, progress, new(Progress)); actual != test.expectedProgressBytes {
				t.Errorf("the progress report has %d bytes, expected %d", actual, test.expectedProgressBytes)
			}
		})
	}
}

func TestHintChangesNoOtherFieldOfAnEntry(t *testing.T) {
	const hint = 1<<EntryHintBits - 1
	for term, expectedHint := range map[uint64]uint64{1: hint, 1<<hintedTermBits - 1: hint, 1 << hintedTermBits: 0} {
		expected := Entry{Term: term, LogTime: 2, Origin: 3, Cookie: 4, Hint: expectedHint, Command: TickCommand}
		encoded := expected.Append(nil)
		AddEntryHint(encoded, hint)
		var actual Entry
		if actual.Load(encoded[:MeasureEntry(encoded)]); !reflect.DeepEqual(actual, expected) {
			t.Errorf("entry = %+v, expected %+v", actual, expected)
		}
	}
}
