package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
)

type trafficCase struct {
	hostFlags []string
	run       func()
}

var (
	ctx           = context.Background()
	shardKeyFlags = []string{"--shard-key", "city/+", "--shard-key", "trip/+"}
	phoneOption   = client.WithKeepalive(30 * time.Second)
)

var trafficCases = map[string]trafficCase{
	"uniform":            {nil, func() { runLiveAndReplay("t/", 3000, 500_000**scale) }},
	"hot-topic":          {nil, func() { runLiveAndReplay("t/", 1, 250_000**scale) }},
	"hot-key":            {shardKeyFlags, func() { runLiveAndReplay("city/1/t/", 3000, 500_000**scale) }},
	"single-use":         {nil, func() { runLiveAndReplay("t/", 250_000**scale, 250_000**scale) }},
	"single-use-hot-key": {shardKeyFlags, func() { runLiveAndReplay("city/1/t/", 125_000**scale, 125_000**scale) }},
	"expiry":             {[]string{"--retention", "10s"}, func() { runExpiry("t/") }},
	"expiry-hot-key":     {append([]string{"--retention", "10s"}, shardKeyFlags...), func() { runExpiry("city/1/t/") }},
	"resume":             {nil, runResume},
	"resume-hot-topic":   {nil, runHotTopicResume},
	"sparse":             {nil, func() { runSparseFilters("t/") }},
	"sparse-hot-key":     {shardKeyFlags, func() { runSparseFilters("city/1/t/") }},
	"retained":           {nil, runRetained},
	"retained-expiry":    {nil, runRetainedExpiry},
	"retained-readers":   {nil, runRetainedReaders},
	"wide-filters":       {nil, runWideFilters},
	"browser":            {nil, runBrowser},
	"mqtt-wildcards":     {nil, runMQTTWildcards},
	"full-window":        {[]string{"--retention", "10s"}, runFullWindow},
	"slow-filters":       {nil, func() { runSlowReaders("t/#", 300) }},
	"latest-only":        {nil, runLatestOnly},
	"large-reads":        {nil, runLargeReads},
	"churn":              {shardKeyFlags, runChurn},
	"subscriptions":      {nil, runManySubscriptions},
	"mixed-sizes":        {nil, runMixedSizes},
	"conditional":        {nil, runConditionalRace},
	"slow-readers":       {nil, func() { runSlowReaders("t/0", 1) }},
	"group":              {nil, func() { runGroup("t/", 0) }},
	"group-hot-key":      {shardKeyFlags, func() { runGroup("city/1/t/", 0) }},
	"dead-letters":       {nil, func() { runGroup("t/", 10) }},
	"rejoin":             {nil, func() { runRejoin("t/", 3000) }},
	"rejoin-hot-key":     {shardKeyFlags, func() { runRejoin("city/1/t/", 3000) }},
}

// runLiveAndReplay publishes to one live filter, and then reads everything again.
func runLiveAndReplay(prefix string, topicCount, messageCount int) {
	load := traffic{prefix: prefix, topicCount: topicCount, messageCount: messageCount}
	pattern := prefix + "#"
	if topicCount == 1 {
		pattern = load.getTopic(0)
	}
	var pending sync.WaitGroup
	load.subscribe(connectClient(0), pattern, messageCount, &pending)
	runPhase("publish", messageCount, func() { load.publishAll(); pending.Wait() })
	runPhase("replay", messageCount, func() {
		load.subscribe(connectClient(0), pattern, messageCount, &pending, client.WithEarliest())
		pending.Wait()
	})
}

// runExpiry lets a burst of single-use topics expire, first their messages and then their records.
func runExpiry(prefix string) {
	load := traffic{prefix: prefix, topicCount: 250_000 * *scale, messageCount: 250_000 * *scale}
	runPhase("publish", load.messageCount, load.publishAll)
	runPhase("expire", load.messageCount, func() { time.Sleep(25 * time.Second) })
}

