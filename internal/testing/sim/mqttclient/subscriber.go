package mqttclient

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// subscriber is a client's state as a receiver of messages.
type subscriber struct {
	filters []*filterState
	// requests has the filters of the current connection's unanswered SUBSCRIBE and UNSUBSCRIBE packets.
	requests map[uint16][]*filterState
	// busyUntil is the time at which the program has handled all deliveries so far.
	busyUntil time.Duration
}

type filterState struct {
	mqttmodel.Filter
	subscriptionID int
	// isDesired is the program's choice, and isApplied means that the server has confirmed it.
	isDesired, isApplied bool
	// isRequested is set while the filter is in subscriber.requests.
	isRequested bool
	// cursor is the position that a client without a session resumes after.
	cursor wire.Position
}

func newSubscriber(filters []mqttmodel.Filter) subscriber {
	s := subscriber{requests: map[uint16][]*filterState{}}
	for index, filter := range filters {
		s.filters = append(s.filters, &filterState{Filter: filter, subscriptionID: index + 1, isDesired: true})
	}
	return s
}

func (s *subscriber) dropConnectionState() {
	clear(s.requests)
	s.busyUntil = 0
	for _, filter := range s.filters {
		filter.isRequested = false
	}
}

func (s *subscriber) forgetSession() {
	for _, filter := range s.filters {
		filter.isApplied = !filter.isDesired
	}
}

// ChangeSubscription unsubscribes from a random filter, subscribes to it, or repeats its SUBSCRIBE.
func (c *Client) ChangeSubscription() {
	if len(c.Filters) == 0 || c.phase != phaseConnected {
		return
	}
	// An unanswered request must be completed first, so that the model knows what the next one starts from.
	if filter := c.subscriber.filters[c.Random.IntN(len(c.Filters))]; filter.isApplied && !filter.isRequested {
		filter.isDesired = !filter.isDesired || (!c.resumesByPositions() && c.Random.IntN(2) == 0)
		filter.cursor = wire.Position{}
		c.sendRequest(filter)
	}
}

func (c *Client) resumesByPositions() bool { return c.HasPositions && c.SessionExpiry == 0 }

// repeatRequests sends the requests that the session lacks, and with includesApplied all subscriptions.
func (c *Client) repeatRequests(includesApplied bool) {
	var batch []*filterState
	for _, filter := range c.subscriber.filters {
		switch {
		case filter.isRequested || (filter.isApplied && (!includesApplied || !filter.isDesired)):
		case filter.isDesired && !c.HasSubscriptionIDs && !c.resumesByPositions():
			batch = append(batch, filter)
		default:
			c.sendRequest(filter)
		}
	}
	if len(batch) > 0 {
		c.sendRequest(batch...)
	}
}

// sendRequest takes filters with the same isDesired.
func (c *Client) sendRequest(filters ...*filterState) {
	if !c.canSend() {
		return
	}
	request := &mqttmodel.Packet{Type: mqttmodel.Unsubscribe, ID: c.findFreeID()}
	if filters[0].isDesired {
		request.Type = mqttmodel.Subscribe
	}
	if c.HasSubscriptionIDs {
		request.SubscriptionID = filters[0].subscriptionID
	}
	for _, filter := range filters {
		filter.isApplied, filter.isRequested, filter.After = false, true, filter.cursor
		request.Filters = append(request.Filters, filter.Filter)
	}
	c.subscriber.requests[request.ID] = filters
	c.send(request)
}

func (c *Client) handleRequestAnswer(answer *mqttmodel.Packet) {
	for index, filter := range c.subscriber.requests[answer.ID] {
		filter.isApplied, filter.isRequested = true, false
		c.advanceCursor(filter.Text, 0, answer.GetPosition(index))
	}
	delete(c.subscriber.requests, answer.ID)
}

// advanceCursor moves the cursor of the subscription to an exact topic. subscriptionID is 0 if it is unknown.
func (c *Client) advanceCursor(topic string, subscriptionID int, position wire.Position) {
	index := slices.IndexFunc(c.subscriber.filters, func(filter *filterState) bool {
		return filter.Text == topic && (subscriptionID == 0 || subscriptionID == filter.subscriptionID)
	})
	if index >= 0 && c.resumesByPositions() {
		if filter := c.subscriber.filters[index]; filter.isDesired && filter.cursor.Before(position) {
			filter.cursor = position
		}
	}
}

// handleDelivery acknowledges in order, once the program has handled the message.
func (c *Client) handleDelivery(packet *mqttmodel.Packet) {
	if notice := packet.Notice; notice != nil {
		position, _ := wire.ParsePosition(notice.Position) // A wildcard's notice has none.
		c.advanceCursor(notice.Topic, 0, position)
	} else {
		c.advanceCursor(packet.Topic, packet.SubscriptionID, packet.GetPosition(0))
	}
	if packet.QoS == 0 {
		return
	}
	s, now := c.socket, c.World.Now()
	answer := &mqttmodel.Packet{Type: mqttmodel.Puback, ID: packet.ID}
	if packet.QoS == 2 {
		answer.Type = mqttmodel.Pubrec
	}
	c.subscriber.busyUntil = max(c.subscriber.busyUntil, now) + time.Microsecond
	if !c.isSettling {
		c.subscriber.busyUntil += c.World.DrawDuration(c.MaxHandlerDuration)
	}
	c.World.Schedule(c.subscriber.busyUntil-now, func() {
		if s.isCurrent() {
			c.send(answer)
		}
	})
}
