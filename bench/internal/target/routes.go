package target

import (
	"encoding/binary"
	"time"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// publishRouteCount is above the unresolved publishes of a service whose latency is of interest.
const publishRouteCount = 128

// messageRoute has the addresses that a delivery or an acknowledgment touches. It would otherwise meet
// them one cache miss after another, which is most of its cost. A stale route only loads memory needlessly.
type messageRoute struct {
	receiver Prefetcher
	// These are nil for an acknowledgment and for MQTT.
	subscription *coreSubscription
	state        *clientcore.Subscription
}

// prefetchRoutes loads one level of pointers per pass, so that the misses of all routes overlap.
func prefetchRoutes(routes []*messageRoute) {
	for depth := range prefetchDepthCount {
		for _, route := range routes {
			if route.receiver == nil {
				continue
			}
			if depth == 0 && route.subscription != nil {
				prefetch.Value(route.subscription)
				prefetch.Value(route.state)
			}
			route.receiver.Prefetch(depth)
		}
	}
}

func (s *coreSubscription) getRoute() messageRoute {
	return messageRoute{s.handler, s, s.state}
}

// peekFrame returns the first frame's type, its size or 0, and the number that starts its body: a
// subscription's ID, or the low bits of a publish's counter.
func peekFrame(data []byte) (frameType wire.Type, frameBytes int, id uint32) {
	frameType, body, frameBytes, _ := wire.SplitFrame(data, wire.MaxClientBodyBytes) // The core reports an error.
	if len(body) >= 4 {
		id = binary.LittleEndian.Uint32(body)
	}
	return frameType, frameBytes, id
}

func (s *coreSocket) appendRoutes(routes []*messageRoute, data []byte) []*messageRoute {
	c := s.client
	prefetch.Value(s.connection)
	if c.isPhone {
		return append(routes, &c.latest)
	}
	for frameType, frameBytes, id := peekFrame(data); frameBytes > 0; frameType, frameBytes, id = peekFrame(data) {
		switch {
		case frameType == wire.TypeMessage && int(id) < len(c.routes):
			prefetch.Value(&c.routes[id])
			routes = append(routes, &c.routes[id])
		case frameType == wire.TypePublishResult:
			routes = append(routes, &c.publishRoutes[id%publishRouteCount])
		}
		data = data[frameBytes:]
	}
	return routes
}

// handleData passes each confirmation to the core by itself, and so learns the ID that the core has chosen.
func (s *coreSocket) handleData(now time.Duration, data []byte) (consumedBytes int) {
	c := s.client
	for offset := 0; !c.isPhone; {
		frameType, frameBytes, id := peekFrame(data[offset:])
		if frameBytes == 0 {
			break
		}
		if frameType == wire.TypeSubscribed {
			s.connection.HandleData(now, data[consumedBytes:offset])
			c.receiver = nil
			s.connection.HandleData(now, data[offset:][:frameBytes])
			consumedBytes = offset + frameBytes
			if c.receiver != nil {
				c.routes = append(c.routes, make([]messageRoute, max(int(id)+1-len(c.routes), 0))...)
				c.routes[id] = c.receiver.getRoute()
			}
		}
		offset += frameBytes
	}
	return consumedBytes + s.connection.HandleData(now, data[consumedBytes:])
}
