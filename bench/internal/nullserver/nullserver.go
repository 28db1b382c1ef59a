// Package nullserver is a server of the client protocol that does as little as a checked run allows: it
// numbers each publish, acknowledges it and copies it to the topic's subscribers. It replicates and retains
// nothing, so a run against it shows how much load the generator can offer, and the latency that the generator
// adds.
//
// It is one process with an event loop per core. A loop reads and writes only its own connections, and appends
// to those of any loop. A topic's shard is locked before a connection.
package nullserver

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"runtime"
	"slices"
	"sync"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	shardCount = 4096
	epoch      = 1
)

type server struct {
	seed   maphash.Seed
	shards [shardCount]shard
}

type shard struct {
	mutex  sync.Mutex // Guards topics and their fields.
	topics map[string]*topic
}

type topic struct {
	shard       *shard
	sequence    uint64
	subscribers []subscriber
}

type subscriber struct {
	connection *connection
	id         uint32
}

// Serve accepts clients until ctx ends.
func Serve(ctx context.Context, listener *net.TCPListener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	s := &server{seed: maphash.MakeSeed()}
	// One processor stays free for the listener and the runtime.
	loops := make([]*loop, max(runtime.GOMAXPROCS(0)-1, 1))
	for index := range loops {
		var err error
		if loops[index], err = newLoop(s); err != nil {
			return err
		}
		goroutines.Go(func() { loops[index].run(ctx) })
	}
	for index := 0; ; index++ {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err == nil {
			err = loops[index%len(loops)].adoptSocket(socket)
		}
		if err != nil {
			return err
		}
	}
}

// lockTopic returns the topic with its shard locked.
func (s *server) lockTopic(name []byte) *topic {
	owner := &s.shards[maphash.Bytes(s.seed, name)%shardCount]
	lockWithoutSleeping(&owner.mutex)
	t := owner.topics[string(name)]
	if t == nil {
		if owner.topics == nil {
			owner.topics = map[string]*topic{}
		}
		t = &topic{shard: owner}
		owner.topics[string(name)] = t
	}
	return t
}

func readClockMillis() uint32 { return wire.ConvertToClockMillis(host.ReadClock()) }

func (l *loop) handleFrame(c *connection, frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypePublish:
		return l.handlePublish(c, body)
	case wire.TypeSubscribe:
		return l.handleSubscribe(c, body)
	case wire.TypeUnsubscribe:
		var request wire.Unsubscribe
		if err := request.Decode(body); err != nil {
			return err
		}
		c.unsubscribe(request.ID)
	case wire.TypeHello:
		c.queueOutput((&wire.Welcome{ClockMillis: readClockMillis(), Roles: wire.RoleIngress | wire.RoleEgress, ClusterID: 1, ShardCount: 1}).Append)
	case wire.TypePing:
		c.queueOutput((&wire.Pong{ClockMillis: readClockMillis()}).Append)
	}
	return nil
}

func (l *loop) handlePublish(c *connection, body []byte) error {
	var request wire.Publish
	if err := request.Decode(body); err != nil {
		return err
	}
	l.content = (&wire.Content{Payload: request.Payload}).Append(l.content[:0])
	t := l.server.lockTopic(request.Topic)
	t.sequence++
	position := wire.Position{Epoch: epoch, Sequence: t.sequence}
	for _, s := range t.subscribers {
		s.connection.queueOutput((&wire.Message{ID: s.id, Sequence: position.Sequence, Content: l.content}).Append)
	}
	t.shard.mutex.Unlock()
	c.queueOutput((&wire.PublishResult{Counter: request.Counter, Attempt: request.Attempt, Status: wire.StatusAcknowledged, Position: position}).Append)
	return nil
}

func (l *loop) handleSubscribe(c *connection, body []byte) error {
	var request wire.Subscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	if request.Start != wire.StartNext {
		c.queueOutput((&wire.SubscribeFailure{ID: request.ID, Status: wire.StatusInvalid, Detail: "the null server retains no messages"}).Append)
		return nil
	}
	t := l.server.lockTopic(request.Topic)
	defer t.shard.mutex.Unlock()
	t.subscribers = append(t.subscribers, subscriber{c, request.ID})
	c.subscriptions[request.ID] = t
	c.queueOutput((&wire.Subscribed{ID: request.ID, Cursor: wire.Position{Epoch: epoch, Sequence: t.sequence}}).Append)
	return nil
}

func (c *connection) unsubscribe(id uint32) {
	t := c.subscriptions[id]
	if t == nil {
		return
	}
	delete(c.subscriptions, id)
	lockWithoutSleeping(&t.shard.mutex)
	defer t.shard.mutex.Unlock()
	t.subscribers = slices.DeleteFunc(t.subscribers, func(s subscriber) bool { return s == subscriber{c, id} })
}
