package coordinator

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// recoveryTimeout lets a worker try all its servers, after the isolation of some has ended.
const recoveryTimeout = 3 * time.Second

// adjustTimeouts precedes a command that may have waited for the end of a fault, and returns the one to apply.
func (g *group) adjustTimeouts(command *wire.GroupCommand) *wire.GroupCommand {
	sender := g.findMember(command.Worker)
	if sender == nil || (command.Operation != wire.GroupJoin && command.Attachment != sender.attachment) {
		return command
	}
	if command.Flags&wire.GroupFollowsOutage != 0 {
		// The sender is still a member, so the group's clock has stopped. The others' gateways can still be isolated.
		for m := range g.listMembers {
			m.deadline = max(m.deadline, g.clock+recoveryTimeout)
		}
	}
	remaining := sender.deadline - g.clock
	if command.Operation == wire.GroupDetach && remaining < wire.GroupWorkerLiveness/2 {
		// A late detach says nothing new about its worker, which has had the time to join through another gateway.
		limited := *command
		limited.Timeout = min(command.Timeout, max(remaining, 0))
		return &limited
	}
	return command
}
