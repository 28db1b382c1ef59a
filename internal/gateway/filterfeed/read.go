package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// discardingSink is the ingress.Sink of a command whose result nobody needs.
type discardingSink struct{}

func (discardingSink) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}

func (discardingSink) ResumeProposals() {}

// FindHistory proposes command for an encoded principal. The sink gets one result, possibly before the call returns.
// Like a subscription, it first gives the topic a record for a window, without which the reader would have no position
// to continue after. A broker that refuses the record still answers.
func (feeds *Feeds) FindHistory(sink ingress.Sink, command wire.FindHistoryCommand, principal []byte) {
	feeds.ReadTopicHead(discardingSink{}, command.Topic, principal)
	feeds.proposeRecord(sink, feeds.routes.FindShard(command.Topic), command)
}
