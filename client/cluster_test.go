package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The tests of this file run real nodes.

func TestMain(m *testing.M) {
	devclustertest.Main(m)
	if exampleCluster != nil {
		exampleCluster.Close()
	}
}

// exampleCluster is shared by the examples, which run one at a time.
var exampleCluster *devcluster.Cluster

func getServers() []string {
	if exampleCluster == nil {
		var err error
		if exampleCluster, err = devclustertest.StartForExamples(); err != nil {
			panic(err)
		}
	}
	return exampleCluster.GetClientAddresses(devcluster.RoleEgress)
}

const clusterTimeout = time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectTo(t testing.TB, cluster *devcluster.Cluster, options ...client.Option) *client.Conn {
	t.Helper()
	var servers []string
	for _, node := range cluster.Nodes {
		if node.ClientAddress != "" {
			servers = append(servers, node.ClientAddress)
		}
	}
	conn, err := client.Connect(t.Context(), servers, options...)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// city publishes the next number of each driver's topic, and checks what consumers receive.
type city struct {
	t              *testing.T
	conn           *client.Conn
	publishedCount int

	// mutex guards last, the highest number received by topic.
	mutex   sync.Mutex
	last    map[string]int
	changed chan struct{}
}

const (
	cityFilter  = "city/7/+/location"
	driverCount = 100
)

func newCity(t *testing.T, cluster *devcluster.Cluster) *city {
	return &city{t: t, conn: connectTo(t, cluster), last: make(map[string]int), changed: make(chan struct{}, 1)}
}

// publishRounds does not wait for the acknowledgments.
func (c *city) publishRounds(roundCount int) {
	for range roundCount {
		c.publishedCount++
		for driver := range driverCount {
			for _, kind := range []string{"location", "status"} {
				topic := fmt.Sprintf("city/7/%d/%s", driver, kind)
				check(c.t, c.conn.PublishAsync(c.t.Context(), topic, []byte(strconv.Itoa(c.publishedCount)), nil))
			}
		}
	}
}

// handleMessage allows no repeat: every redeploy in these tests saves its cursors first.
func (c *city) handleMessage(message client.Message, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expected := c.last[message.Topic] + 1
	if err != nil || string(message.Payload) != strconv.Itoa(expected) || message.Position.Sequence != uint64(expected) {
		c.t.Errorf("topic %q: received %q at %v with error %v, expected number %d", message.Topic, message.Payload, message.Position, err, expected)
	}
	c.last[message.Topic] = expected
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *city) countReceived() (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, number := range c.last {
		count += number
	}
	return count
}

func (c *city) waitUntilReceived(expected int) {
	c.t.Helper()
	for timeout := time.After(clusterTimeout); c.countReceived() < expected; {
		select {
		case <-c.changed:
		case <-timeout:
			c.t.Fatalf("received %d messages, expected %d", c.countReceived(), expected)
		}
	}
}

func (c *city) waitUntilComplete() {
	c.t.Helper()
	check(c.t, c.conn.Flush(c.t.Context()))
	c.waitUntilReceived(c.publishedCount * driverCount)
	if count := c.countReceived(); count != c.publishedCount*driverCount {
		c.t.Errorf("received %d messages, expected %d", count, c.publishedCount*driverCount)
	}
}

// deploy starts instanceCount consumers, and returns a function that stops them and returns their cursors.
func (c *city) deploy(cluster *devcluster.Cluster, instanceCount int, start client.SubscribeOption) (stop func(mustSave bool) []client.Cursor) {
	var conns []*client.Conn
	var subscriptions []*client.Subscription
	for index := range instanceCount {
		conns = append(conns, connectTo(c.t, cluster))
		subscriptions = append(subscriptions,
			mustSubscribe(c.t, conns[index], cityFilter, start, client.WithPartition(index, instanceCount), client.WithHandler(c.handleMessage)))
	}
	return func(mustSave bool) (cursors []client.Cursor) {
		for index, subscription := range subscriptions {
			subscription.Close()
			check(c.t, conns[index].Flush(c.t.Context()))
			if mustSave {
				check(c.t, subscription.SaveCheckpoint(c.t.Context()))
			}
			cursors = append(cursors, subscription.Cursor())
			conns[index].Close()
		}
		return cursors
	}
}

func TestCheckpointSurvivesFaultsAndRepartitioning(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 4, Ingress: 1, Egress: 2})
	c := newCity(t, cluster)
	c.publishRounds(5)
	stop := c.deploy(cluster, 8, client.WithCheckpoint("dispatch"))
	c.publishRounds(10)
	check(t, cluster.FindNodes(devcluster.RoleBroker)[0].Kill())
	check(t, cluster.FindNodes(devcluster.RoleEgress)[0].Kill())
	c.publishRounds(10)
	c.waitUntilReceived(10 * driverCount)
	stop(true)

	c.publishRounds(10)
	check(t, cluster.FindNodes(devcluster.RoleEgress)[0].Start())
	check(t, cluster.FindNodes(devcluster.RoleEgress)[0].WaitUntilReady(t.Context()))
	c.deploy(cluster, 12, client.WithCheckpoint("dispatch"))
	check(t, cluster.FindNodes(devcluster.RoleEgress)[1].Pause())
	c.publishRounds(10)
	c.waitUntilComplete()
}

