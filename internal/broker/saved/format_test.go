package saved

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// The parts share one buffer, and only a short record in the same form is decoded, which would otherwise take 4 GiB.
func TestRecordAbove4GiBStatesItsLength(t *testing.T) {
	const clusterID, partBytes, partCount = 1, 1 << 20, 4097
	header := Header{Kind: KindSnapshot, CommitIndex: 7}
	large := header.buildRecord(slices.Repeat([][]byte{make([]byte, partBytes)}, partCount))
	r := wire.NewReader(encodeFile(clusterID, []record{large})[0][prefixBytes-4:])
	expectedBytes := uint64(len(large.fields) + partCount*partBytes)
	if short, long := r.ReadUint32(), r.ReadUint64(); short != math.MaxUint32 || long != expectedBytes {
		t.Fatalf("the lengths are %d and %d, expected %d and %d", short, long, uint32(math.MaxUint32), expectedBytes)
	}

	body := append(bytes.Clone(large.fields), "state"...)
	checked := wire.AppendUint32([]byte{formatVersion, byte(KindSnapshot)}, math.MaxUint32)
	checked = append(wire.AppendUint64(checked, uint64(len(body))), body...)
	data := append(wire.AppendUint32([]byte(recordMarker), computeChecksum(clusterID, 0, checked)), checked...)
	decoded, err := decodeFile(clusterID, data)
	if err != nil || len(decoded.states) != 1 || string(decoded.states[0].Data) != "state" || decoded.damagedBytes > 0 {
		t.Fatalf("decodeFile = %+v, %v, expected one state", decoded, err)
	}
}