// runResume lets each client read the 600 stored messages of its own topic, all at once.
func runResume() {
	load := traffic{prefix: "t/", topicCount: 1000 * *scale, messageCount: 600_000 * *scale}
	runPhase("publish", load.messageCount, load.publishAll)
	conns := connectClients(load.topicCount, phoneOption)
	runPhase("resume", load.messageCount, func() {
		var pending sync.WaitGroup
		runInParallel(len(conns), func(index int) {
			load.subscribe(conns[index], load.getTopic(index), 600, &pending, client.WithEarliest())
		})
		pending.Wait()
	})
}

// runHotTopicResume lets all clients read the 6,000 stored messages of one topic, all at once.
func runHotTopicResume() {
	load := traffic{prefix: "t/", topicCount: 1, messageCount: 6000}
	load.publishAll()
	conns := connectClients(500**scale, phoneOption)
	runPhase("resume", load.messageCount*len(conns), func() {
		var pending sync.WaitGroup
		runInParallel(len(conns), func(index int) {
			load.subscribe(conns[index], "t/0", load.messageCount, &pending, client.WithEarliest())
		})
		pending.Wait()
	})
}

// runSparseFilters resumes 100 filters that each match one of 400,000 topics, and have no selective prefix.
func runSparseFilters(prefix string) {
	const filterCount = 30
	load := traffic{prefix: prefix + "x/", suffix: "/status", topicCount: 400_000, messageCount: 400_000 * *scale}
	runPhase("publish", load.messageCount, load.publishAll)
	conns := connectClients(filterCount, phoneOption)
	runPhase("resume", filterCount, func() {
		var pending sync.WaitGroup
		runInParallel(filterCount, func(index int) {
			load.subscribe(
				conns[index],
				fmt.Sprint(prefix, "+/", index, "/#"),
				load.messageCount/load.topicCount,
				&pending,
				client.WithEarliest(),
			)
		})
		pending.Wait()
	})
}

func runRetained() {
	const prefix = "t/"
	load := traffic{
		prefix:       prefix + "x/",
		suffix:       "/status",
		topicCount:   125_000 * *scale,
		messageCount: 125_000 * *scale,
		options:      []client.PublishOption{client.WithRetain()},
	}
	runPhase("publish", load.messageCount, load.publishAll)
	conns := connectClients(hostCount)
	readRetained := func(conn *client.Conn, filter string, expectedCount int) {
		messages, err := conn.ReadRetained(ctx, filter)
		abortOnError(err)
		for index, message := range messages {
			load.checkPayload(message)
			if index > 0 && message.Topic <= messages[index-1].Topic {
				reportWrongAnswer("%s follows %s", message.Topic, messages[index-1].Topic)
			}
		}
		if len(messages) != expectedCount {
			reportWrongAnswer("%s has %d retained messages, expected %d", filter, len(messages), expectedCount)
		}
	}
	runPhase("read-all", load.messageCount, func() { readRetained(conns[0], prefix+"#", load.messageCount) })
	runPhase("read-one", 300, func() {
		runJobs(
			30,
			300,
			func(index int) { readRetained(conns[index%hostCount], fmt.Sprint(prefix, "x/", index, "/#"), 1) },
		)
	})
	runPhase("sparse", 30, func() {
		runInParallel(
			30,
			func(index int) { readRetained(conns[index%hostCount], fmt.Sprint(prefix, "+/", index, "/#"), 1) },
		)
	})
	runPhase("no-match", 30, func() {
		runInParallel(
			30,
			func(index int) { readRetained(conns[index%hostCount], fmt.Sprint(prefix, "x/+/alarm", index), 0) },
		)
	})
}

// runChurn subscribes, receives the one stored message and unsubscribes, with topics and both kinds of filters.
func runChurn() {
	load := traffic{prefix: "trip/", suffix: "/status", topicCount: 50_000 * *scale, messageCount: 50_000 * *scale}
	load.publishAll()
	conns := connectClients(12)
	churn := func(name, format string, workerCount, jobCount int) {
		runPhase(name, jobCount, func() {
			runJobs(workerCount, jobCount, func(index int) {
				var pending sync.WaitGroup
				subscription := load.subscribe(
					conns[index%len(conns)],
					fmt.Sprintf(format, index),
					1,
					&pending,
					client.WithEarliest(),
				)
				pending.Wait()
				abortOnError(subscription.Close())
			})
		})
	}
	churn("topics", "trip/%d/status", 1000, load.topicCount)
	churn("confined", "trip/%d/#", 1000, load.topicCount)
	churn("wide", "+/%d/status", 30, 300)
}

