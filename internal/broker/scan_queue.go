package broker

import (
	"bytes"
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// scanQueue makes scans a job, so that replication and live messages wait for at most one per iteration. It answers
// in the order of arrival. Each gateway's window bounds its part of the queue, so nothing overflows.
type scanQueue struct {
	job     stream.Job
	waiting fifo.Queue[queuedScan]
}

type queuedScan struct {
	peer    link.Session
	request *scanRequest
}

// scanRequest is a wire.Scan with the fields of the frames that wrap it.
type scanRequest struct {
	wire.Scan
	// limit is nil without a wire.OrderedScan.
	limit *wire.ScanAgeLimit
	// latestOnly, minEnd and acknowledgedEnd are zero without a wire.LatestScan.
	latestOnly              filter.List
	minEnd, acknowledgedEnd wire.ShardCursor
	// acceptsExpiredState is set for a gateway of wire.Version7. reportsRemovals is set once that state cannot be listed.
	acceptsExpiredState, reportsRemovals bool
	// hasAllArchives is set by scanShard before it reads them.
	hasAllArchives bool
}

// decode retains the frame's body.
func (r *scanRequest) decode(frame wire.RawFrame) error {
	if frame.Type == wire.TypeLatestScan {
		var latest wire.LatestScan
		if err := latest.Decode(frame.Body); err != nil {
			return err
		}
		r.latestOnly, r.minEnd, r.acknowledgedEnd = latest.Filters, latest.MinEnd, latest.AcknowledgedEnd
		frame = latest.Request
	}
	switch frame.Type {
	case wire.TypeScan:
		return r.Decode(frame.Body)
	case wire.TypeOrderedScan:
		var ordered wire.OrderedScan
		err := ordered.Decode(frame.Body)
		r.Scan, r.limit = ordered.Scan, &ordered.Limit
		return err
	}
	return fmt.Errorf("%w latest-only scan: its request has type %d, expected a scan", wire.ErrMalformed, frame.Type)
}

func (b *Broker) registerScanHandlers() {
	for _, frameType := range []wire.Type{wire.TypeScan, wire.TypeOrderedScan, wire.TypeLatestScan} {
		b.links.Handle(frameType, func(peer link.Session, body []byte) error {
			return b.queueScan(peer, wire.RawFrame{Type: frameType, Body: bytes.Clone(body)})
		})
	}
}

func (b *Broker) queueScan(peer link.Session, frame wire.RawFrame) error {
	request := &scanRequest{acceptsExpiredState: peer.GetVersion() >= wire.Version7}
	if err := request.decode(frame); err != nil {
		return err
	}
	if id := request.Shard; int(id) >= len(b.shards) {
		return fmt.Errorf("%w scan: shard is %d, expected one below %d", wire.ErrMalformed, id, len(b.shards))
	}
	b.filters.scans.waiting.Push(queuedScan{peer, request})
	b.network.Schedule(&b.filters.scans.job)
	return nil
}

func (b *Broker) runScanStep() (hasMoreWork bool) {
	waiting := &b.filters.scans.waiting
	if scan := waiting.Pop(); !scan.peer.IsClosed() {
		b.statistics.FetchCount++
		result := wire.ScanResult{Status: wire.FetchUnavailable}
		if scan.peer.CountQueuedBytes() <= b.backlog.gatewayLimitBytes/readBacklogDivisor {
			result = b.scanWithExpiredState(scan.request)
		}
		scan.peer.Commit(result.Append(scan.peer.Buffer(len(result.Messages))), stream.Immediate)
	}
	return waiting.Len() > 0
}
