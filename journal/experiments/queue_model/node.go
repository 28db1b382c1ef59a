package main

// These are the costs of the calls, and those of each message or frame in them.
const (
	clientReadCost, acknowledgmentCost      = 5.6, 10.7
	clientWriteCost, clientWriteMessageCost = 7.9, 0.15
	peerWriteCost, peerWriteFrameCost       = 9.0, 0.09
	peerReadCost, peerReadFrameCost         = 4.2, 0.04
	ringWriteCost, epollCost                = 0.7, 3.3
	pollCost, yieldCost                     = 6.0, 10.0
)

// These are the costs in Go, which -go scales.
const (
	batchCost, ingressCost, proxyCost, leaderCost = 1.5, 0.53, 0.15, 0.5
	followerCost, leaderApplyCost, egressCost     = 1.15, 1.05, 0.3
)

// These are the product's constants.
const (
	readSlice, minQuantum, maxQuantum = 250, 50, 250
	extraPeerReadInterval             = 30
	maxLinger, acknowledgmentInterval = 1500, 8000
)

type frameKind int

const (
	kindPropose frameKind = iota
	kindAppend
	kindReceipt
	kindFeed
)

type frame struct {
	*message
	kind frameKind
	// subscriberIndex is that of a kindFeed at its destination.
	subscriberIndex int
}

// batch is one write to a link.
type batch struct {
	writtenAt float64
	frames    []frame
}

type publisher struct {
	nextPublishAt, nextWriteAt, acknowledgeAt float64
	unread                                    []*message
}

type subscriber struct {
	queued   []*message
	queuedAt float64
}

type node struct {
	*model
	index int
	now   float64
	// slowdowns has the factor of all costs for each speedPeriod.
	slowdowns []float64
	suspend   func(struct{}) bool
	resume    func() (struct{}, bool)

	// These are indexed by the other node. A socket is read only after epoll has reported it.
	input      [nodeCount][]batch
	output     [nodeCount][]frame
	isReported [nodeCount]bool

	publishers, readQueue []*publisher
	subscribers           []subscriber
	writeQueue            []*subscriber
	// writeWait is the mean wait in writeQueue, which the node announces as its linger.
	writeWait, nextPeerReadAt float64
}

func (n *node) getHost() int { return n.index / laneCount }

func (n *node) getSibling() int { return n.index ^ 1 }

func (n *node) spendTime(cost float64) {
	n.now += cost * n.slowdowns[int(n.now/speedPeriod)]
	n.suspend(struct{}{})
}

func (n *node) runLoop(suspend func(struct{}) bool) {
	for n.suspend = suspend; ; {
		readDuration := n.readClients()
		n.writeLink(n.getSibling())
		n.pollSockets()
		n.readPeers()
		n.spendTime(pollCost)
		for len(n.output[n.index]) > 0 {
			frames := n.output[n.index]
			n.output[n.index] = nil
			n.handleFrames(frames)
		}
		startedAt := n.now
		for other := range nodeCount {
			n.writeLink(other)
		}
		n.writeClients(min(max(minQuantum+n.now-startedAt, readDuration), maxQuantum))
		n.spendTime(yieldCost)
		n.pollSockets()
	}
}

func (n *node) hasInput(other int) bool {
	return len(n.input[other]) > 0 && n.input[other][0].writtenAt <= n.now
}

func (n *node) pollSockets() {
	n.spendTime(epollCost)
	for other := range nodeCount {
		n.isReported[other] = n.hasInput(other)
	}
	for _, p := range n.publishers {
		wasReadable := len(p.unread) > 0
		for max(p.nextWriteAt, p.nextPublishAt) <= n.now {
			writtenAt := max(p.nextWriteAt, p.nextPublishAt)
			for ; p.nextPublishAt <= writtenAt; p.nextPublishAt += n.random.ExpFloat64() * n.publishInterval {
				p.unread = append(p.unread, n.newMessage(p.nextPublishAt))
			}
			p.nextWriteAt = writtenAt + min(n.writeWait, maxLinger) + n.random.Float64()*generatorLag
		}
		if !wasReadable && len(p.unread) > 0 {
			n.readQueue = append(n.readQueue, p)
		}
	}
}