// runManySubscriptions gives one connection very many topics, which all move if its gateway is killed.
func runManySubscriptions() {
	load := traffic{prefix: "t/", topicCount: 30_000 * *scale, messageCount: 90_000 * *scale}
	conn := connectClient(0)
	var pending sync.WaitGroup
	runPhase("subscribe", load.topicCount, func() {
		runJobs(2000, load.topicCount, func(index int) { load.subscribe(conn, load.getTopic(index), 3, &pending) })
	})
	runPhase("publish", load.messageCount, func() { load.publishAll(); pending.Wait() })
	runPhase("close", load.topicCount, func() { abortOnError(conn.Close()); time.Sleep(3 * time.Second) })
}

// runMixedSizes gives every 101st message 1 MiB, and the others one byte.
func runMixedSizes() {
	load := traffic{prefix: "t/", topicCount: 300, messageCount: 12_000 * *scale, getSize: func(messageIndex int) int {
		if messageIndex%101 == 0 {
			return client.MaxPayloadBytes
		}
		return 1
	}}
	var pending sync.WaitGroup
	load.subscribe(connectClient(0), "t/#", load.messageCount, &pending)
	runPhase("publish", load.messageCount, func() { load.publishAll(); pending.Wait() })
	runPhase("replay", load.messageCount, func() {
		load.subscribe(connectClient(0), "t/#", load.messageCount, &pending, client.WithEarliest())
		pending.Wait()
	})
}

// runConditionalRace lets all clients replace one retained message, until 1,000 attempts have won.
func runConditionalRace() {
	const winCount = 1000
	conns := connectClients(30 * *scale)
	var attemptCount atomic.Int64
	var wins [winCount + 1]atomic.Int32
	runPhase("race", winCount, func() {
		runInParallel(len(conns), func(index int) {
			for expected := (client.Position{}); expected.Sequence < winCount; attemptCount.Add(1) {
				position, err := conns[index].Publish(
					ctx,
					"lock",
					encodeNumber(int(expected.Sequence)),
					client.WithExpectedRetained(expected),
				)
				if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
					if conflict.Current.Sequence <= expected.Sequence {
						reportWrongAnswer("conflict of %v with %v", expected, conflict.Current)
					}
					expected = conflict.Current
					continue
				}
				abortOnError(err)
				if position.Sequence != expected.Sequence+1 || wins[position.Sequence].Add(1) != 1 {
					reportWrongAnswer("publish after %v won position %v", expected, position)
				}
				expected = position
			}
		})
	})
	message, err := conns[0].GetRetained(ctx, "lock")
	abortOnError(err)
	if decodeNumber(message.Payload) != winCount-1 {
		reportWrongAnswer("the last winner followed sequence %d", decodeNumber(message.Payload))
	}
	fmt.Println("attempts:", attemptCount.Load())
}

// runSlowReaders lets clients read 1 KB messages at different speeds, all below that of the publishers.
func runSlowReaders(pattern string, topicCount int) {
	load := traffic{prefix: "t/", topicCount: topicCount, messageCount: 100_000, getSize: func(int) int { return 1000 }}
	conns := connectClients(100**scale, phoneOption)
	var receivedCount atomic.Int64
	for index, conn := range conns {
		sequences, messageCount := make([]uint64, topicCount), 0
		_, err := conn.Subscribe(ctx, pattern, client.WithHandler(func(message client.Message, err error) {
			if err != nil {
				reportWrongAnswer("%s: %v", pattern, err)
				return
			}
			sequence := &sequences[load.checkPayload(message)]
			if *sequence++; message.Position.Sequence != *sequence {
				reportWrongAnswer("%s has position %v, expected sequence %d", message.Topic, message.Position, *sequence)
			}
			receivedCount.Add(1)
			if messageCount++; messageCount%(5+index%50) == 0 {
				time.Sleep(100 * time.Millisecond)
			}
		}))
		abortOnError(err)
	}
	runPhase("publish", load.messageCount, load.publishAll)
	startCount := receivedCount.Load()
	runPhase("read", len(conns), func() { time.Sleep(8 * time.Second) })
	fmt.Printf("received %d, at most %d\n", receivedCount.Load()-startCount, len(conns)*295*83/10)
}

