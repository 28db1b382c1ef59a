// Command groups measures consumer groups on three `hivelane serve` hosts of one node each. Every case checks that each
// group has handled each acknowledged message, in the order of its topic.
//
// Usage: go run ./journal/experiments/groups [flags] HIVELANE CASE, where CASE is failover, restart, dead-worker,
// slow-calls, retries, entries or backlog.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const (
	cityCount = 40
	// A publisher with tripsPerCity cycles through that many topics of each city.
	tripsPerCity = 100
	setupTimeout = 2 * time.Minute
)

var (
	groupCount = flag.Int("groups", 200, "groups of three members in failover, restart and entries")
	rate       = flag.Int("rate", 200, "publishes per second")
	isDeployed = flag.Bool("deploy", false, "replace a worker every 3 s in slow-calls")
	directory  = flag.String("directory", "", "directory that keeps the nodes' logs")

	startTime = time.Now()
	cluster   *devcluster.Cluster
	// acknowledgedCounts is indexed by city.
	acknowledgedCounts [cityCount]atomic.Int64
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// connect uses all hosts unless it gets some.
func connect(hosts ...*devcluster.Node) *client.Conn {
	servers := cluster.GetClientAddresses(devcluster.RoleEgress)
	if len(hosts) > 0 {
		servers = nil
	}
	for _, host := range hosts {
		servers = append(servers, host.ClientAddress)
	}
	conn, err := client.Connect(context.Background(), servers, client.WithLogger(slog.New(slog.DiscardHandler)))
	check(err)
	return conn
}

// publish sends a message that has its scheduled time.
func publish(conn *client.Conn, city, trip int, scheduledAt time.Duration) {
	payload := binary.LittleEndian.AppendUint64(make([]byte, 0, 100), uint64(scheduledAt))[:100]
	topic := fmt.Sprintf("trip/%d/%d", city, trip)
	check(conn.PublishAsync(context.Background(), topic, payload, func(_ client.Position, err error) {
		check(err)
		acknowledgedCounts[city].Add(1)
	}))
}

// publishFor gives each message its own topic unless reusesTopics.
func publishFor(duration time.Duration, reusesTopics bool) {
	conn, firstAt := connect(), time.Since(startTime)
	for index := range int(duration.Seconds() * float64(*rate)) {
		scheduledAt, trip := firstAt+time.Duration(index)*time.Second/time.Duration(*rate), index/cityCount
		if delay := scheduledAt - time.Since(startTime); delay > 0 {
			time.Sleep(delay)
		}
		if reusesTopics {
			trip %= tripsPerCity
		}
		publish(conn, index%cityCount, trip, scheduledAt)
	}
	check(conn.Flush(context.Background()))
}

// service is one group.
type service struct {
	name string
	// city is -1 for all.
	city int
	// mutex guards the remaining fields. waits has the time from each publish to its first call.
	mutex         sync.Mutex
	lastSequences map[topicEpoch]uint64
	waits         []time.Duration
	repeatedCount int
}

// topicEpoch has its own sequences. A restart gives each topic a new one.
type topicEpoch struct {
	topic string
	epoch uint64
}

func newService(name string, city int) *service {
	return &service{name: name, city: city, lastSequences: make(map[topicEpoch]uint64)}
}

func (s *service) recordCall(message *client.GroupMessage) {
	wait := time.Since(startTime) - time.Duration(binary.LittleEndian.Uint64(message.Payload))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := topicEpoch{message.Topic, message.Position.Epoch}
	switch last := s.lastSequences[key]; {
	case message.Position.Sequence == last+1:
		s.lastSequences[key], s.waits = last+1, append(s.waits, wait)
	case message.Position.Sequence > last:
		log.Panicf("group %s: sequence %d of %s follows %d", s.name, message.Position.Sequence, message.Topic, last)
	case message.Attempt == 1:
		s.repeatedCount++
	}
}

func (s *service) startWorker(conn *client.Conn, concurrency int, work func(attempt int) error) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	pattern := "trip/#"
	if s.city >= 0 {
		pattern = fmt.Sprintf("trip/%d/#", s.city)
	}
	member, err := conn.JoinGroup(ctx, pattern, s.name, client.WithConcurrency(concurrency))
	check(err)
	go func() {
		// A worker that ends leaves messages unhandled, which waitUntilHandled reports.
		_ = member.Consume(ctx, func(message client.GroupMessage, gap *client.GapError) error {
			if gap != nil {
				log.Panicf("group %s: %v", s.name, gap)
			}
			s.recordCall(&message)
			return work(message.Attempt)
		})
	}()
	return stop
}

func doNothing(int) error { return nil }

func (s *service) countUnhandled() (count int) {
	for city := range acknowledgedCounts {
		if s.city < 0 || s.city == city {
			count += int(acknowledgedCounts[city].Load())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return count - len(s.waits)
}

func waitUntilHandled(services ...*service) {
	deadline := time.Now().Add(setupTimeout)
	for _, s := range services {
		for ; s.countUnhandled() > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				log.Panicf("group %s lacks %d messages after %s", s.name, s.countUnhandled(), setupTimeout)
			}
		}
	}
}

