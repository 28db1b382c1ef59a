package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// GroupCommandPath answers a POST of GroupCommand with a GroupCommandResult.
	GroupCommandPath = "/v1/group-command"
	// groupTicketPath is for peers. It answers with a ticket that limits the delay of one GroupCommand, as for a purge.
	groupTicketPath = "/v1/group-ticket"
	// MaxSeekAge precedes every stored message.
	MaxSeekAge = 10 * 365 * 24 * time.Hour
)

// GroupAction selects what a GroupCommand does.
type GroupAction string

// The values of GroupAction.
const (
	GroupDelete    GroupAction = "delete"
	GroupSeek      GroupAction = "seek"
	GroupRedeliver GroupAction = "redeliver"
	GroupDiscard   GroupAction = "discard"
	// GroupListDeadLetters changes nothing, and returns one page.
	GroupListDeadLetters GroupAction = "dead-letters"
)

var groupActions = []GroupAction{GroupDelete, GroupSeek, GroupRedeliver, GroupDiscard, GroupListDeadLetters}

// GroupCommand changes one consumer group.
type GroupCommand struct {
	Action GroupAction `json:"action"`
	// Without Filter, Name is a name that only one group has, or a group's ID.
	Name   string `json:"name"`
	Filter string `json:"filter,omitempty"`
	// AgeMillis is how far GroupSeek goes back from now.
	AgeMillis int64 `json:"age_ms,omitempty"`
	// Cursor is where GroupListDeadLetters continues.
	Cursor group.DeadLetterCursor `json:"cursor,omitzero"`
	// receivedAt is a time of the gateway's clock that does not follow the one from which AgeMillis counts.
	receivedAt time.Time
}

// ticketedGroupCommand has no ticket if the sender or the gateway runs the previous release.
type ticketedGroupCommand struct {
	GroupCommand
	Tickets []purgeTicket `json:"tickets,omitempty"`
}

func (c *Consumers) addGroupCommandRoutes(mux *http.ServeMux) {
	issuer := newTicketIssuer()
	runCommand := func(ctx context.Context, request ticketedGroupCommand) (*GroupCommandResult, error) {
		request.receivedAt = time.Now()
		if len(request.Tickets) > 0 {
			deadline, err := issuer.redeemTicket(request.Tickets)
			if err != nil {
				return nil, err
			}
			request.receivedAt = deadline.Add(-storageCallTimeout)
		}
		return c.RunCommand(ctx, request.GroupCommand)
	}
	mux.Handle("POST "+groupTicketPath, newJSONHandler(issuer.issueTicket))
	mux.Handle("POST "+GroupCommandPath, newRequestHandler(runCommand))
}

// PrepareStart returns the command that a gateway starts now. It fails for one that was delayed, as by a pause of the
// gateway, since its operator may have given up on it.
func (c GroupCommand) PrepareStart() (GroupCommand, error) {
	if delay := time.Since(c.receivedAt); delay >= storageCallTimeout {
		return c, fmt.Errorf("it reached its gateway after %s, and has changed nothing; repeat the command",
			delay.Round(time.Second))
	}
	return c.AddElapsedTime(c.receivedAt), nil
}

// Validate checks all fields.
func (c GroupCommand) Validate() error {
	switch {
	case !slices.Contains(groupActions, c.Action):
		return fmt.Errorf("action is %q, expected one of %q", c.Action, groupActions)
	case c.AgeMillis < 0 || c.AgeMillis > MaxSeekAge.Milliseconds():
		return fmt.Errorf("age_ms is %d, expected 0 to %d", c.AgeMillis, MaxSeekAge.Milliseconds())
	case c.Filter == "":
		return wire.ValidateGroupName(c.Name)
	}
	return cmp.Or(wire.ValidateGroupName(c.Name), filter.Validate(c.Filter))
}

// AddElapsedTime returns the command that now seeks to the time that c meant at issuedAt. An AgeMillis of 0 stays,
// since it means the end at any time during the command.
func (c GroupCommand) AddElapsedTime(issuedAt time.Time) GroupCommand {
	if c.AgeMillis > 0 {
		c.AgeMillis = min(c.AgeMillis+time.Since(issuedAt).Milliseconds(), MaxSeekAge.Milliseconds())
	}
	return c
}