// runGroup drains a backlog of single-use topics with three members. With a poisonInterval, every such topic fails.
func runGroup(prefix string, poisonInterval int) {
	load := traffic{prefix: prefix, topicCount: 50_000 * *scale, messageCount: 50_000 * *scale}
	runPhase("publish", load.messageCount, load.publishAll)
	outcomes := make([]atomic.Bool, load.topicCount)
	var pending sync.WaitGroup
	var finishedCount, deadLetterCount atomic.Int64
	isPoison := func(topicIndex int) bool { return poisonInterval > 0 && topicIndex%poisonInterval == 0 }
	pending.Add(load.topicCount)
	finishTopic := func(topicIndex int) {
		if !outcomes[topicIndex].Swap(true) {
			finishedCount.Add(1)
			pending.Done()
		}
	}
	_, err := connectClient(
		1,
	).Subscribe(ctx, client.DeadLetterTopic("workers"), client.WithHandler(func(message client.Message, err error) {
		abortOnError(err)
		topicIndex := load.parseTopic(strings.TrimPrefix(message.Topic, "dead-letter/workers/"))
		if !isPoison(topicIndex) {
			reportWrongAnswer("%s is a dead letter", message.Topic)
		}
		deadLetterCount.Add(1)
		finishTopic(topicIndex)
	}))
	abortOnError(err)
	go func() {
		for range time.Tick(5 * time.Second) {
			fmt.Println("finished:", finishedCount.Load(), "dead letters:", deadLetterCount.Load())
		}
	}()
	runPhase("drain", load.messageCount, func() {
		for _, conn := range connectClients(hostCount) {
			member, err := conn.JoinGroup(ctx, prefix+"#", "workers", client.WithConcurrency(64))
			abortOnError(err)
			go func() {
				abortOnError(member.Consume(ctx, func(message client.GroupMessage, gap *client.GapError) error {
					if gap != nil {
						reportWrongAnswer("group: %v", gap)
					} else if strings.HasPrefix(message.Topic, prefix+"valid/") {
						return nil
					} else if topicIndex := load.checkPayload(message.Message); isPoison(topicIndex) {
						return client.RetryAfter(0)
					} else {
						finishTopic(topicIndex)
					}
					return nil
				}))
			}()
			if poisonInterval > 0 {
				// Without other messages that succeed, a group gives up only one message per two minutes.
				go func() {
					for now := range time.Tick(10 * time.Millisecond) {
						abortOnError(conn.PublishAsync(ctx, fmt.Sprint(prefix, "valid/", now.UnixMicro()%300), nil, nil))
					}
				}()
			}
		}
		pending.Wait()
	})
}

// runRejoin restarts a host that stores 250 MB for each unit of the scale, and then reads everything from it alone.
func runRejoin(prefix string, topicCount int) {
	load := traffic{
		prefix:       prefix,
		topicCount:   topicCount,
		messageCount: 250_000 * *scale,
		getSize:      func(int) int { return 1000 },
	}
	runPhase("publish", load.messageCount, load.publishAll)
	runPhase("kill", 1, func() { restartHost(0) })
	runPhase("rejoin", load.messageCount, func() { runOperatorCommand("status", "--wait") })
	runPhase("replay", load.messageCount, func() {
		var pending sync.WaitGroup
		load.subscribe(connectClient(0), prefix+"#", load.messageCount, &pending, client.WithEarliest())
		pending.Wait()
	})
}

// runRetainedExpiry lets retained messages expire evenly over two minutes, as those of a presence service do.
func runRetainedExpiry() {
	const batchCount = 25
	load := traffic{prefix: "t/", topicCount: 125_000 * *scale, messageCount: 125_000 * *scale}
	runPhase("publish", load.messageCount, func() {
		for index := range batchCount {
			load.options = []client.PublishOption{
				client.WithRetain(),
				client.WithExpiry(time.Duration(batchCount-index) * 2 * time.Second),
			}
			load.publishRange(load.messageCount*index/batchCount, load.messageCount*(index+1)/batchCount)
		}
	})
	runPhase("expire", 1, func() { time.Sleep(15 * time.Second) })
}

