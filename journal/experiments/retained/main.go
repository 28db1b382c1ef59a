// Command retained measures conditional publishes, reads of retained messages and ReadHistory in closed loops, and
// checks every answer. It needs a cluster that has none of its topics.
//
// Usage: go run ./journal/experiments/retained [flags] SERVER...
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/client"
)

const (
	payloadBytes = 200
	// One conditional publish in staleInterval names an outdated version, and must be refused.
	staleInterval       = 20
	historyMessageCount = 1_000_000
)

var (
	topicCount      = flag.Int("topics", 200_000, "retained topics")
	connectionCount = flag.Int("connections", 24, "connections")
	workerCount     = flag.Int("workers", 2400, "concurrent requests")
	duration        = flag.Duration("duration", 4*time.Second, "length of each loop")
)

// register is the expected state of one topic, which only one worker writes.
type register struct {
	topic              string
	position, previous client.Position
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func fillPayload(payload []byte, topic string, sequence uint64) []byte {
	clear(payload)
	binary.LittleEndian.PutUint64(payload, sequence)
	copy(payload[payloadBytes-len(topic):], topic)
	return payload
}

func (r *register) write(conn *client.Conn, payload []byte, isStale bool) {
	expected := r.position
	if isStale {
		expected = r.previous
	}
	fillPayload(payload, r.topic, r.position.Sequence+1)
	position, err := conn.Publish(context.Background(), r.topic, payload, client.WithExpectedRetained(expected))
	if isStale {
		if conflict, isConflict := errors.AsType[*client.ConflictError](err); !isConflict || conflict.Current != r.position {
			log.Panicf("%s: a stale write got %v, expected a conflict with %v", r.topic, err, r.position)
		}
		return
	}
	if err != nil || position.Sequence != r.position.Sequence+1 {
		log.Panicf("%s: the write after %v got %v and error %v", r.topic, r.position, position, err)
	}
	r.previous, r.position = r.position, position
}

func (r *register) read(conn *client.Conn, payload []byte) {
	message, err := conn.GetRetained(context.Background(), r.topic)
	check(err)
	fillPayload(payload, r.topic, r.position.Sequence)
	if message.Position != r.position || !bytes.Equal(message.Payload, payload) {
		log.Panicf("%s: read %v with payload %x, expected %v", r.topic, message.Position, message.Payload, r.position)
	}
}

// runLoop lets each worker call request for random registers of its own.
func runLoop(name string, conns []*client.Conn, registers []register, request func(*register, *client.Conn, []byte)) {
	var workers sync.WaitGroup
	latencies, startedAt := make([][]time.Duration, *workerCount), time.Now()
	for index := range *workerCount {
		workers.Go(func() {
			owned := registers[index*len(registers) / *workerCount : (index+1)*len(registers) / *workerCount]
			payload := make([]byte, payloadBytes)
			for sentAt := time.Since(startedAt); sentAt < *duration; {
				request(&owned[rand.IntN(len(owned))], conns[index%len(conns)], payload)
				now := time.Since(startedAt)
				latencies[index], sentAt = append(latencies[index], now-sentAt), now
			}
		})
	}
	workers.Wait()
	elapsed, all := time.Since(startedAt), slices.Concat(latencies...)
	slices.Sort(all)
	ratePerSecond := float64(len(all)) / elapsed.Seconds()
	fmt.Printf("%s: %.0f/s, p50 %v, p99 %v\n", name, ratePerSecond, all[len(all)/2], all[len(all)*99/100])
}

func measureHistory(conn *client.Conn) {
	const topic = "history/1"
	ctx, payload := context.Background(), make([]byte, payloadBytes)
	for sequence := range uint64(historyMessageCount) {
		check(conn.PublishAsync(ctx, topic, fillPayload(payload, topic, sequence+1), func(_ client.Position, err error) {
			check(err)
		}))
	}
	check(conn.Flush(ctx))
	startedAt := time.Now()
	history, err := conn.ReadHistory(ctx, topic)
	check(err)
	var count uint64
	for message, err := range history.ReceiveMessages(ctx) {
		check(err)
		if count++; message.Position.Sequence != count || !bytes.Equal(message.Payload, fillPayload(payload, topic, count)) {
			log.Panicf("message %d of the history has position %v and payload %x", count, message.Position, message.Payload)
		}
	}
	if count != historyMessageCount {
		log.Panicf("the history has %d messages, expected %d", count, historyMessageCount)
	}
	fmt.Printf("history: %.0f messages/s\n", historyMessageCount/time.Since(startedAt).Seconds())
}

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("expected the addresses of the servers")
	}
	debug.SetGCPercent(1000)
	conns := make([]*client.Conn, *connectionCount)
	for index := range conns {
		var err error
		conns[index], err = client.Connect(context.Background(), []string{flag.Arg(index % flag.NArg())})
		check(err)
	}
	registers := make([]register, *topicCount)
	var creators sync.WaitGroup
	for first := range *workerCount {
		creators.Go(func() {
			payload := make([]byte, payloadBytes)
			for index := first; index < len(registers); index += *workerCount {
				registers[index].topic = fmt.Sprintf("trip/%d/state", index)
				registers[index].write(conns[first%len(conns)], payload, false)
			}
		})
	}
	creators.Wait()
	runLoop("conditional publishes", conns, registers, func(r *register, conn *client.Conn, payload []byte) {
		r.write(conn, payload, rand.IntN(staleInterval) == 0)
	})
	runLoop("reads", conns, registers, (*register).read)
	measureHistory(conns[0])
}
