package broker

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxCommandBytes admits the largest client frame with the fields that ingress adds.
const maxCommandBytes = wire.MaxClientBodyBytes + 4<<10

func (b *Broker) handlePropose(peer link.Session, body []byte) error {
	var propose wire.Propose
	if err := propose.Decode(body); err != nil {
		return err
	}
	kind, err := checkProposal(&propose)
	if err != nil {
		return err
	}
	// A broker repeats its touch when the leader changes, so only ingress needs a proxy or a refusal.
	status := b.appendProposal(peer.GetInfo().ID, &propose, kind)
	if status == wire.StatusNotLeader && kind != wire.CommandTouch {
		status = b.forwardProposal(peer, &propose)
	}
	if status != wire.StatusAcknowledged && propose.Cookie != 0 && kind != wire.CommandTouch {
		sendResult(peer, &wire.Result{Cookie: propose.Cookie, Status: status})
	}
	return nil
}

func checkProposal(propose *wire.Propose) (wire.CommandKind, error) {
	if len(propose.Command) == 0 || len(propose.Command) > maxCommandBytes {
		return 0, fmt.Errorf("%w proposal: the command has %d bytes, expected 1 to %d", wire.ErrMalformed, len(propose.Command), maxCommandBytes)
	}
	kind := wire.CommandKind(propose.Command[0])
	if kind != wire.CommandPublish && kind != wire.CommandTouch && kind != wire.CommandRecord {
		return 0, fmt.Errorf("%w proposal: only a leader appends a command of kind %d", wire.ErrMalformed, kind)
	}
	return kind, nil
}

func (b *Broker) appendProposal(origin wire.NodeID, propose *wire.Propose, kind wire.CommandKind) wire.Status {
	s := b.findShard(propose.Shard, propose.Generation)
	switch {
	case s == nil || !s.group.IsLeader():
		return wire.StatusNotLeader
	case s.state.IsInheriting() && kind != wire.CommandTouch:
		return wire.StatusBusy
	// Retained messages may never expire, so refusing their removal could make the refusals permanent.
	case kind == wire.CommandPublish && s.isOutOfMemory && !s.state.RemovesRetainedMessage(propose.Command),
		// Sessions and checkpoints may use the reserve, so that subscribers can still resume.
		kind == wire.CommandRecord && b.isReserveExhausted() && isRecordWrite(propose.Command):
		return wire.StatusMemoryLimit
	}
	return s.propose(origin, propose.Cookie, propose.Command, kind == wire.CommandTouch)
}

func sendResult(origin link.Session, result *wire.Result) {
	origin.Commit(result.Append(origin.Buffer(len(result.Value))), stream.Deferred)
}

func (b *Broker) handleRelayedResult(_ link.Session, body []byte) error {
	var relayed wire.RelayedResult
	if err := relayed.Decode(body); err != nil {
		return err
	}
	if origin := b.links.GetPeer(relayed.Origin); origin != nil {
		sendResult(origin, &relayed.Result)
	}
	return nil
}

func isRecordWrite(command []byte) bool {
	var record wire.RecordCommand
	return record.Decode(command) == nil && (record.Operation == wire.RecordPut || record.Operation == wire.RecordSwap)
}
