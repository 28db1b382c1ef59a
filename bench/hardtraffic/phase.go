package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
)

// phase holds the measurements of the running phase.
var phase struct {
	sync.Mutex
	name           string
	operationCount int
	start          time.Time
	cpuTimes       [hostCount + 1]time.Duration
}

var bystanderLog *os.File

// readCPUTimes returns the CPU times of the hosts and then of this process, and the highest peak memory of a host.
func readCPUTimes() (cpuTimes [hostCount + 1]time.Duration, peakBytes int) {
	for hostIndex := range hostCount {
		cpuTime, hostBytes := readUsage(hostIndex)
		cpuTimes[hostIndex], peakBytes = cpuTime, max(peakBytes, hostBytes)
	}
	cpuTimes[hostCount], _ = readProcessUsage(os.Getpid())
	return cpuTimes, peakBytes
}

func runPhase(name string, operationCount int, run func()) {
	phase.Lock()
	phase.name, phase.operationCount, phase.start = name, operationCount, time.Now()
	readBystanderLog()
	phase.cpuTimes, _ = readCPUTimes()
	phase.Unlock()
	var profiles sync.WaitGroup
	if *profileDirectory != "" {
		for hostIndex := range hostCount {
			profiles.Go(func() { saveProfile(hostIndex, name) })
		}
	}
	if name == *killPhase {
		cluster.restarted = make(chan struct{})
		time.AfterFunc(*killDelay, func() { restartHost(0); close(cluster.restarted) })
	}
	run()
	printPhase()
	profiles.Wait()
}

func printPhase() {
	duration := time.Since(phase.start)
	cpuTimes, peakBytes := readCPUTimes()
	time.Sleep(300 * time.Millisecond) // The light client's late deliveries belong to this phase.
	phase.Lock()
	defer phase.Unlock()
	for index := range cpuTimes {
		cpuTimes[index] = max(cpuTimes[index]-phase.cpuTimes[index], 0)
	}
	latencies, longestStall := readBystanderLog()
	latencies = append(latencies, 0)
	slices.Sort(latencies)
	getMilliseconds := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000 }
	fmt.Printf(
		"%-10s %9d in %6.2f s, %9.0f/s; CPU %.1f %.1f %.1f s, load %.1f s; peak %d MiB; "+
			"light client %.1f, %.0f, %.0f ms; its stall %d ms\n",
		phase.name,
		phase.operationCount,
		duration.Seconds(),
		float64(phase.operationCount)/duration.Seconds(),
		cpuTimes[0].Seconds(),
		cpuTimes[1].Seconds(),
		cpuTimes[2].Seconds(),
		cpuTimes[3].Seconds(),
		peakBytes>>20,
		getMilliseconds(50),
		getMilliseconds(99),
		getMilliseconds(100),
		longestStall.Milliseconds(),
	)
}

func listGateways() []string {
	return []string{getAddress(0, 7400), getAddress(1, 7400), getAddress(2, 7400)}
}

// preferHost makes the first connection go to hostIndex.
func preferHost(hostIndex int) client.Option {
	var hasDialed atomic.Bool
	return client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if !hasDialed.Load() && address != getAddress(hostIndex, 7400) {
			return nil, errors.New("not the preferred host")
		}
		hasDialed.Store(true)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
}

// startBystander runs the light client in its own process, which writes to a file. So neither the load's goroutines nor
// a full pipe delay it.
func startBystander() {
	path := filepath.Join(cluster.directory, "bystander.log")
	output, err := os.Create(path)
	abortOnError(err)
	defer output.Close()
	command := exec.Command("nice", "-n", "-10", os.Args[0], "-bystander")
	command.Stdout = output
	startHelper(command)
	bystanderLog, err = os.Open(path)
	abortOnError(err)
	for latencies := []time.Duration(nil); len(latencies) == 0; latencies, _ = readBystanderLog() {
		time.Sleep(100 * time.Millisecond)
	}
}

// readBystanderLog returns what the light client has measured since the last call.
func readBystanderLog() (latencies []time.Duration, longestStall time.Duration) {
	text, err := io.ReadAll(bystanderLog)
	abortOnError(err)
	for line := range strings.Lines(string(text)) {
		var kind string
		var duration time.Duration
		switch _, err := fmt.Sscanf(line, "%s %d", &kind, &duration); {
		case !strings.HasSuffix(line, "\n"):
			_, err = bystanderLog.Seek(-int64(len(line)), io.SeekCurrent)
			abortOnError(err)
		case err != nil:
			reportWrongAnswer("light client: %s", strings.TrimSpace(line))
		case kind == "stall":
			longestStall = max(longestStall, duration)
		default:
			latencies = append(latencies, duration)
		}
	}
	return latencies, longestStall
}

// runBystander publishes 200 messages per second on 64 topics through host 1, and receives them through host 2.
func runBystander() {
	const topicCount, interval = 64, 5 * time.Millisecond
	ctx, start := context.Background(), time.Now()
	publisher, subscriber := connectClient(1), connectClient(2)
	for topicIndex := range topicCount {
		var lastSentAt time.Duration
		var lastSequence uint64
		_, err := subscriber.Subscribe(
			ctx,
			getLightTopic(topicIndex),
			client.WithHandler(func(message client.Message, err error) {
				if err != nil {
					fmt.Println("subscription failed:", err)
					return
				}
				sentAt := time.Duration(binary.LittleEndian.Uint64(message.Payload))
				if sentAt <= lastSentAt || message.Position.Sequence != lastSequence+1 {
					fmt.Println("message out of order:", message.Topic, message.Position)
				}
				lastSentAt, lastSequence = sentAt, message.Position.Sequence
				fmt.Println("latency", int64(time.Since(start)-sentAt))
			}),
		)
		abortOnError(err)
	}
	for index := 0; ; index++ {
		sleepStart := time.Now()
		time.Sleep(interval)
		if stall := time.Since(sleepStart) - interval; stall > interval {
			fmt.Println("stall", int64(stall))
		}
		abortOnError(publisher.PublishAsync(ctx, getLightTopic(index%topicCount),
			binary.LittleEndian.AppendUint64(nil, uint64(time.Since(start))), func(_ client.Position, err error) {
				if err != nil {
					fmt.Println("publish failed:", err)
				}
			}))
	}
}

// getLightTopic puts every eighth topic on the shard of the hot key.
func getLightTopic(topicIndex int) string {
	return fmt.Sprint("city/", 1+topicIndex%8*topicIndex, "/light", topicIndex)
}