func printWaits(services ...*service) {
	waitUntilHandled(services...)
	var waits []time.Duration
	repeatedCount := 0
	for _, s := range services {
		s.mutex.Lock()
		waits, repeatedCount = append(waits, s.waits...), repeatedCount+s.repeatedCount
		s.mutex.Unlock()
	}
	slices.Sort(waits)
	fmt.Printf("messages=%d repeated=%d wait_p50=%s wait_p99=%s wait_max=%s\n", len(waits), repeatedCount,
		waits[len(waits)/2].Round(time.Millisecond/10), waits[len(waits)*99/100].Round(time.Millisecond/10),
		waits[len(waits)-1].Round(time.Millisecond))
}

// startServices divides the members among 24 connections.
func startServices() (services []*service) {
	var conns []*client.Conn
	for range 24 {
		conns = append(conns, connect())
	}
	for index := range *groupCount {
		s := newService(fmt.Sprint("service", index), index%cityCount)
		for member := range 3 {
			s.startWorker(conns[(index+member)%len(conns)], 1, doNothing)
		}
		services = append(services, s)
	}
	time.Sleep(3 * time.Second)
	return services
}

func measureDeadWorker() {
	s, dying := newService("dispatch", -1), connect(cluster.Nodes[1])
	s.startWorker(dying, 1, doNothing)
	s.startWorker(connect(cluster.Nodes[0]), 1, doNothing)
	time.AfterFunc(3*time.Second, func() {
		check(cluster.Nodes[1].Kill())
		check(dying.Close())
	})
	publishFor(8*time.Second, true)
	printWaits(s)
}

func measureWaits(work func(attempt int) error) {
	s := newService("dispatch", -1)
	stops := []func(){s.startWorker(connect(), 1024, work), s.startWorker(connect(), 1024, work)}
	go func() {
		for *isDeployed {
			time.Sleep(3 * time.Second)
			stops = append(stops, s.startWorker(connect(), 1024, work))
			stops[0]()
			stops = stops[1:]
		}
	}()
	publishFor(20*time.Second, false)
	printWaits(s)
}

func sumMetric(name string, hosts ...*devcluster.Node) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^` + name + `\S* (\S+)$`)
	for _, host := range hosts {
		metrics, err := host.FetchAdminPath(context.Background(), "/metrics")
		check(err)
		value, err := strconv.ParseFloat(string(pattern.FindSubmatch(metrics)[1]), 64)
		check(err)
		sum += value
	}
	return sum
}

// countEntries uses one host, since each has a replica of every shard.
func countEntries() float64 {
	return sumMetric("hivelane_broker_committed_entries_total", cluster.Nodes[0])
}

func measureEntries() {
	const duration = 10 * time.Second
	services := startServices()
	publishedCount, startedAt, firstCount := duration.Seconds()*float64(*rate), time.Now(), countEntries()
	publishFor(duration, true)
	fmt.Printf("entries_per_s=%.0f ", (countEntries()-firstCount-publishedCount)/time.Since(startedAt).Seconds())
	printWaits(services...)
}

// measureBacklog checks the order without a lock or a map, which would cost as much as the delivery.
func measureBacklog() {
	const messageCount, topicCount = 2_000_000, 100_000
	conn := connect()
	for index := range messageCount {
		// The payload has the topic's number instead of a time.
		publish(conn, index%cityCount, index%topicCount/cityCount, time.Duration(index%topicCount))
	}
	check(conn.Flush(context.Background()))
	lastSequences, startedAt := make([]atomic.Uint64, topicCount), time.Now()
	member, err := connect().JoinGroup(context.Background(), "trip/#", "dispatch",
		client.WithConcurrency(64), client.WithMessageLimit(messageCount))
	check(err)
	check(member.Consume(context.Background(), func(message client.GroupMessage, gap *client.GapError) error {
		if gap != nil {
			return gap
		}
		expected := lastSequences[binary.LittleEndian.Uint64(message.Payload)].Add(1)
		if message.Position.Sequence != expected {
			return fmt.Errorf("%s has sequence %d, expected %d", message.Topic, message.Position.Sequence, expected)
		}
		return nil
	}))
	fmt.Printf("messages_per_s=%.0f\n", messageCount/time.Since(startedAt).Seconds())
}

func main() {
	flag.Parse()
	measure := map[string]func(){
		"failover": measureFailover, "dead-worker": measureDeadWorker, "entries": measureEntries, "backlog": measureBacklog,
		"restart": measureRestart,
		"slow-calls": func() {
			measureWaits(func(int) error {
				time.Sleep(5 * time.Second)
				return nil
			})
		},
		"retries": func() {
			measureWaits(func(attempt int) error {
				if attempt == 1 {
					return client.RetryAfter(15 * time.Second)
				}
				return nil
			})
		},
	}[flag.Arg(1)]
	if measure == nil {
		log.Fatalf("arguments are %q, expected the path of hivelane and a case", flag.Args())
	}
	ctx, cancel := context.WithTimeout(context.Background(), setupTimeout)
	defer cancel()
	var err error
	cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: flag.Arg(0), Directory: *directory, Hosts: 3, Shards: 1024, BrokerMemoryBytes: 3 << 30,
		NodeArguments: []string{"--spin=off"},
	})
	check(err)
	defer cluster.Close()
	measure()
}
