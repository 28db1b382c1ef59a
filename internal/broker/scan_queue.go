package broker

import (
	"bytes"
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxQueuedScanCount is the outstanding scans of 16 busy gateways. Each further request first serves the oldest.
const maxQueuedScanCount = 4096

// scanQueue defers scans to a job, since one read can hold hundreds, and the appends behind them would wait.
// It keeps their order, by which a gateway matches the results.
type scanQueue struct {
	network  stream.Network
	job      stream.Job
	requests fifo.Queue[queuedScan]
}

type queuedScan struct {
	peer    link.Session
	request wire.Scan
}

func (b *Broker) initializeScans(network stream.Network) {
	b.scans = scanQueue{network: network, job: stream.Job{Class: stream.CatchUp, RunStep: b.serveNextScan}}
}

func (b *Broker) handleScan(peer link.Session, body []byte) error {
	var request wire.Scan
	if err := request.Decode(body); err != nil {
		return err
	}
	if int(request.Shard) >= len(b.shards) {
		return fmt.Errorf("%w scan: shard is %d, expected one below %d", wire.ErrMalformed, request.Shard, len(b.shards))
	}
	request.Filter = bytes.Clone(request.Filter)
	b.scans.requests.Push(queuedScan{peer: peer, request: request})
	if b.scans.requests.Len() > maxQueuedScanCount {
		b.serveNextScan()
	}
	b.scans.network.Schedule(&b.scans.job)
	return nil
}

func (b *Broker) serveNextScan() (hasMoreWork bool) {
	if next := b.scans.requests.Pop(); !next.peer.IsClosed() {
		b.serveScan(next.peer, &next.request)
	}
	return b.scans.requests.Len() > 0
}
