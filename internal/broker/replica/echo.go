package replica

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A follower keeps the commands that it forwards to a leader. The leader's first append of such a command to that
// follower has only an echo: the index of the follower's echoBuffer, and the command's offset in it.
const (
	echoBufferBytes = 128 << 10
	echoIndexBits   = 8
	// echoTimeout exceeds the time for a proposal and its append.
	echoTimeout = 2*wire.MaxLinkAge + time.Second
)

// echoBuffer is a ring of the commands that were forwarded to one leader. At most half of it follows
// echoedOffset, since the appends of one Poll echo in any order.
type echoBuffer struct {
	leader                  wire.NodeID
	data                    []byte
	endOffset, echoedOffset uint64
	keptAt                  time.Duration
}

// unsentEcho is an entry that a leader has yet to broadcast, and whose command the follower at link has.
type unsentEcho struct {
	index, reference uint64
	link             Link
}

// KeepCommand returns the reference of a copy of command, or 0 if there is no room for one.
func (s *Set) KeepCommand(leader wire.NodeID, command []byte) (reference uint64) {
	index := 0
	for index < len(s.echoBuffers) && s.echoBuffers[index].leader != leader {
		index++
	}
	if index == 1<<echoIndexBits {
		return 0
	}
	if index == len(s.echoBuffers) {
		s.echoBuffers = append(s.echoBuffers, echoBuffer{leader: leader, data: make([]byte, echoBufferBytes), endOffset: 1})
	}
	b, size := &s.echoBuffers[index], uint64(len(command))
	if s.clock.Now-b.keptAt > echoTimeout {
		b.echoedOffset = b.endOffset
	}
	offset := b.endOffset
	if remainingBytes := echoBufferBytes - offset%echoBufferBytes; remainingBytes < size {
		offset += remainingBytes
	}
	if offset+size-b.echoedOffset > echoBufferBytes/2 {
		return 0
	}
	copy(b.data[offset%echoBufferBytes:], command)
	b.endOffset, b.keptAt = offset+size, s.clock.Now
	return offset<<echoIndexBits | uint64(index)
}

// FindCommand implements wire.CommandFinder.
func (s *Set) FindCommand(reference, size uint64) []byte {
	index, offset := int(reference%(1<<echoIndexBits)), reference>>echoIndexBits
	if index >= len(s.echoBuffers) || s.echoBuffers[index].endOffset-offset > echoBufferBytes || size > echoBufferBytes-offset%echoBufferBytes {
		return nil
	}
	b := &s.echoBuffers[index]
	b.echoedOffset = max(b.echoedOffset, offset)
	return b.data[offset%echoBufferBytes:][:size]
}

// EchoLastEntry records that the follower at link keeps the command of the entry that was just proposed.
func (g *Group) EchoLastEntry(link Link, reference uint64) {
	g.leadership.echoes = append(g.leadership.echoes, unsentEcho{index: g.log.lastIndex, reference: reference, link: link})
}

// listEchoes returns scratch space with wire.Append.Echoes for the entries that follow afterIndex.
func (g *Group) listEchoes(link Link, afterIndex uint64) []wire.Echo {
	echoes := g.set.sentEchoes[:0]
	for _, echo := range g.leadership.echoes {
		if echo.link == link.(*batchingLink).Link && echo.index > afterIndex {
			echoes = append(echoes, wire.Echo{EntryIndex: int(echo.index - afterIndex - 1), Reference: echo.reference})
		}
	}
	g.set.sentEchoes = echoes
	return echoes
}
