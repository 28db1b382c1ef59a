package broker

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxCommandBytes fits an Append frame. The largest command is a group's heartbeat, of about 2 MiB.
const maxCommandBytes = wire.MaxPeerBodyBytes - 1<<10

func (b *Broker) handlePropose(peer link.Session, body []byte) error {
	var propose wire.Propose
	if err := propose.Decode(body); err != nil {
		return err
	}
	kind, err := checkProposal(&propose)
	if err != nil {
		return err
	}
	if isAnsweredLocally(propose.Cookie) {
		b.noteLocalProposal(&propose)
	}
	b.addLinkAge(&propose, peer.GetMaxFrameAge())
	// A broker repeats its touch when the leader changes, so only ingress needs a proxy or a refusal.
	status, detail := b.appendProposal(peer.GetInfo().ID, &propose, kind)
	if status == wire.StatusNotLeader && !kind.IsTouch() {
		status = b.forwardProposal(peer, &propose)
	}
	if status != wire.StatusAcknowledged && propose.Cookie != 0 && !kind.IsTouch() {
		sendResult(peer, &wire.Result{Cookie: propose.Cookie, Status: status, Value: detail})
	}
	return nil
}

func checkProposal(propose *wire.Propose) (wire.CommandKind, error) {
	if len(propose.Command) == 0 || len(propose.Command) > maxCommandBytes {
		return 0, fmt.Errorf("%w proposal: the command has %d bytes, expected 1 to %d", wire.ErrMalformed, len(propose.Command), maxCommandBytes)
	}
	kind := wire.CommandKind(propose.Command[0])
	isStateCommand := kind == wire.CommandRecord || kind == wire.CommandDeadLetter || kind == wire.CommandPinFilters ||
		kind == wire.CommandGroup || kind == wire.CommandRecordBatch || kind == wire.CommandReclaim ||
		kind == wire.CommandHolderKeepalive
	if kind != wire.CommandPublish && !kind.IsTouch() && !isStateCommand {
		return 0, fmt.Errorf("%w proposal: only a leader appends a command of kind %d", wire.ErrMalformed, kind)
	}
	return kind, nil
}

// addLinkAge completes the retry age, by which a re-created shard tells whether a first attempt preceded it.
func (b *Broker) addLinkAge(propose *wire.Propose, age time.Duration) {
	if s := b.findShard(propose.Shard, propose.Generation); s != nil && s.state.IsRecreated() && s.group.IsLeader() {
		propose.Command = wire.AddRetryAge(propose.Command, age)
	}
}

// appendProposal may explain a refusal in detail, which is valid until the next one.
func (b *Broker) appendProposal(origin wire.NodeID, propose *wire.Propose, kind wire.CommandKind) (status wire.Status, detail []byte) {
	s := b.findShard(propose.Shard, propose.Generation)
	switch {
	case s == nil || !s.group.IsLeader():
		return wire.StatusNotLeader, nil
	case kind.IsTouch():
		// The broker that proposes a touch has admitted it.
		return s.propose(origin, propose.Cookie, propose.Command, true), nil
	case s.state.IsInheriting() || s.state.IsStopped():
		return wire.StatusBusy, nil
	case kind == wire.CommandHolderKeepalive:
		return s.answerHolderKeepalive(origin)
	case kind == wire.CommandPinFilters:
		s.limitPins(propose.Command)
	}
	if refused := s.admitCommand(propose.Command, kind); refused.status != wire.StatusAcknowledged {
		return refused.status, refused.detail
	}
	isControl := wire.IsGroupHeartbeat(propose.Command)
	return s.propose(origin, s.delegateResult(origin, propose.Cookie), propose.Command, isControl), nil
}

// sendResult lets the result wait for other frames, unless its write costs no packet.
func sendResult(origin link.Session, result *wire.Result) {
	urgency := stream.Deferred
	if origin.IsLocal() {
		urgency = stream.Immediate
	}
	origin.Commit(result.Append(origin.Buffer(len(result.Value))), urgency)
}

func (b *Broker) handleRelayedResult(_ link.Session, body []byte) error {
	var relayed wire.RelayedResult
	if err := relayed.Decode(body); err != nil {
		return err
	}
	if origin := b.links.GetPeer(relayed.Origin); origin != nil {
		sendResult(origin, b.limitResult(origin, &relayed.Result))
	}
	return nil
}
