package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func connectToServers(t *testing.T, servers ...string) *client.Conn {
	t.Helper()
	conn, err := client.Connect(t.Context(), servers, client.WithPublishTimeout(2*time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// writeRace records the outcomes of writers that replace the retained messages of a few topics.
type writeRace struct {
	successCount, conflictCount atomic.Int64
	isStopping                  atomic.Bool
	// mutex guards acknowledged, which has each topic's payloads by position, and latest.
	mutex        sync.Mutex
	acknowledged map[string]map[client.Position]string
	latest       map[string]client.Position
}

func (r *writeRace) getLatest(topic string) client.Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latest[topic]
}

func (r *writeRace) recordSuccess(topic, payload string, position client.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledged[topic][position] = payload
	if r.latest[topic].Before(position) {
		r.latest[topic] = position
	}
	r.successCount.Add(1)
}

// runWriter publishes unique payloads that start with their expected position. It reads through conn.
func (r *writeRace) runWriter(
	ctx context.Context, conn *client.Conn, publish conditionalWriter, topic, name string,
) error {
	for index := 0; !r.isStopping.Load(); index++ {
		floor := r.getLatest(topic)
		current, err := conn.GetRetained(ctx, topic)
		if (err != nil && !errors.Is(err, client.ErrNotFound)) || current.Position.Before(floor) {
			return fmt.Errorf("read position %v with error %w, expected at least %v", current.Position, err, floor)
		}
		payload := fmt.Sprint(current.Position, " ", name, " ", index)
		position, err := publish(ctx, payload, current.Position)
		switch conflict, isConflict := errors.AsType[*client.ConflictError](err); {
		case err == nil:
			r.recordSuccess(topic, payload, position)
		case isConflict && current.Position.Before(conflict.Current):
			r.conflictCount.Add(1)
		case !errors.Is(err, client.ErrUnavailable):
			return fmt.Errorf("publish after position %v: %w", current.Position, err)
		}
	}
	return nil
}

// checkTopic requires that the topic has exactly the acknowledged messages, each after the one that it expected.
func (r *writeRace) checkTopic(ctx context.Context, t *testing.T, conn *client.Conn, topic string) {
	end, err := conn.Publish(ctx, topic, nil)
	if err != nil {
		t.Fatal(err)
	}
	subscription, err := conn.Subscribe(ctx, topic, client.WithEarliest())
	if err != nil {
		t.Fatal(err)
	}
	var previous client.Position
	for message, err := range subscription.ReceiveMessages(ctx) {
		if err != nil || message.Position == end {
			break
		}
		payload, expected := string(message.Payload), r.acknowledged[topic][message.Position]
		if payload != expected || !strings.HasPrefix(payload, previous.String()+" ") {
			t.Fatalf("%s has %q at %v after %v, expected %q", topic, payload, message.Position, previous, expected)
		}
		previous = message.Position
	}
	if count := len(r.acknowledged[topic]); previous.Sequence != uint64(count) || previous != r.latest[topic] {
		t.Errorf("%s ends at %v, expected %d messages up to %v", topic, previous, count, r.latest[topic])
	}
}

func TestEachVersionHasOneSuccessorThroughFaults(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, Shards: 8})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	race := writeRace{acknowledged: map[string]map[client.Position]string{}, latest: map[string]client.Position{}}
	const topicCount, successesPerFault = 12, 300
	for index := range topicCount {
		race.acknowledged[fmt.Sprint("trip/", index)] = map[client.Position]string{}
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	gateways, servers := cluster.FindNodes(devcluster.RoleIngress), cluster.GetClientAddresses(devcluster.RoleIngress)
	conn, otherConn := connectToServers(t, servers...), connectToServers(t, servers...)
	for topic := range race.acknowledged {
		for name, publish := range map[string]conditionalWriter{
			"sdk-0": newSDKWriter(conn, topic), "sdk-1": newSDKWriter(otherConn, topic),
			"http": newHTTPWriter(gateways, topic), "mqtt": (&mqttWriter{gateways: gateways, topic: topic}).publish,
		} {
			writers.Go(func() {
				if err := race.runWriter(ctx, conn, publish, topic, name); err != nil {
					t.Errorf("writer %s of %s: %v", name, topic, err)
					cancel()
				}
			})
		}
	}
	waitForSuccesses := func() error {
		for target := race.successCount.Load() + successesPerFault; race.successCount.Load() < target && ctx.Err() == nil; {
			time.Sleep(5 * time.Millisecond)
		}
		return ctx.Err()
	}
	// Every connection loses its gateway at least once.
	first, second, broker := cluster.FindNode("gateway-0"), cluster.FindNode("gateway-1"), cluster.FindNode("broker-1")
	for index, step := range []func() error{
		waitForSuccesses, first.Kill, waitForSuccesses, first.Start, func() error { return first.WaitUntilReady(ctx) },
		second.Kill, waitForSuccesses, broker.Pause, waitForSuccesses, broker.Resume, waitForSuccesses,
		cluster.FindNode("broker-2").Kill, waitForSuccesses,
	} {
		if err := step(); err != nil {
			t.Fatalf("step %d: %v", index, err)
		}
	}
	race.isStopping.Store(true)
	writers.Wait()
	for topic := range race.acknowledged {
		race.checkTopic(ctx, t, conn, topic)
	}
	successCounts := make(map[string]int)
	for _, payloads := range race.acknowledged {
		for _, payload := range payloads {
			successCounts[strings.Fields(payload)[1]]++
		}
	}
	t.Logf("successes: %v, conflicts: %d", successCounts, race.conflictCount.Load())
	if race.conflictCount.Load() == 0 {
		t.Error("conflictCount = 0, expected the writers to race")
	}
}

func TestLeaseEndsWithItsExpiry(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1})
	conn := connectToServers(t, cluster.GetClientAddresses(devcluster.RoleIngress)...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	claim := func(options ...client.PublishOption) error {
		_, err := conn.Publish(ctx, "lease", []byte("ann"), append(options, client.WithExpectedAbsent())...)
		return err
	}
	for _, invalid := range []client.PublishOption{client.WithExpiry(0), client.WithExpectedAbsent()} {
		if err := claim(invalid); !errors.Is(err, client.ErrRefused) {
			t.Errorf("error = %v with an invalid option, expected ErrRefused", err)
		}
	}
	err := claim(client.WithHeader("name", "value"), client.WithExpiry(time.Millisecond))
	if err != nil {
		t.Fatal(err)
	}
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		_, err = conn.GetRetained(ctx, "lease")
	}
	if claimErr := claim(); !errors.Is(err, client.ErrNotFound) || claimErr != nil {
		t.Errorf("read error = %v and publish error = %v, expected ErrNotFound and none", err, claimErr)
	}
	conn.Close()
	if _, err := conn.GetRetained(ctx, "lease"); !errors.Is(err, client.ErrClosed) {
		t.Errorf("error = %v after Close, expected ErrClosed", err)
	}
}
