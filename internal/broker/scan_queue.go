package broker

import (
	"bytes"
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// scanQueue makes scans a job, so that replication and live messages wait for at most one per iteration. It answers
// in the order of arrival. Each gateway's window bounds its part of the queue, so nothing overflows.
type scanQueue struct {
	job     stream.Job
	waiting fifo.Queue[queuedScan]
}

type queuedScan struct {
	peer    link.Session
	request *wire.Scan
	// limit is nil unless the request is a wire.OrderedScan.
	limit *wire.ScanAgeLimit
}

func (b *Broker) handleScan(peer link.Session, body []byte) error {
	request := new(wire.Scan)
	if err := request.Decode(bytes.Clone(body)); err != nil {
		return err
	}
	return b.queueScan(queuedScan{peer: peer, request: request})
}

func (b *Broker) handleOrderedScan(peer link.Session, body []byte) error {
	request := new(wire.OrderedScan)
	if err := request.Decode(bytes.Clone(body)); err != nil {
		return err
	}
	return b.queueScan(queuedScan{peer: peer, request: &request.Scan, limit: &request.Limit})
}

func (b *Broker) queueScan(scan queuedScan) error {
	if id := scan.request.Shard; int(id) >= len(b.shards) {
		return fmt.Errorf("%w scan: shard is %d, expected one below %d", wire.ErrMalformed, id, len(b.shards))
	}
	b.filters.scans.waiting.Push(scan)
	b.network.Schedule(&b.filters.scans.job)
	return nil
}

func (b *Broker) runScanStep() (hasMoreWork bool) {
	waiting := &b.filters.scans.waiting
	if scan := waiting.Pop(); !scan.peer.IsClosed() {
		b.statistics.FetchCount++
		result := wire.ScanResult{Status: wire.FetchUnavailable}
		if scan.peer.CountQueuedBytes() <= b.backlog.gatewayLimitBytes/readBacklogDivisor {
			result = b.scanShard(scan.request, scan.limit)
		}
		scan.peer.Commit(result.Append(scan.peer.Buffer(len(result.Messages))), stream.Immediate)
	}
	return waiting.Len() > 0
}
