package generator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// maxRandomProbeCount bounds the search for an online client before it becomes a scan.
	maxRandomProbeCount = 8
	// One in receiveLagStride connections reads with kernel timestamps. It is prime, so that all servers are sampled.
	receiveLagStride = 31
)

// group is the share of a subscriber group that this process owns. The generator's mutex guards it.
type group struct {
	*workload.Group
	generator   *Generator
	statistics  *GroupStatistics
	owned       share
	connections []*subscriberConnection
	subscribers []*subscriber
	members     []*member
	onlineCount int
	random      workload.Random
}

type subscriberConnection struct {
	group  *group
	dialer *dialer
	phone  *phone // nil unless the connection is a real phone
	// subscribers has those of group first, and then those of the groups with phones_of.
	subscribers []*subscriber
	// topics has the topics of the subscribers. It is nil unless several of them churn.
	topics map[int]bool
	// lastArrival is when the kernel received the newest data that was read, or Never outside the sample.
	lastArrival time.Duration
	isStarted   bool
	// freezeCount is the number of disconnect faults that have selected this connection and not started yet.
	freezeCount int
	session     *session // nil before the start and while the workload keeps the connection offline
}

// session lasts from a scheduled connect to a scheduled close. The library's own reconnects are within it.
type session struct {
	ctx    context.Context
	cancel context.CancelFunc
	gate   *gate
	client target.Connection // nil while connecting
}

func (g *Generator) addGroup(planned *workload.Group, owned share) {
	if owned.count == 0 && planned.PhonesOf == nil {
		return
	}
	gr := &group{
		Group: planned, generator: g, statistics: &g.statistics.Groups[planned.Index], owned: owned,
		random: g.plan.NewRandom(workload.PurposeSubstitute, planned.Index, g.config.ProcessIndex),
	}
	g.groups = append(g.groups, gr)
	addConnection := gr.addConnection
	if planned.MembersPerPartition > 0 {
		addConnection = gr.addMemberConnection
	}
	for local := range owned.count {
		addConnection(owned.first + local*owned.stride)
	}
	gr.addSubscribersToPhones()
	gr.addPoissonEvents(workload.PurposeChurn, planned.ChurnRate, gr.drawChurn)
	gr.addPoissonEvents(workload.PurposeReconnect, planned.ReconnectRate, gr.drawReconnect)
	for _, fault := range g.plan.Faults {
		if fault.Group == planned {
			gr.addDisconnect(fault)
		}
	}
}

func (gr *group) addConnection(index int) {
	g := gr.generator
	connection := &subscriberConnection{group: gr, lastArrival: workload.Never, dialer: g.newDialer(g.config.Addresses.Subscribe, gr.owned, index, gr.ArePhones)}
	if len(gr.connections)%receiveLagStride == 0 {
		connection.dialer.recordReceiveLag = connection.recordReceiveLag
	}
	connection.phone = g.addPhone(connection.dialer, connection)
	gr.connections = append(gr.connections, connection)
	if gr.ChurnRate > 0 && !gr.ArePhones {
		connection.topics = map[int]bool{}
	}
	for client := index; client < gr.ClientCount; client += gr.ConnectionCount {
		gr.addSubscriber(connection, client, gr.GetStartTime(client))
	}
}

func (gr *group) addSubscriber(connection *subscriberConnection, client int, startTime time.Duration) {
	s := &subscriber{group: gr, connection: connection, topic: gr.GetInitialTopic(client)}
	if connection.topics != nil {
		connection.topics[s.topic] = true
	}
	connection.subscribers = append(connection.subscribers, s)
	gr.subscribers = append(gr.subscribers, s)
	gr.generator.scheduleStart(startTime, s.start)
}

// addSubscribersToPhones gives each of this process's phones in PhonesOf a subscriber.
func (gr *group) addSubscribersToPhones() {
	firstClient := 0
	for _, planned := range gr.PhonesOf {
		groups := gr.generator.groups
		if index := slices.IndexFunc(groups, func(other *group) bool { return other.Group == planned }); index >= 0 {
			owner := groups[index]
			for local, connection := range owner.connections {
				client := owner.owned.first + local*owner.owned.stride
				gr.addSubscriber(connection, firstClient+client, owner.GetStartTime(client))
			}
		}
		firstClient += planned.ClientCount
	}
}

// poissonEvents is a group's whole stream of churn or reconnect events. Every process draws all of it and
// applies the events of its own clients, so that the times do not depend on the number of processes.
type poissonEvents struct {
	generator *Generator
	random    workload.Random
	interval  float64
	// draw consumes the same random numbers in every process, and returns nil for another process's event.
	draw  func(random *workload.Random) func(scheduled time.Duration)
	apply func(scheduled time.Duration)
}

func (gr *group) addPoissonEvents(purpose workload.Purpose, rate float64, draw func(*workload.Random) func(time.Duration)) {
	if rate > 0 {
		g := gr.generator
		events := &poissonEvents{generator: g, random: g.plan.NewRandom(purpose, gr.Index, 0), interval: 1 / rate, draw: draw}
		g.events.push(events.drawNext(g.plan.Begin), events)
	}
}

func (e *poissonEvents) drawNext(t time.Duration) time.Duration {
	for {
		interval := workload.ConvertSeconds(e.random.DrawExponential(e.interval))
		if interval >= e.generator.plan.End-t {
			return workload.Never
		}
		t += interval
		e.apply = e.draw(&e.random)
		if e.apply != nil {
			return t
		}
	}
}

