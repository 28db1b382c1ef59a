package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// retainedScan reads the retained messages of a subscription: for a filter, from every shard. The
// subscription's live messages wait meanwhile, so that a topic's last delivery is its latest message.
type retainedScan struct {
	target *subscription
	// pages have not been proposed yet.
	pages        []retainedPage
	isStarted    bool
	pendingCount int
}

type retainedPage struct {
	shard      wire.ShardID
	afterTopic []byte
}

func (c *connection) queueRetained(target *subscription, list *wire.RetainedList) {
	for _, message := range list.Messages {
		c.queueDelivery(delivery{origin{subscription: target, kind: kindRetained}, message.Topic, message.Position, message.Content})
	}
}

// addRetainedScan queues a scan, unless the subscription has one. Scans run one at a time.
func (c *connection) addRetainedScan(target *subscription) {
	if !target.hasRetainedScan {
		target.hasRetainedScan = true
		target.holdCount++
		waiting := c.outbox.ensureBacklog()
		waiting.scans = append(waiting.scans, &retainedScan{target: target})
	}
}

func (c *connection) cancelRetainedScan(target *subscription) {
	if waiting := c.outbox.backlog; target.hasRetainedScan {
		target.hasRetainedScan = false
		waiting.scans = slices.DeleteFunc(waiting.scans, func(scan *retainedScan) bool { return scan.target == target })
	}
}

// continueRetainedScans reads more only while the backlog has room.
func (c *connection) continueRetainedScans() {
	for waiting := c.outbox.backlog; len(waiting.scans) > 0; waiting.scans = waiting.scans[1:] {
		scan := waiting.scans[0]
		if !scan.isStarted {
			scan.isStarted, scan.pages = true, c.listFirstPages(scan.target)
		}
		for ; len(scan.pages) > 0 && scan.pendingCount < maxLookupCount && waiting.byteCount < maxBacklogBytes; scan.pages = scan.pages[1:] {
			c.readRetainedPage(scan, scan.pages[0])
		}
		if len(scan.pages)+scan.pendingCount > 0 {
			return
		}
		scan.target.hasRetainedScan = false
		scan.target.holdCount--
	}
}

func (c *connection) listFirstPages(target *subscription) []retainedPage {
	if target.feed == nil {
		return []retainedPage{{shard: c.server.gateway.Ingress.FindShard([]byte(target.filter))}}
	}
	pages := make([]retainedPage, len(target.cursors))
	for shard := range pages {
		pages[shard].shard = wire.ShardID(shard)
	}
	return pages
}

// readRetainedPage skips a shard that is unavailable, which would otherwise delay all the others' topics.
func (c *connection) readRetainedPage(scan *retainedScan, page retainedPage) {
	scan.pendingCount++
	command := wire.RecordCommand{Operation: wire.RecordListRetained, Key: []byte(scan.target.filter), Value: page.afterTopic}
	c.server.proposeRecord(page.shard, command, func(answer result) {
		scan.pendingCount--
		var list wire.RetainedList
		switch {
		case scan.target.isRemoved || !answer.isAcknowledged() || len(answer.value) == 0 || list.Decode(answer.value) != nil:
		case c.outbox.getBacklogBytes() >= maxBacklogBytes:
			// Keeping every page in flight would multiply the limit by maxLookupCount.
			scan.pages = append(scan.pages, page)
		default:
			c.queueRetained(scan.target, &list)
			if len(list.ContinueAfter) > 0 {
				scan.pages = append(scan.pages, retainedPage{page.shard, slices.Clone(list.ContinueAfter)})
			}
		}
		c.resumeDeliveries()
	})
}