// GetGroupID returns the ID of the group of a resolved command. Such a command has no Filter only if Name is an ID.
func (c GroupCommand) GetGroupID() string {
	if c.Filter == "" {
		return c.Name
	}
	return group.ComputeID(c.Filter, c.Name)
}

// GroupCommandResult names the group that a command has changed.
type GroupCommandResult struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Filter string `json:"filter"`
	// These are set for GroupRedeliver, GroupDiscard and GroupListDeadLetters.
	RedeliveredCount *int `json:"redelivered_count,omitempty"`
	DiscardedCount   *int `json:"discarded_count,omitempty"`
	*group.DeadLetterPage
	// Error passes a gateway's failure to the node that forwarded the command.
	Error string `json:"error,omitempty"`
}

// resolveGroup sets the Name and the Filter of a command that has no Filter, if its group has them.
func (c *Consumers) resolveGroup(ctx context.Context, command *GroupCommand) error {
	list, err := c.listNames(ctx, ConsumersRequest{Name: command.Name})
	if err == nil {
		err = list.CheckComplete()
	}
	if err != nil {
		return fmt.Errorf("find group %q: %w", command.Name, err)
	}
	groups := slices.DeleteFunc(list.Consumers, func(consumer Consumer) bool { return consumer.Type != ConsumerGroup })
	switch {
	case len(groups) == 0:
		return fmt.Errorf("no group has the name or ID %q; `hivelane groups` lists them", command.Name)
	case len(groups) > 1:
		return fmt.Errorf("%d groups have the name %q; add a filter, such as %q", len(groups), command.Name, groups[0].Filter)
	case groups[0].Filter != "":
		command.Name, command.Filter = groups[0].Name, groups[0].Filter
	case command.Action == GroupRedeliver || command.Action == GroupDiscard:
		return fmt.Errorf("the name of group %s is not stored; give its name and its filter", command.Name)
	}
	return nil
}

// forwardCommand runs a command on a gateway that is answering.
func (c *Consumers) forwardCommand(ctx context.Context, command GroupCommand) (*GroupCommandResult, error) {
	receivedAt := time.Now()
	if command.Filter == "" {
		if err := c.resolveGroup(ctx, &command); err != nil {
			return nil, err
		}
	}
	gateway, tickets, err := c.waitForGateway(ctx)
	if err != nil {
		return nil, err
	}
	// A redelivery takes as long as it has dead letters. The gateway gives up if it makes no progress.
	result, request := new(GroupCommandResult), ticketedGroupCommand{command.AddElapsedTime(receivedAt), tickets}
	if c.Topology.callNode(ctx, getPeer(gateway), newNodeCall(GroupCommandPath, request, 0)).decode(result) != nil {
		result.Error = fmt.Sprintf("gateway %s has failed; repeat the command", gateway.Name)
	}
	if result.Error != "" {
		return nil, fmt.Errorf("%s group %q: %s", command.Action, command.Name, result.Error)
	}
	return result, nil
}

// waitForGateway repeats findGateway, whose cached status may not list a gateway that has just restarted.
func (c *Consumers) waitForGateway(ctx context.Context) (*control.NodeStatus, []purgeTicket, error) {
	const timeout, retryInterval = 3 * time.Second, 200 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		gateway, tickets, err := c.findGateway(ctx)
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return gateway, tickets, err
		}
	}
}

// findGateway returns an egress node that answers, and its ticket. One of the previous release has none.
func (c *Consumers) findGateway(ctx context.Context) (*control.NodeStatus, []purgeTicket, error) {
	status, err := c.Topology.getStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	ticketCall := newNodeCall(groupTicketPath, nil, clientsTimeout)
	probe := newNodeCall(backlogsPath, BacklogRequest{}, clientsTimeout)
	for _, node := range status.Nodes {
		if !node.Reachable || !node.HasRole(wire.RoleEgress) {
			continue
		}
		var ticket purgeTicket
		if c.Topology.callNode(ctx, getPeer(&node), ticketCall).decode(&ticket) == nil {
			return &node, []purgeTicket{ticket}, nil
		}
		if status.FinalizedVersion < wire.Version7 && c.Topology.callNode(ctx, getPeer(&node), probe).Error == "" {
			return &node, nil, nil
		}
	}
	return nil, nil, errors.New("no gateway answers")
}
