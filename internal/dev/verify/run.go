// Package verify checks the promises on a cluster of real processes. It drives SDK clients, records
// what they send and receive for package history, and injects faults into a local cluster.
//
// A Run owns its connections and goroutines until Close. Its methods are safe for concurrent use,
// except that Finish and Close must not overlap.
package verify

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// settleTimeout is how long Finish waits for outcomes and deliveries. It exceeds the SDK's publish timeout.
const settleTimeout = time.Minute

// Config describes the cluster under test.
type Config struct {
	// PublishServers and SubscribeServers are the client addresses of the ingress and the egress nodes.
	PublishServers, SubscribeServers []string
	// MQTTServers, if any, also get MQTT 5 clients.
	MQTTServers []string
	// TLS and Token may be empty.
	TLS    *tls.Config
	Token  string
	Limits history.Limits
	// Record, if not nil, receives the record in the format of history.Writer.
	Record io.Writer
}

// Run is one record and the clients that write it.
type Run struct {
	config   Config
	recorder recorder
	// topicPrefix keeps the topics of different runs on one cluster apart.
	topicPrefix       string
	publisherCount    atomic.Uint32
	subscriptionCount atomic.Uint64

	// operations ends with Close. generating ends earlier, with Finish: no operation starts after it.
	operations, generating           context.Context
	cancelOperations, stopGenerating context.CancelFunc
	// workers end with generating, and listeners with operations.
	workers, listeners sync.WaitGroup
	isLossPermitted    atomic.Bool
	// isRestarting is set during a fault that stops nodes gracefully.
	isRestarting atomic.Bool
	// readRetained, if set, runs once all other operations have completed.
	readRetained func(ctx context.Context)

	// mutex guards conns.
	mutex sync.Mutex
	conns map[*client.Conn]struct{}
}

// NewRun starts an empty record. The caller must call Close.
func NewRun(config Config) *Run {
	r := &Run{config: config, topicPrefix: fmt.Sprintf("verify/%08x/", rand.Uint32()), conns: map[*client.Conn]struct{}{}}
	r.recorder.startTime, r.recorder.checker = time.Now(), history.NewChecker(config.Limits)
	if config.Record != nil {
		r.recorder.writer = history.NewWriter(config.Record, config.Limits)
	}
	r.operations, r.cancelOperations = context.WithCancel(context.Background())
	r.generating, r.stopGenerating = context.WithCancel(r.operations)
	return r
}

// ShardKeys puts each result of FormatTopic on one shard with the topics below it.
var ShardKeys, _ = wire.ParseShardKeys("verify/+/+/+")

// FormatTopic returns a topic name that no other Run uses.
func (r *Run) FormatTopic(kind string, index int) string {
	return fmt.Sprintf("%s%s/%d", r.topicPrefix, kind, index)
}

// Connect opens a connection that ends with the Run.
func (r *Run) Connect(ctx context.Context, servers []string, options ...client.Option) (*client.Conn, error) {
	conn, err := client.Connect(ctx, servers, append(options, client.WithTLS(r.config.TLS), client.WithToken(r.config.Token))...)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.conns[conn] = struct{}{}
	return conn, nil
}

func (r *Run) disconnect(conn *client.Conn) {
	r.mutex.Lock()
	delete(r.conns, conn)
	r.mutex.Unlock()
	conn.Close()
}

// ConnectPublisher opens a connection for recorded publishes.
func (r *Run) ConnectPublisher(ctx context.Context, servers []string, options ...client.Option) (*Publisher, error) {
	conn, err := r.Connect(ctx, servers, options...)
	if err != nil {
		return nil, err
	}
	return &Publisher{run: r, conn: conn, message: history.MessageID{Publisher: r.publisherCount.Add(1)}}, nil
}

// MarkFault attributes the following pauses to the fault that the caller is about to inject.
func (r *Run) MarkFault(description string) {
	r.recorder.add(history.Event{Kind: history.Fault, Detail: description})
}

// PermitLoss declares that more than f replicas of any topic may fail from now on.
func (r *Run) PermitLoss() {
	r.isLossPermitted.Store(true)
	r.recorder.add(history.Event{Kind: history.LossPermitted})
}

// GetReport returns the results so far.
func (r *Run) GetReport() history.Report { return r.recorder.getReport() }

// Finish stops the workload, waits until every operation has completed, reads the stored messages
// once more and returns the verdict. The faults must have ended. If ctx ends first, the report covers
// only safety and the error is ctx's.
func (r *Run) Finish(ctx context.Context) (history.Report, error) {
	r.stopGenerating()
	settling, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(settling, func() {
		if ctx.Err() == nil {
			r.recorder.add(history.Event{Kind: history.Settled})
		}
		r.cancelOperations()
	})
	r.workers.Wait()
	r.recorder.waitUntilComplete(settling)
	if r.readRetained != nil && settling.Err() == nil {
		r.readRetained(settling)
		r.recorder.waitUntilComplete(settling)
	}
	if stopTimeout() {
		r.recorder.add(history.Event{Kind: history.Settled})
	} else {
		<-r.operations.Done()
	}
	if err := r.recorder.finish(); err != nil {
		return r.GetReport(), fmt.Errorf("save the record: %w", err)
	}
	return r.GetReport(), context.Cause(ctx)
}

// Close ends the record and closes every connection.
func (r *Run) Close() {
	_ = r.recorder.finish() // Only Finish promises a complete file.
	r.cancelOperations()
	r.workers.Wait()
	r.listeners.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for conn := range r.conns {
		conn.Close()
	}
	clear(r.conns)
}