func TestFilterSubscriptions(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2})
	c := newCity(t, cluster)

	// The slow subscription reads nothing until the end, and so pauses at its tiny buffer.
	slow := mustSubscribe(t, c.conn, cityFilter, client.WithReceiveBuffer(10_000))
	stop := c.deploy(cluster, 2, client.WithEarliest())
	c.publishRounds(5)
	c.waitUntilReceived(driverCount)
	cursors := stop(false)
	check(t, cluster.FindNodes(devcluster.RoleBroker)[1].Pause())
	c.publishRounds(5)
	stop = c.deploy(cluster, 3, client.WithCursor(cursors...))
	c.waitUntilComplete()
	stop(false)

	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	clear(c.last)
	for message, err := range slow.ReceiveMessages(ctx) {
		if c.handleMessage(message, err); c.countReceived() == c.publishedCount*driverCount {
			break
		}
	}

	for name, options := range map[string][]client.SubscribeOption{
		"cursor of another filter":    {client.WithCursor(cursors[0])},
		"damaged cursor":              {client.WithCursor("AAAA")},
		"more partitions than shards": {client.WithPartition(0, 33)},
		"index beyond the count":      {client.WithPartition(2, 2)},
		"position":                    {client.WithResumeAfter(client.Position{Epoch: 1})},
	} {
		if _, err := c.conn.Subscribe(ctx, "city/#", options...); err == nil || ctx.Err() != nil {
			t.Errorf("%s: error = %v, expected a refusal", name, err)
		}
	}
}

func TestFilterReportsExpiredMessages(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Replicas: 1, Gateways: 1, Retention: time.Second})
	conn := connectTo(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	subscription := mustSubscribe(t, conn, "a/#")
	cursor := subscription.Cursor()
	subscription.Close()
	_, err := conn.Publish(ctx, "a/b", nil)
	check(t, err)
	// The resume yields the message until it has expired.
	for ticks := time.Tick(50 * time.Millisecond); err == nil; <-ticks {
		subscription = mustSubscribe(t, conn, "a/#", client.WithCursor(cursor))
		for _, err = range subscription.ReceiveMessages(ctx) {
			break
		}
		subscription.Close()
	}
	if gap, isGap := errors.AsType[*client.GapError](err); !isGap || gap.Reason != client.GapExpired {
		t.Errorf("error = %v, expected a gap of expired messages", err)
	}
}

