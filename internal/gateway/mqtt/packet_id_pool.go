package mqtt

import "time"

// A client can acknowledge a delivery on its next connection, even after a clean start. So each connection draws from
// its own block of the pool, which its first save names. No number of deliveries and no death of a gateway then lets
// the next three connections that draw an identifier use one of this block.
const (
	// The pool is 1 to pooledIDCount. A block has twice maxInFlightCount, so that a free identifier is near.
	pooledIDCount = 1<<15 - 1
	idBlockSize   = 1 << 13
	// idBlockStride selects the preceding block, since an earlier release counts upward through all of them.
	idBlockStride = pooledIDCount + 1 - idBlockSize
	// idOffsetStride keeps the fourth connection from starting where the first did, if no save has seen their deliveries.
	idOffsetStride = 509
)

// packetIDPool is a connection's position in the pool.
type packetIDPool struct {
	// lastID names the block, and the last identifier in it. inheritedID is that of the previous connection.
	lastID, inheritedID uint16
	// hasWrapped is set once the connection has drawn its whole block.
	isUsed, hasWrapped bool
}

func advanceInBlock(packetID, count uint16) uint16 {
	return packetID&^(idBlockSize-1) | (packetID+count)&(idBlockSize-1)
}

// continuePool starts after the previous connection of stored. Without one, the connection's token is a random start.
func continuePool(stored *sessionRecord, token uint64) packetIDPool {
	inheritedID := uint16(token>>1) & pooledIDCount
	if stored != nil {
		inheritedID = stored.lastPooledID
	}
	return packetIDPool{lastID: computeStartID(inheritedID), inheritedID: inheritedID}
}

// computeStartID returns the identifier before the first one that a connection draws.
func computeStartID(inheritedID uint16) uint16 {
	return advanceInBlock((inheritedID+idBlockStride)&pooledIDCount, idOffsetStride)
}

// hasDrawn reports whether this connection has used packetID.
func (p *packetIDPool) hasDrawn(packetID uint16) bool {
	const mask = idBlockSize - 1
	isRecent := (p.lastID-packetID)&mask < (p.lastID-computeStartID(p.inheritedID))&mask
	return packetID&^mask == p.lastID&^mask && (isRecent || p.hasWrapped)
}

// getSavedID gives an unused block to the next connection, so that failed handshakes use up none.
func (p *packetIDPool) getSavedID(isReleased bool) uint16 {
	if isReleased && !p.isUsed {
		return p.inheritedID
	}
	return p.lastID
}

// drawPooledID leaves the block only if the reservations of earlier connections have filled it.
func (w *window) drawPooledID() uint16 {
	p := &w.pool
	p.isUsed = true
	for attemptCount := 1; ; attemptCount++ {
		p.lastID = advanceInBlock(p.lastID, 1)
		p.hasWrapped = p.hasWrapped || p.lastID == computeStartID(p.inheritedID)
		if p.lastID != 0 && !w.isInFlight(p.lastID) {
			return p.lastID
		}
		if attemptCount%idBlockSize == 0 {
			p.lastID = (p.lastID + idBlockStride) & pooledIDCount
		}
	}
}

// getLatePubackTimeout returns how long after the close a member's call may end with a PUBACK on another connection.
func (c *client) getLatePubackTimeout() time.Duration {
	if !c.memberLimits.hasJoined || c.hasDisconnectedNormally {
		return 0
	}
	return time.Duration(c.memberLimits.timeoutMillis) * time.Millisecond
}
