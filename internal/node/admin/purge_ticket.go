package admin

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// The kernel retransmits a request after its caller has given up, and a purge that arrives then would remove newer messages.
// So each round first gets a ticket from each broker, which is valid only for as long as the caller then waits.

// purgeTicketPath is for peers, and answers with a purgeTicket.
const purgeTicketPath = "/v1/purge-ticket"

type purgeTicket struct {
	// Issuer identifies a process, and Uptime is its monotonic time.
	Issuer uint64        `json:"issuer"`
	Uptime time.Duration `json:"uptime"`
}

// ticketedPurgeRequest has the tickets of all brokers, so that they can share a relay. The previous release sends and accepts none.
type ticketedPurgeRequest struct {
	PurgeRequest
	Tickets []purgeTicket `json:"tickets,omitempty"`
}

// HasExpired reports whether a broker must append no further purge for the request.
func (r PurgeRequest) HasExpired(now time.Time) bool {
	return !r.deadline.IsZero() && !now.Before(r.deadline)
}

func (s *Storage) addPurgeRoutes(mux *http.ServeMux) {
	issuer, startedAt := rand.Uint64(), time.Now()
	mux.Handle("POST "+purgeTicketPath, newJSONHandler(func(context.Context) (purgeTicket, error) {
		return purgeTicket{Issuer: issuer, Uptime: time.Since(startedAt)}, nil
	}))
	mux.Handle("POST "+PurgePath, newRequestHandler(func(ctx context.Context, request ticketedPurgeRequest) (*PurgeProgress, error) {
		if index := slices.IndexFunc(request.Tickets, func(ticket purgeTicket) bool { return ticket.Issuer == issuer }); index >= 0 {
			request.deadline = startedAt.Add(request.Tickets[index].Uptime + storageCallTimeout)
		} else if len(request.Tickets) > 0 {
			return nil, errors.New("the purge has no ticket of this process")
		}
		return s.Purge(ctx, request.PurgeRequest)
	}))
}

// runPurgeRound returns the responses of the brokers that answered.
func (s *Storage) runPurgeRound(ctx context.Context, request PurgeRequest) (responses []PurgeProgress, shardCount int, err error) {
	status, err := s.Topology.getStatus(ctx)
	if err != nil {
		return nil, 0, err
	}
	brokers := slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool { return !s.Topology.mayLead(node) })
	ticketed := ticketedPurgeRequest{PurgeRequest: request}
	var upgradedAddresses, outdatedAddresses []string
	for index, answer := range s.Topology.callNodes(ctx, brokers, newNodeCall(purgeTicketPath, nil, clientsTimeout)) {
		var ticket purgeTicket
		if answer.decode(&ticket) == nil {
			upgradedAddresses, ticketed.Tickets = append(upgradedAddresses, brokers[index].Address), append(ticketed.Tickets, ticket)
		} else if strings.HasPrefix(answer.Error, strconv.Itoa(http.StatusNotFound)) {
			outdatedAddresses = append(outdatedAddresses, brokers[index].Address)
		}
	}
	callPurge := func(addresses []string, body any) []PurgeProgress {
		isSelected := func(node control.NodeStatus) bool { return slices.Contains(addresses, node.Address) }
		answers, _ := collectAnswers[PurgeProgress](ctx, s.Topology, status, isSelected, newNodeCall(PurgePath, body, storageCallTimeout))
		return answers
	}
	var outdatedCall sync.WaitGroup
	outdatedCall.Go(func() { responses = callPurge(outdatedAddresses, request) })
	upgradedResponses := callPurge(upgradedAddresses, ticketed)
	outdatedCall.Wait()
	return append(responses, upgradedResponses...), status.ShardCount, nil
}
