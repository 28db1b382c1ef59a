package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hivelane/hivelane/client"
)

// randomBytes is the source of all payloads, which therefore do not compress.
var randomBytes = func() []byte {
	data := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}()

// deliveryCount counts the messages of all calls of traffic.subscribe.
var deliveryCount atomic.Int64

// traffic describes messageCount messages. Message i goes to topic i modulo topicCount, and each topic has one
// publisher, so a subscriber can compute every payload from its topic and its sequence.
type traffic struct {
	prefix, suffix           string
	topicCount, messageCount int
	getSize                  func(messageIndex int) int
	options                  []client.PublishOption
}

func (t traffic) getTopic(topicIndex int) string {
	return t.prefix + strconv.Itoa(topicIndex) + t.suffix
}

func (t traffic) getPayload(messageIndex int) []byte {
	size := 100
	if t.getSize != nil {
		size = t.getSize(messageIndex)
	}
	return randomBytes[messageIndex*101%(len(randomBytes)-size):][:size]
}

// publishRange publishes the messages from firstIndex up to endIndex through all hosts, and checks their sequences.
func (t traffic) publishRange(firstIndex, endIndex int) {
	runInParallel(hostCount, func(publisherIndex int) {
		conn := connectClient(publisherIndex, client.WithPublishBuffer(4<<20))
		defer conn.Close()
		for messageIndex := firstIndex; messageIndex < endIndex; messageIndex++ {
			if topicIndex := messageIndex % t.topicCount; topicIndex%hostCount == publisherIndex {
				abortOnError(conn.PublishAsync(context.Background(), t.getTopic(topicIndex), t.getPayload(messageIndex),
					func(position client.Position, err error) {
						abortOnError(err)
						if position.Sequence != uint64(messageIndex/t.topicCount+1) {
							reportWrongAnswer("message %d has position %v", messageIndex, position)
						}
					}, t.options...))
			}
		}
		abortOnError(conn.Flush(context.Background()))
	})
}

func (t traffic) publishAll() { t.publishRange(0, t.messageCount) }

func (t traffic) parseTopic(topic string) int {
	topicIndex, err := strconv.Atoi(topic[len(t.prefix) : len(topic)-len(t.suffix)])
	abortOnError(err)
	return topicIndex
}

// checkPayload compares a message with what was published at its sequence.
func (t traffic) checkPayload(message client.Message) (topicIndex int) {
	topicIndex = t.parseTopic(message.Topic)
	if !bytes.Equal(message.Payload, t.getPayload(int(message.Position.Sequence-1)*t.topicCount+topicIndex)) {
		reportWrongAnswer("%s at %v has a wrong payload", message.Topic, message.Position)
	}
	return topicIndex
}

// subscribe receives expectedCount messages of pattern, each topic's from its first, and counts itself in
// pending until then.
func (t traffic) subscribe(conn *client.Conn, pattern string, expectedCount int, pending *sync.WaitGroup,
	options ...client.SubscribeOption) *client.Subscription {
	sequences := make([]uint32, 1)
	if client.IsFilter(pattern) && expectedCount*t.topicCount > t.messageCount {
		sequences = make([]uint32, t.topicCount)
	}
	pending.Add(1)
	subscription, err := conn.Subscribe(
		context.Background(),
		pattern,
		append(options, client.WithHandler(func(message client.Message, err error) {
			if errors.Is(err, client.ErrEndOfRetained) {
				return
			} else if err != nil {
				reportWrongAnswer("%s: %v", pattern, err)
				return
			}
			sequence := &sequences[t.checkPayload(message)%len(sequences)]
			if *sequence++; message.Position.Sequence != uint64(*sequence) {
				reportWrongAnswer(
					"%s: %s has position %v, expected sequence %d",
					pattern,
					message.Topic,
					message.Position,
					*sequence,
				)
			}
			deliveryCount.Add(1)
			if expectedCount--; expectedCount == 0 {
				pending.Done()
			}
		}))...)
	abortOnError(err)
	return subscription
}

func runInParallel(workerCount int, run func(workerIndex int)) {
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() { run(workerIndex) })
	}
	workers.Wait()
}

// runJobs calls run for each index below jobCount, on workerCount goroutines.
func runJobs(workerCount, jobCount int, run func(jobIndex int)) {
	var startedCount atomic.Int64
	runInParallel(workerCount, func(int) {
		for jobIndex := int(startedCount.Add(1)) - 1; jobIndex < jobCount; jobIndex = int(startedCount.Add(1)) - 1 {
			run(jobIndex)
		}
	})
}

func connectClients(clientCount int, options ...client.Option) []*client.Conn {
	conns := make([]*client.Conn, clientCount)
	runJobs(16, clientCount, func(index int) { conns[index] = connectClient(index, options...) })
	return conns
}

func encodeNumber(number int) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(number)) }

func decodeNumber(payload []byte) int { return int(binary.LittleEndian.Uint64(payload)) }
