package client_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The benchmarks use three broker processes and one gateway. cpu-ns/op is the SDK's process alone.
// Run them with -benchtime 1x.

func startBenchmarkCluster(t testing.TB) *devcluster.Cluster {
	return devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 1024, BrokerMemoryBytes: 8 << 30})
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure reports per operation. The counts are fixed, because brokers retain every message.
func measure(b *testing.B, operationCount, payloadBytes int, run func()) {
	startTime, startCPUTime := time.Now(), readCPUTime()
	run()
	elapsed := time.Since(startTime)
	b.ReportMetric(float64(elapsed)/float64(operationCount), "ns/op")
	b.ReportMetric(float64(readCPUTime()-startCPUTime)/float64(operationCount), "cpu-ns/op")
	b.ReportMetric(float64(operationCount*payloadBytes)/1e6/elapsed.Seconds(), "MB/s")
}

// receiver signals each time that remainingCount reaches 0.
type receiver struct {
	remainingCount atomic.Int64
	done           chan struct{}
}

func (r *receiver) subscribe(t testing.TB, conn *client.Conn, topic string, options ...client.SubscribeOption) {
	_, err := conn.Subscribe(t.Context(), topic, append(options, client.WithHandler(func(_ client.Message, err error) {
		if err != nil {
			t.Error(err)
		}
		if r.remainingCount.Add(-1) == 0 {
			r.done <- struct{}{}
		}
	}))...)
	check(t, err)
}

func newReceiver(count int) *receiver {
	r := &receiver{done: make(chan struct{}, 1)}
	r.remainingCount.Store(int64(count))
	return r
}

func publishAll(t testing.TB, conn *client.Conn, topics []string, payload []byte, count int) {
	ctx := t.Context()
	for index := range count {
		if err := conn.PublishAsync(ctx, topics[index%len(topics)], payload, nil); err != nil {
			t.Fatal(err)
		}
	}
	check(t, conn.Flush(ctx))
}

func listTopics(count int) (topics []string) {
	for index := range count {
		topics = append(topics, fmt.Sprintf("city/7/driver/%08d/location/updates", index))
	}
	return topics
}

func TestMessagePathDoesNotAllocate(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes sync.Pool drop values")
	}
	const messageCount = 2000
	conn, topics, payload := connectTo(t, startBenchmarkCluster(t)), listTopics(10), make([]byte, 200)
	r := newReceiver(0)
	r.subscribe(t, conn, topics[0])
	r.subscribe(t, conn, "city/#")
	allocationCount := testing.AllocsPerRun(10, func() {
		r.remainingCount.Store(messageCount + messageCount/10)
		publishAll(t, conn, topics, payload, messageCount)
		<-r.done
	})
	if allocationCount > messageCount/20 {
		t.Errorf("%d messages take %v allocations, expected none per message", messageCount, allocationCount)
	}
}

func runSizes(b *testing.B, run func(b *testing.B, cluster *devcluster.Cluster, topics []string, payload []byte, count int)) {
	for _, size := range []struct{ payloadBytes, topicCount, messageCount int }{
		{32, 1, 2_000_000}, {200, 1, 2_000_000}, {200, 10_000, 2_000_000}, {4 << 10, 1, 100_000}, {64 << 10, 1, 8000}, {1 << 20, 1, 500},
	} {
		b.Run(fmt.Sprintf("bytes=%d/topics=%d", size.payloadBytes, size.topicCount), func(b *testing.B) {
			run(b, startBenchmarkCluster(b), listTopics(size.topicCount), make([]byte, size.payloadBytes), size.messageCount)
		})
	}
}

func BenchmarkPublishAsync(b *testing.B) {
	runSizes(b, func(b *testing.B, cluster *devcluster.Cluster, topics []string, payload []byte, count int) {
		conn := connectTo(b, cluster)
		measure(b, count, len(payload), func() { publishAll(b, conn, topics, payload, count) })
	})
}

// BenchmarkCatchUp reads retained messages: one topic by name, or many through a filter.
func BenchmarkCatchUp(b *testing.B) {
	runSizes(b, func(b *testing.B, cluster *devcluster.Cluster, topics []string, payload []byte, count int) {
		conn, r, name := connectTo(b, cluster), newReceiver(count), topics[0]
		publishAll(b, conn, topics, payload, count)
		if len(topics) > 1 {
			name = "city/7/#"
		}
		measure(b, count, len(payload), func() {
			r.subscribe(b, conn, name, client.WithEarliest())
			<-r.done
		})
	})
}

func BenchmarkPublishBlocking(b *testing.B) {
	conn, payload := connectTo(b, startBenchmarkCluster(b)), make([]byte, 200)
	const count = 10_000
	measure(b, count, len(payload), func() {
		for range count {
			if _, err := conn.Publish(b.Context(), "a", payload); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkSubscribeFilters subscribes one filter after another, and then resumes them
// from cursors that precede messages on every shard.
func BenchmarkSubscribeFilters(b *testing.B) {
	for _, filterCount := range []int{1, 100, 1000, 2500} {
		b.Run(fmt.Sprint("filters=", filterCount), func(b *testing.B) {
			cluster, cursors := startBenchmarkCluster(b), make([]client.Cursor, filterCount)
			conn, r := connectTo(b, cluster), newReceiver(filterCount)
			formatFilter := func(index int) string { return fmt.Sprintf("region/%d/#", index) }
			measure(b, filterCount, 0, func() {
				for index := range filterCount {
					cursors[index] = mustSubscribe(b, conn, formatFilter(index)).Cursor()
				}
			})
			conn.Close()
			conn = connectTo(b, cluster)
			publishAll(b, conn, listTopics(5000), nil, 5000)
			for index := range filterCount {
				check(b, conn.PublishAsync(b.Context(), fmt.Sprint("region/", index), nil, nil))
			}
			check(b, conn.Flush(b.Context()))
			startTime := time.Now()
			for index, cursor := range cursors {
				r.subscribe(b, conn, formatFilter(index), client.WithCursor(cursor))
			}
			<-r.done
			b.ReportMetric(float64(time.Since(startTime))/float64(filterCount), "resume-ns/op")
		})
	}
}

// BenchmarkIdleConnection reports the heap and stack of a connection with one subscription.
func BenchmarkIdleConnection(b *testing.B) {
	readMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	cluster, r := startBenchmarkCluster(b), newReceiver(0)
	const count = 5000
	initialBytes := readMemory()
	for range count {
		r.subscribe(b, connectTo(b, cluster, client.WithKeepalive(time.Minute)), "a")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((readMemory()-initialBytes)/float64(count), "B/connection")
}
