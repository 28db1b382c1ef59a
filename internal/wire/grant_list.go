package wire

import "encoding/binary"

// A join is answered with a grant for each of the member's shards, and nearly all of those have only a cursor. So from
// Version7 on, a grant is packed: a byte of grantFlags, the differences of Shard, Token, Tenure and the cursor's
// generation to those of the previous grant, and the cursor's offset, all as varints. That takes 6 to about 12 bytes
// instead of 57.

// packedCountFlag, in the count or the size before a list, means that the list is packed.
const packedCountFlag = 1 << 31

type grantFlags uint8

const (
	grantIsRevoked grantFlags = 1 << iota
	grantIsBorrowed
	// grantHoldsWholeShard means that HeldKeys is only WholeShardKey, as after a join that lists no calls.
	grantHoldsWholeShard
	// grantHasLists means that HeldKeys, Results and ShardProgress follow in their plain form, instead of the cursor.
	grantHasLists
)

// GrantList is the encoded form of GroupUpdate.Grants.
type GrantList struct {
	// IsPacked needs Version7, and must be set before the first Add.
	IsPacked bool
	count    uint32
	encoded  []byte
	// These are those of the last grant.
	shard         ShardID
	token, tenure uint64
	generation    Generation
}

// Add appends a copy of g.
func (l *GrantList) Add(g *ShardGrant) {
	if l.count++; !l.IsPacked {
		buffer := AppendUint64(AppendUint64(AppendUint16(l.encoded, uint16(g.Shard)), g.Token), g.Tenure)
		l.encoded = g.appendLists(AppendBool(AppendBool(buffer, g.IsRevoked), g.IsBorrowed))
		return
	}
	flags := g.computeFlags()
	buffer := binary.AppendUvarint(append(l.encoded, byte(flags)), uint64(g.Shard-l.shard))
	buffer = appendDifference(appendDifference(buffer, g.Token-l.token), g.Tenure-l.tenure)
	if flags&grantHasLists != 0 {
		buffer = g.appendLists(buffer)
	} else {
		buffer = binary.AppendUvarint(appendGeneration(buffer, g.Cursor.Generation, l.generation), g.Cursor.Offset)
	}
	l.encoded, l.shard, l.token, l.tenure, l.generation = buffer, g.Shard, g.Token, g.Tenure, g.Cursor.Generation
}

func (g *ShardGrant) computeFlags() (flags grantFlags) {
	if g.IsRevoked {
		flags |= grantIsRevoked
	}
	if g.IsBorrowed {
		flags |= grantIsBorrowed
	}
	switch {
	case g.GapReceipt != 0 || g.IsGapPending || len(g.Results)+len(g.Topics)+len(g.Digests) > 0:
		flags |= grantHasLists
	case len(g.HeldKeys) == 1 && g.HeldKeys[0] == WholeShardKey:
		flags |= grantHoldsWholeShard
	case len(g.HeldKeys) > 0:
		flags |= grantHasLists
	}
	return flags
}

// appendDifference takes a difference modulo 2^64, so that a small negative one is short too.
func appendDifference(buffer []byte, difference uint64) []byte {
	return binary.AppendVarint(buffer, int64(difference))
}

func (r *Reader) readDifference() uint64 { return decodeZigzag(r.ReadUvarint()) }

func (g *ShardGrant) appendLists(buffer []byte) []byte {
	buffer = appendList(buffer, g.HeldKeys, appendNumber)
	return g.Append(appendList(buffer, g.Results, (*RevisedResult).Append))
}

func (r *Reader) readGrantLists(g *ShardGrant) {
	g.HeldKeys, g.Results = readList(r, readNumber[TopicKey]), readList(r, (*Reader).ReadRevisedResult)
	g.ShardProgress = r.ReadShardProgress()
}

func (l *GrantList) append(buffer []byte) []byte {
	count := l.count
	if l.IsPacked {
		count |= packedCountFlag
	}
	return append(AppendUint32(buffer, count), l.encoded...)
}

// readGrants overwrites the array of scratch, and stops at the end of the input.
func (r *Reader) readGrants(scratch []ShardGrant) []ShardGrant {
	header, grants := r.ReadUint32(), scratch[:0]
	var g ShardGrant
	for count := header &^ packedCountFlag; count > 0 && !r.failed; count-- {
		if header&packedCountFlag != 0 {
			r.readPackedGrant(&g)
		} else {
			g.Shard, g.Token, g.Tenure = ShardID(r.ReadUint16()), r.ReadUint64(), r.ReadUint64()
			g.IsRevoked, g.IsBorrowed = r.ReadBool(), r.ReadBool()
			r.readGrantLists(&g)
		}
		grants = append(grants, g)
	}
	return grants
}

// readPackedGrant replaces g, which is the previous grant.
func (r *Reader) readPackedGrant(g *ShardGrant) {
	flags, generation := grantFlags(r.ReadUint8()), g.Cursor.Generation
	*g = ShardGrant{
		Shard: g.Shard + ShardID(r.ReadUvarint()),
		Token: g.Token + r.readDifference(), Tenure: g.Tenure + r.readDifference(),
		IsRevoked: flags&grantIsRevoked != 0, IsBorrowed: flags&grantIsBorrowed != 0,
	}
	if flags&grantHasLists != 0 {
		r.readGrantLists(g)
		return
	}
	g.Cursor = ShardCursor{Generation: r.readGeneration(generation), Offset: r.ReadUvarint()}
	if flags&grantHoldsWholeShard != 0 {
		g.HeldKeys = []TopicKey{WholeShardKey}
	}
}