func TestCheckpointLostOnAllShardsIsReportedOnce(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, NodeArguments: []string{"--save=off"}})
	conn := connectTo(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	// consume publishes payload, and returns the gaps that a new subscription reports before it.
	consume := func(payload string) (reasons []client.GapReason) {
		subscription := mustSubscribe(t, conn, "a/#", client.WithCheckpoint("dispatch"))
		_, err := conn.Publish(ctx, "a/b", []byte(payload))
		check(t, err)
		for message, err := range subscription.ReceiveMessages(ctx) {
			if gap, isGap := errors.AsType[*client.GapError](err); isGap {
				reasons = append(reasons, gap.Reason)
			} else if check(t, err); string(message.Payload) == payload {
				subscription.Close()
			}
		}
		check(t, subscription.SaveCheckpoint(ctx))
		return reasons
	}
	if reasons := consume("first"); len(reasons) > 0 {
		t.Errorf("a new checkpoint in a cluster that has all of its messages got the gaps %v", reasons)
	}
	_, err := conn.Publish(ctx, "a/b", []byte("missed"))
	check(t, err)
	check(t, cluster.Nodes[0].Kill())
	check(t, cluster.Nodes[0].Start())
	check(t, cluster.Nodes[0].WaitUntilReady(ctx))
	if reasons := consume("second"); !slices.Equal(reasons, []client.GapReason{client.GapNoCheckpoint}) {
		t.Errorf("after the restart: gaps = %v, expected one %v", reasons, client.GapNoCheckpoint)
	}
	if reasons := consume("third"); len(reasons) > 0 {
		t.Errorf("after a save: gaps = %v, expected none", reasons)
	}
}

func TestManyCheckpointsAreSavedAtOnce(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}))
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	_, err := conn.Publish(ctx, "a/b", nil)
	check(t, err)
	var subscriptions []*client.Subscription
	for index := range 100 {
		subscription := mustSubscribe(t, conn, "a/#", client.WithCheckpoint(strconv.Itoa(index)), client.WithCheckpointInterval(0))
		for _, err := range subscription.ReceiveMessages(ctx) {
			check(t, err)
			subscription.Close()
		}
		subscriptions = append(subscriptions, subscription)
	}
	var saves errgroup.Group
	for _, subscription := range subscriptions {
		saves.Go(func() error { return subscription.SaveCheckpoint(ctx) })
	}
	check(t, saves.Wait())
}

func TestExplicitSaveRestoresUnmovedCursors(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 8}))
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	publishNumbers(t, conn, 1, 2)
	for _, expected := range []string{"1", "2"} {
		subscription := mustSubscribe(t, conn, "a/#", client.WithCheckpoint("name"), client.WithCheckpointInterval(0))
		for message, err := range subscription.ReceiveMessages(ctx) {
			if string(message.Payload) != expected {
				t.Errorf("received %q with error %v, expected %q", message.Payload, err, expected)
			}
			subscription.Close()
		}
		check(t, subscription.SaveCheckpoint(ctx))
		check(t, conn.DeleteCheckpoint(ctx, "a/#", "name"))
		check(t, subscription.SaveCheckpoint(ctx))
	}
}

func TestOnlyAnExplicitCursorMovesACheckpointBack(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 8}))
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	publishNumbers(t, conn, 1, 4)
	// receiveNext returns a subscription whose cursor covers the first message after the checkpoint.
	receiveNext := func(expected string) *client.Subscription {
		t.Helper()
		subscription := mustSubscribe(t, conn, "a/#", client.WithCheckpoint("name"), client.WithCheckpointInterval(0))
		for message, err := range subscription.ReceiveMessages(ctx) {
			if string(message.Payload) != expected {
				t.Errorf("received %q with error %v, expected %q", message.Payload, err, expected)
			}
			subscription.Close()
		}
		return subscription
	}
	slower := receiveNext("1")
	check(t, slower.SaveCheckpoint(ctx))
	check(t, receiveNext("2").SaveCheckpoint(ctx))
	check(t, slower.SaveCheckpoint(ctx))
	receiveNext("3")
	check(t, slower.SaveCheckpointAt(ctx, slower.Cursor()))
	receiveNext("2")
}

