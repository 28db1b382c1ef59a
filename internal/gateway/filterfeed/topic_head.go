package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// ReadTopicHead reads a topic's head through the log, for an encoded principal. It is in this tier because a node
// without the ingress role proposes only here. The sink gets one result, possibly before the call returns.
func (feeds *Feeds) ReadTopicHead(sink ingress.Sink, topic, principal []byte) {
	command := wire.GetRetainedCommand{Topic: topic, Owner: append([]byte("latest/"), principal...), OmitsMessage: true}
	feeds.proposeRecord(sink, feeds.routes.FindShard(topic), command)
}