func (e *poissonEvents) fire(scheduled, _ time.Duration) time.Duration {
	e.generator.mutex.Lock()
	if !e.generator.isFinished {
		e.apply(scheduled)
	}
	e.generator.mutex.Unlock()
	return e.drawNext(scheduled)
}

// selectOnline returns drawn if it is online, or else a random online client of this process.
func selectOnline[T interface{ isOnline() bool }](gr *group, drawn T, clients []T) (T, bool) {
	for range maxRandomProbeCount {
		if drawn.isOnline() {
			return drawn, true
		}
		drawn = clients[gr.random.DrawIndex(len(clients))]
	}
	if gr.onlineCount > 0 {
		offset := gr.random.DrawIndex(len(clients))
		for i := range clients {
			if client := clients[(offset+i)%len(clients)]; client.isOnline() {
				return client, true
			}
		}
	}
	return drawn, false
}

func (gr *group) drawChurn(random *workload.Random) func(time.Duration) {
	client, topicOwner := random.DrawIndex(gr.ClientCount), random.DrawIndex(gr.ClientCount)
	local, isOwned := gr.owned.findLocalIndex(client % gr.ConnectionCount)
	if !isOwned {
		return nil
	}
	return func(scheduled time.Duration) {
		s, isFound := selectOnline(gr, gr.connections[local].subscribers[client/gr.ConnectionCount], gr.subscribers)
		if !isFound {
			return
		}
		if topic, topics := gr.GetInitialTopic(topicOwner), s.connection.topics; topics == nil {
			s.topic = topic
		} else if !topics[topic] {
			delete(topics, s.topic)
			s.topic, topics[topic] = topic, true
		}
		s.moveToTopic(scheduled)
	}
}

func (gr *group) drawReconnect(random *workload.Random) func(time.Duration) {
	local, isOwned := gr.owned.findLocalIndex(random.DrawIndex(gr.ConnectionCount))
	offline := workload.ConvertSeconds(gr.OfflineSeconds.DrawReal(random))
	if !isOwned {
		return nil
	}
	return func(scheduled time.Duration) {
		connection, isFound := selectOnline(gr, gr.connections[local], gr.connections)
		switch returnTime := min(scheduled+offline, gr.generator.plan.End); {
		case !isFound:
		case connection.phone != nil:
			connection.phone.goOffline(returnTime)
		default:
			connection.goOffline(returnTime).cancel()
		}
	}
}

// addDisconnect selects an exact share of the group's connections by selection sampling.
func (gr *group) addDisconnect(fault *workload.PlannedFault) {
	g := gr.generator
	random := g.plan.NewRandom(workload.PurposeFault, fault.Index, 0)
	remainingCount := int(math.Round(fault.Fraction * float64(gr.ConnectionCount)))
	for index := range gr.ConnectionCount {
		if random.DrawIndex(gr.ConnectionCount-index) >= remainingCount {
			continue
		}
		remainingCount--
		end := fault.DrawEnd(&random)
		if local, isOwned := gr.owned.findLocalIndex(index); isOwned {
			connection := gr.connections[local]
			connection.freezeCount++
			g.scheduleAction(fault.Start, func() {
				connection.freezeCount--
				if connection.isOnline() {
					connection.session.gate.isFrozen.Store(true)
					connection.goOffline(end)
				}
			})
		}
	}
}

func (c *subscriberConnection) isOnline() bool {
	if c.phone != nil {
		// A subscribe that waited through an offline time would count as failed.
		return c.phone.isConnected && !slices.ContainsFunc(c.subscribers, func(s *subscriber) bool { return !s.isOnline() })
	}
	for _, s := range c.subscribers {
		if s.isOnline() {
			return true
		}
	}
	return false
}

func (c *subscriberConnection) openSession(scheduled time.Duration) {
	gr := c.group
	g := gr.generator
	current, dialer := &session{}, *c.dialer
	current.ctx, current.cancel = context.WithCancel(g.ctx)
	if c.freezeCount > 0 || gr.ReadLimit > 0 {
		current.gate = &gate{generator: g, ctx: current.ctx}
		if gr.ReadLimit > 0 {
			current.gate.readInterval = workload.ConvertSeconds(min(1/gr.ReadLimit, (g.plan.End - g.plan.Begin).Seconds()))
		}
		dialer.gate = current.gate
	}
	c.session = current
	g.goroutines.Go(func() {
		client := dialer.connect(current.ctx, scheduled, gr.recordFailure)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if client != nil && !g.isFinished {
			current.client = client
			for _, s := range c.subscribers {
				s.attach(nil)
			}
		}
	})
}

// goOffline detaches the connection until returnTime. It returns the session, which ends then at the latest.
func (c *subscriberConnection) goOffline(returnTime time.Duration) *session {
	g := c.group.generator
	previous := c.session
	c.session = nil
	for _, s := range c.subscribers {
		s.suspend()
	}
	g.scheduleConnect(returnTime, func() {
		previous.cancel()
		for _, s := range c.subscribers {
			s.scheduleResume(returnTime)
		}
		c.openSession(returnTime)
	})
	return previous
}

func (c *subscriberConnection) recordReceiveLag(lag time.Duration) {
	gr, g := c.group, c.group.generator
	now := g.readTime()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	c.lastArrival = now - lag
	if !g.isFinished && g.plan.IsMeasured(now) {
		gr.statistics.ReceiveLag.Record(lag)
	}
}

// recordFailure must be called without the generator's mutex.
func (gr *group) recordFailure(err error) {
	gr.generator.recordError(err)
	gr.generator.mutex.Lock()
	defer gr.generator.mutex.Unlock()
	if !gr.generator.isFinished {
		gr.statistics.SubscribeFailureCount++
	}
}