// runRetainedReaders lets all clients read the same 20,000 retained messages at once, as after a deploy of a service.
func runRetainedReaders() {
	load := traffic{
		prefix:       "t/",
		topicCount:   20_000,
		messageCount: 20_000,
		options:      []client.PublishOption{client.WithRetain()},
	}
	load.publishAll()
	conns := connectClients(25**scale, phoneOption)
	runPhase("read", load.messageCount*len(conns), func() {
		var pending sync.WaitGroup
		runInParallel(len(conns), func(index int) {
			load.subscribe(conns[index], "t/#", load.messageCount, &pending, client.WithRetained())
		})
		pending.Wait()
	})
}

// runWideFilters publishes beside many distinct wide filters that each match one topic.
func runWideFilters() {
	load := traffic{prefix: "t/", suffix: "/status", topicCount: 20_000, messageCount: 1_000_000}
	conns := connectClients(250**scale, phoneOption)
	var pending sync.WaitGroup
	runPhase("subscribe", len(conns), func() {
		runInParallel(
			len(conns),
			func(index int) { load.subscribe(conns[index], fmt.Sprint("+/", index, "/status"), 50, &pending) },
		)
	})
	runPhase("publish", load.messageCount, func() { load.publishAll(); pending.Wait() })
}

// runFullWindow publishes at full speed for several windows, so that messages expire as fast as they arrive.
func runFullWindow() {
	load := traffic{
		prefix:       "t/",
		topicCount:   30_000,
		messageCount: 1_000_000 * *scale,
		getSize:      func(int) int { return 500 },
	}
	var pending sync.WaitGroup
	load.subscribe(connectClient(0), "t/#", load.messageCount, &pending)
	for half := range 2 {
		runPhase(fmt.Sprint("half-", half), load.messageCount/2, func() {
			load.publishRange(half*load.messageCount/2, (half+1)*load.messageCount/2)
		})
		fmt.Println("delivered:", deliveryCount.Load())
	}
	if wrongAnswerCount.Load() > 0 {
		return // After a gap, the subscription never has all messages.
	}
	pending.Wait()
}

// runLatestOnly starts 30 latest-only filters over many topics that each have five messages.
func runLatestOnly() {
	load := traffic{prefix: "t/", topicCount: 25_000 * *scale, messageCount: 125_000 * *scale}
	load.publishAll()
	conns := connectClients(30, phoneOption)
	runPhase("read", load.topicCount*len(conns), func() {
		runInParallel(len(conns), func(index int) {
			isReceived, remainingCount, done := make([]bool, load.topicCount), load.topicCount, make(chan struct{})
			_, err := conns[index].Subscribe(
				ctx,
				"t/#",
				client.WithLatestOnly(),
				client.WithHandler(func(message client.Message, err error) {
					abortOnError(err)
					if topicIndex := load.checkPayload(message); message.Position.Sequence != 5 {
						reportWrongAnswer("%s has position %v, expected sequence 5", message.Topic, message.Position)
					} else if !isReceived[topicIndex] {
						isReceived[topicIndex] = true
						if remainingCount--; remainingCount == 0 {
							close(done)
						}
					}
				}),
			)
			abortOnError(err)
			<-done
		})
	})
}

// runLargeReads lets all clients get the same retained message of 1 MiB at once.
func runLargeReads() {
	load := traffic{
		prefix:       "t/",
		topicCount:   1,
		messageCount: 1,
		getSize:      func(int) int { return client.MaxPayloadBytes },
		options:      []client.PublishOption{client.WithRetain()},
	}
	load.publishAll()
	conns := connectClients(125**scale, phoneOption)
	runPhase("get", len(conns), func() {
		runInParallel(len(conns), func(index int) {
			message, err := conns[index].GetRetained(ctx, "t/0")
			abortOnError(err)
			load.checkPayload(message)
		})
	})
	runPhase("subscribe", len(conns), func() {
		var pending sync.WaitGroup
		runInParallel(
			len(conns),
			func(index int) { load.subscribe(conns[index], "t/0", 1, &pending, client.WithLatest()) },
		)
		pending.Wait()
	})
}
