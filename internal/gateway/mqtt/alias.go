package mqtt

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxAliasCount limits the topic aliases of each direction, and so their memory to 64 KiB.
	maxAliasCount = 64
	// aliasPropertyBytes is the most by which an alias lengthens a packet, with two longer length fields.
	aliasPropertyBytes = 5
)

// aliasTable holds a connection's topic aliases, which no later connection inherits.
type aliasTable struct {
	// maxOutboundCount is the client's Topic Alias Maximum, at most maxAliasCount.
	maxOutboundCount uint16
	inbound          map[uint32][]byte
	outbound         map[string]uint32
	// nameBytes is the length of the topics in both maps.
	nameBytes int
}

// resolveInbound records the alias of a publish with a topic, and sets the topic of one without. It accepts aliases
// that the CONNACK has not offered, since a client may repeat a publish that it encoded for another gateway.
func (a *aliasTable) resolveInbound(request *packet.Publish) *packet.Error {
	property, found := request.Properties.Find(packet.TopicAlias)
	switch alias := property.Integer; {
	case !found:
	case alias == 0 || alias > maxAliasCount:
		return packet.NewError(packet.ReasonInvalidTopicAlias, "topic alias is %d, expected 1 to %d", alias, maxAliasCount)
	case len(request.Topic) > wire.MaxTopicBytes:
		return validateTopic(request)
	case len(request.Topic) > 0:
		if a.inbound == nil {
			a.inbound = make(map[uint32][]byte)
		}
		if !bytes.Equal(a.inbound[alias], request.Topic) {
			a.nameBytes += len(request.Topic) - len(a.inbound[alias])
			a.inbound[alias] = bytes.Clone(request.Topic)
		}
	case a.inbound[alias] == nil:
		return packet.NewError(packet.ReasonProtocolError, "topic alias %d has no topic on this connection", alias)
	default:
		request.Topic = a.inbound[alias]
	}
	return nil
}

// applyOutbound gives the first topics an alias each, and replaces the topic of later messages by it.
// The caller must then send the message.
func (a *aliasTable) applyOutbound(message *packet.Publish) {
	alias, found := a.outbound[string(message.Topic)]
	switch {
	case found:
		message.Topic = nil
	case len(a.outbound) >= int(a.maxOutboundCount):
		return
	default:
		if a.outbound == nil {
			a.outbound = make(map[string]uint32)
		}
		alias = uint32(len(a.outbound) + 1)
		a.outbound[string(message.Topic)] = alias
		a.nameBytes += len(message.Topic)
	}
	message.Properties = message.Properties.AddInteger(packet.TopicAlias, alias)
}