func (n *node) readClients() (duration float64) {
	for ; len(n.readQueue) > 0 && duration < readSlice; n.readQueue = n.readQueue[1:] {
		p, startedAt := n.readQueue[0], n.now
		for _, m := range p.unread {
			n.queueFrame(n.getHost(), frame{message: m, kind: kindPropose})
		}
		n.spendTime(clientReadCost + *goFactor*ingressCost*float64(len(p.unread)))
		p.unread = nil
		duration += n.now - startedAt
		n.readPeersIfDue()
	}
	return duration
}

func (n *node) writeClients(quantum float64) {
	for turnEnd := n.now + quantum; n.now < turnEnd && len(n.writeQueue) > 0; turnEnd += n.readPeersIfDue() {
		s := n.writeQueue[0]
		n.spendTime(clientWriteCost + clientWriteMessageCost*float64(len(s.queued)))
		n.writeWait += (n.now - s.queuedAt - n.writeWait) / 300
		for _, m := range s.queued {
			if n.now > warmupTime {
				n.latencies = append(n.latencies, n.now+generatorLag-m.publishedAt)
			}
		}
		s.queued, n.writeQueue = nil, n.writeQueue[1:]
	}
	for _, p := range n.publishers {
		if p.acknowledgeAt < n.now {
			p.acknowledgeAt = n.now + acknowledgmentInterval
			n.spendTime(acknowledgmentCost)
		}
	}
}

func (n *node) readPeersIfDue() (duration float64) {
	startedAt := n.now
	if n.now >= n.nextPeerReadAt {
		n.readPeers()
	}
	return n.now - startedAt
}

func (n *node) readPeers() {
	for other := range nodeCount {
		isRing := other == n.getSibling()
		if !n.hasInput(other) || (!isRing && !n.isReported[other]) {
			continue
		}
		var frames []frame
		for n.isReported[other] = false; n.hasInput(other); n.input[other] = n.input[other][1:] {
			frames = append(frames, n.input[other][0].frames...)
		}
		if !isRing {
			n.spendTime(peerReadCost + peerReadFrameCost*float64(len(frames)))
		}
		n.handleFrames(frames)
		n.writeLink(n.getSibling())
	}
	n.nextPeerReadAt = n.now + extraPeerReadInterval
}

func (n *node) writeLink(other int) {
	frames := n.output[other]
	switch {
	case len(frames) == 0:
		return
	case other == n.getSibling():
		n.spendTime(ringWriteCost)
	default:
		n.spendTime(peerWriteCost + peerWriteFrameCost*float64(len(frames)))
	}
	input := &n.nodes[other].input[n.index]
	*input, n.output[other] = append(*input, batch{writtenAt: n.now, frames: frames}), nil
}

// queueFrame sends f to the replica of its shard on host.
func (n *node) queueFrame(host int, f frame) {
	destination := host*laneCount + f.lane
	n.output[destination] = append(n.output[destination], f)
}

func (n *node) handleFrames(frames []frame) {
	cost := batchCost
	for _, f := range frames {
		cost += n.handleFrame(f)
	}
	n.spendTime(*goFactor * cost)
}

func (n *node) handleFrame(f frame) (cost float64) {
	switch {
	case f.kind == kindPropose && f.leaderHost != n.getHost():
		n.queueFrame(f.leaderHost, f)
		return proxyCost
	case f.kind == kindPropose:
		for distance := 1; distance < hostCount; distance++ {
			n.queueFrame((f.leaderHost+distance)%hostCount, frame{message: f.message, kind: kindAppend})
		}
		return leaderCost
	case f.kind == kindAppend:
		n.queueFeedFrames(f.message)
		n.queueFrame(f.leaderHost, frame{message: f.message, kind: kindReceipt})
		return followerCost
	case f.kind == kindReceipt && !f.isCommitted:
		f.isCommitted = true
		n.queueFeedFrames(f.message)
		return leaderApplyCost
	case f.kind == kindFeed:
		s := &n.subscribers[f.subscriberIndex]
		if len(s.queued) == 0 {
			s.queuedAt, n.writeQueue = n.now, append(n.writeQueue, s)
		}
		s.queued = append(s.queued, f.message)
		return egressCost
	}
	return 0
}

// queueFeedFrames sends a committed message to its subscribers on this host.
func (n *node) queueFeedFrames(m *message) {
	for _, index := range m.subscribers {
		if destination := index / n.subscriberCount; destination/laneCount == n.getHost() {
			feed := frame{message: m, kind: kindFeed, subscriberIndex: index % n.subscriberCount}
			n.output[destination] = append(n.output[destination], feed)
		}
	}
}
