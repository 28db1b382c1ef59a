package admin

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// The kernel retransmits a request after its caller has given up, and a purge that arrives then would remove newer messages.
// So each round first gets a ticket from each broker, which is valid for one request within storageCallTimeout. A command
// reports its outcome only once each of its tickets has been used or has expired.

// purgeTicketPath is for peers, and answers with a purgeTicket.
const purgeTicketPath = "/v1/purge-ticket"

type purgeTicket struct {
	// Issuer identifies a process, and Uptime is its monotonic time.
	Issuer uint64        `json:"issuer"`
	Uptime time.Duration `json:"uptime"`
}

// ticketedPurgeRequest has the tickets of all brokers, so that they can share a relay.
type ticketedPurgeRequest struct {
	PurgeRequest
	Tickets []purgeTicket `json:"tickets,omitempty"`
}

// HasExpired reports whether a broker must append no further purge for the request.
func (r PurgeRequest) HasExpired(now time.Time) bool {
	return !now.Before(r.deadline)
}

// ticketIssuer has the tickets of one process.
type ticketIssuer struct {
	id        uint64
	startedAt time.Time
	// mutex guards unused.
	mutex  sync.Mutex
	unused map[purgeTicket]bool
}

func newTicketIssuer() *ticketIssuer {
	return &ticketIssuer{id: rand.Uint64(), startedAt: time.Now(), unused: map[purgeTicket]bool{}}
}

func (i *ticketIssuer) issueTicket(context.Context) (purgeTicket, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	ticket := purgeTicket{Issuer: i.id, Uptime: time.Since(i.startedAt)}
	maps.DeleteFunc(i.unused, func(earlier purgeTicket, _ bool) bool { return ticket.Uptime-earlier.Uptime > storageCallTimeout })
	for i.unused[ticket] {
		ticket.Uptime-- // A coarse clock can give two commands the same time.
	}
	i.unused[ticket] = true
	return ticket, nil
}

// redeemTicket returns the deadline of a request. A second one with a valid ticket fails, since the first may still be running.
func (i *ticketIssuer) redeemTicket(tickets []purgeTicket) (time.Time, error) {
	index := slices.IndexFunc(tickets, func(ticket purgeTicket) bool { return ticket.Issuer == i.id })
	if index < 0 {
		return time.Time{}, errors.New("the purge has no ticket of this process")
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	deadline := i.startedAt.Add(tickets[index].Uptime + storageCallTimeout)
	if !i.unused[tickets[index]] && time.Now().Before(deadline) {
		return time.Time{}, errors.New("the purge's ticket has been used")
	}
	delete(i.unused, tickets[index])
	return deadline, nil
}

func (s *Storage) addPurgeRoutes(mux *http.ServeMux) {
	issuer := newTicketIssuer()
	mux.Handle("POST "+purgeTicketPath, newJSONHandler(issuer.issueTicket))
	mux.Handle("POST "+PurgePath, newRequestHandler(func(ctx context.Context, request ticketedPurgeRequest) (*PurgeProgress, error) {
		var err error
		if request.deadline, err = issuer.redeemTicket(request.Tickets); err != nil {
			return nil, err
		}
		return s.Purge(ctx, request.PurgeRequest)
	}))
}

type purgeRound struct {
	// responses are those of the brokers that answered.
	responses  []PurgeProgress
	shardCount int
	// ticketsExpireAt is zero if each request with a ticket was answered.
	ticketsExpireAt time.Time
}

func (s *Storage) runPurgeRound(ctx context.Context, request PurgeRequest) (round purgeRound, err error) {
	status, err := s.Topology.getStatus(ctx)
	if err != nil {
		return round, err
	}
	brokers := slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool { return !s.Topology.mayLead(node) })
	ticketed := ticketedPurgeRequest{PurgeRequest: request}
	var addresses []string
	for index, answer := range s.Topology.callNodes(ctx, brokers, newNodeCall(purgeTicketPath, nil, clientsTimeout)) {
		var ticket purgeTicket
		if answer.decode(&ticket) == nil {
			addresses, ticketed.Tickets = append(addresses, brokers[index].Address), append(ticketed.Tickets, ticket)
		}
	}
	ticketsExpireAt := time.Now().Add(storageCallTimeout)
	hasTicket := func(node control.NodeStatus) bool { return slices.Contains(addresses, node.Address) }
	call := newNodeCall(PurgePath, ticketed, storageCallTimeout)
	responses, unansweredNames := collectAnswers[PurgeProgress](ctx, s.Topology, status, hasTicket, call)
	round.responses, round.shardCount = responses, status.ShardCount
	if len(unansweredNames) > 0 {
		round.ticketsExpireAt = ticketsExpireAt
	}
	return round, nil
}
