package group

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// noticeLifetime ends the attempts to publish a notice to other gateways, which have then asked by themselves.
const noticeLifetime = 500 * time.Millisecond

// ComputeID returns a group's ID. It omits the token's subject, so that any permitted worker continues the group.
func ComputeID(filter, name string) string {
	digest := sha256.Sum256(wire.AppendBytes16(wire.AppendBytes16(nil, filter), name))
	return hex.EncodeToString(digest[:16])
}

// localGroup is what the members of one group on this gateway share.
type localGroup struct {
	tier *Groups
	groupKeys
	filter, name string
	members      []*Member
	// principal is that of the latest member.
	principal                         string
	nextExpiryLogAt, nextRefusalLogAt time.Duration
	hasWarnedOfLongCalls              bool
	settler
}

// publishOnTopic sends a notice to the group's gateways, which subscribe to the reserved topic.
func (g *localGroup) publishOnTopic(topic, payload []byte) {
	t := g.tier
	content := wire.Content{UnixMicro: t.config.Clock.UnixMicro, Payload: payload}
	notice := wire.PublishCommand{
		Producer: t.drawID(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
		Topic: topic, Content: content.Append(nil),
	}
	isObsolete := new(false)
	t.schedule(noticeLifetime, func() { *isObsolete = true })
	t.propose(t.config.Routes.FindShard(topic), notice.Append(nil), isObsolete, func(result) {})
}

// AppendPrincipal implements that method of egress.Sink.
func (g *localGroup) AppendPrincipal(buffer []byte) []byte { return append(buffer, g.principal...) }