func TestFiltersAndCheckpointsAreBoundToTheToken(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	check(t, auth.Generate(directory, []string{"127.0.0.1"}))
	authority, err := os.ReadFile(filepath.Join(directory, auth.ClientCAPath))
	check(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	signToken := func(subject string, filters ...string) string {
		token, err := auth.SignToken(filepath.Join(directory, auth.SigningKeyPath), auth.TokenRequest{
			Subject: subject, ExpiresAt: time.Now().Add(time.Hour),
			Permissions: auth.Permissions{Publish: []string{"#"}, Subscribe: []string{"#"}, Filter: filters},
		})
		check(t, err)
		return token
	}
	// Each of three shards stores every checkpoint, and so applies its limit to all of a subject's.
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 3, Credentials: directory})
	ann := connectTo(t, cluster, client.WithTLS(tlsConfig), client.WithToken(signToken("ann", "a/#")))
	bob := connectTo(t, cluster, client.WithTLS(tlsConfig), client.WithToken(signToken("bob", "a/#")))
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	if _, err := ann.Subscribe(ctx, "#"); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("wider filter: error = %v, expected ErrForbidden", err)
	}

	publishNumbers(t, ann, 1, 3)
	for _, step := range []struct {
		conn     *client.Conn
		expected string
	}{{ann, "1"}, {ann, "2"}, {bob, "1"}} {
		subscription := mustSubscribe(t, step.conn, "a/#", client.WithCheckpoint("same-name"))
		for message, err := range subscription.ReceiveMessages(ctx) {
			if string(message.Payload) != step.expected || message.Publisher != "ann" {
				t.Errorf("received %q from %q with error %v, expected %q from ann", message.Payload, message.Publisher, err, step.expected)
			}
			subscription.Close()
		}
		check(t, subscription.SaveCheckpoint(ctx))
	}

	cursor := mustSubscribe(t, ann, "a/#", client.WithPartition(0, 3)).Cursor()
	saveAs := func(conn *client.Conn, name string) error {
		named, err := conn.Subscribe(ctx, "a/#", client.WithPartition(0, 3),
			client.WithCheckpoint(name), client.WithCheckpointInterval(0))
		if err != nil {
			// Without the wrapped error, only the save can match ErrSubjectQuota.
			return errors.New("subscribe: " + err.Error())
		}
		defer named.Close()
		return named.SaveCheckpointAt(ctx, cursor)
	}
	// The first is same-name. In sequence, the round trips would exceed clusterTimeout on a busy machine.
	var saves errgroup.Group
	saves.SetLimit(32)
	for number := 2; number <= 4096; number++ {
		saves.Go(func() error { return saveAs(ann, strconv.Itoa(number)) })
	}
	check(t, saves.Wait())
	if err := saveAs(ann, "4097"); !errors.Is(err, client.ErrSubjectQuota) {
		t.Errorf("save of 4,097 checkpoints: error = %v, expected ErrSubjectQuota", err)
	}
	check(t, saveAs(bob, "another"))

	if _, err := ann.Subscribe(ctx, "#", client.WithLatestOnly()); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("wider latest-only filter: error = %v, expected ErrForbidden", err)
	}
	topic := mustSubscribe(t, bob, "a/quiet", client.WithLatestOnly())
	filters := []*client.Subscription{
		mustSubscribe(t, bob, "a/+"), mustSubscribe(t, bob, "a/quiet/+", client.WithLatestOnly()),
	}
	check(t, bob.RefreshToken(signToken("bob")))
	for _, subscription := range filters {
		for _, err := range subscription.ReceiveMessages(ctx) {
			if !errors.Is(err, client.ErrForbidden) {
				t.Errorf("after a narrower token: error = %v, expected ErrForbidden", err)
			}
		}
	}
	publishRange(t, ann, "a/quiet", 1, 1)
	if payload := pullPayloads(t, topic)(); payload != "1" {
		t.Errorf("a latest-only topic that the token still permits got %q, expected 1", payload)
	}
}
