package gateway

import (
	"slices"
	"time"
)

// minAnnouncedClockStep is below the least correction of the cluster time, and above the usual error of a reading.
const minAnnouncedClockStep = 900 * time.Millisecond

// announceWallClock tells the SDKs at once if the nodes have agreed on another wall clock than this gateway had. They
// measure the expiry of saved messages by it, and may have connected before the gateway's first link.
func (g *Gateway) announceWallClock() {
	start := time.Duration(g.Clock.GetClusterTime().GetAgreedUnixMicro())*time.Microsecond - g.Clock.Now
	if (start - g.announcedStart).Abs() < minAnnouncedClockStep {
		return
	}
	g.announcedStart = start
	for _, c := range slices.Clone(g.clients) {
		if c.isActive && !c.isClosed {
			c.protocol.SendHeartbeat()
		}
	}
}
