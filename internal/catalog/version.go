package catalog

import "github.com/hivelane/hivelane/internal/wire"

// getCommonVersion returns the peer protocol version of a connection with the header's sender. A
// request kind that a later version has added must not be sent on it.
func (h header) getCommonVersion() int { return min(h.MaxVersion, wire.PeerProtocolVersion) }
