package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

const (
	driverCount = 20
	// invalidDriver publishes no valid location.
	invalidDriver = "invalid"
	// debianPython is the interpreter for which Debian installs python3-paho-mqtt.
	debianPython = "/usr/bin/python3"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// dispatchTest publishes locations and receives the offers.
type dispatchTest struct {
	*testing.T
	cluster *devcluster.Cluster
	conn    *client.Conn
	offers  *client.Subscription
}

func startDispatchTest(ctx context.Context, t *testing.T) *dispatchTest {
	credentials, patterns := filepath.Join(t.TempDir(), "secrets"), []string{"city/7/#"}
	if err := auth.Generate(credentials, nil); err != nil {
		t.Fatal(err)
	}
	token, tokenErr := auth.SignToken(filepath.Join(credentials, "issuer", "token-key.pem"), auth.TokenRequest{
		Subject: "dispatch", ExpiresAt: time.Now().Add(time.Hour),
		Permissions: auth.Permissions{Publish: patterns, Filter: patterns, Group: []string{"dispatch"}},
	})
	authorityPath := filepath.Join(credentials, "client", "ca.pem")
	tlsConfig, err := loadTLSConfig(authorityPath)
	if err := errors.Join(tokenErr, err); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HIVELANE_TLS_CA", authorityPath)
	t.Setenv("HIVELANE_TOKEN", token)
	d := &dispatchTest{T: t, cluster: devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Credentials: credentials})}
	if d.conn, err = client.Connect(ctx, d.listServers(), client.WithTLS(tlsConfig), client.WithToken(token)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.conn.Close() })
	if d.offers, err = d.conn.Subscribe(ctx, "city/7/+/offer"); err != nil {
		t.Fatal(err)
	}
	return d
}

func (d *dispatchTest) listServers() []string {
	return d.cluster.GetClientAddresses(devcluster.RoleEgress)
}

func (d *dispatchTest) publishLocations(ctx context.Context, prefix string) {
	for driver := range driverCount {
		for _, location := range []string{`{"latitude": 1}`, "invalid", `{"latitude": 52.52, "longitude": 13.405}`} {
			if _, err := d.conn.Publish(ctx, fmt.Sprintf("city/7/%s%d/location", prefix, driver), []byte(location)); err != nil {
				d.Fatal(err)
			}
		}
	}
}

// expectOffers waits for one offer for each driver with prefix.
func (d *dispatchTest) expectOffers(ctx context.Context, prefix string) {
	offered := make(map[string]bool)
	for offer, err := range d.offers.ReceiveMessages(ctx) {
		if err != nil || offered[offer.Topic] || strings.Contains(offer.Topic, invalidDriver) {
			d.Fatalf("offer on %q with error %v after %d offers, expected one per valid driver", offer.Topic, err, len(offered))
		}
		if strings.HasPrefix(offer.Topic, "city/7/"+prefix) {
			offered[offer.Topic] = true
		}
		if len(offered) == driverCount {
			return
		}
	}
}

// runInstances runs Go instances until each driver with prefix has an offer.
func (d *dispatchTest) runInstances(ctx context.Context, count int, prefix string) {
	instanceContext, stop := context.WithCancel(ctx)
	defer stop()
	var instances errgroup.Group
	for range count {
		instances.Go(func() error { return runService(instanceContext, d.listServers()) })
	}
	d.expectOffers(ctx, prefix)
	stop()
	// The other instances can do all the work before one has joined.
	if err := instances.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		d.Error(err)
	}
}

func TestEachDriverInTheAreaGetsAnOffer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d := startDispatchTest(ctx, t)
	d.publishLocations(ctx, "driver")
	d.runInstances(ctx, 3, "driver")
}

func TestPythonWorkerIsInTheSameGroup(t *testing.T) {
	if output, err := exec.Command(debianPython, "-c", "import paho.mqtt").CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("import Paho: %v: %s", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d := startDispatchTest(ctx, t)
	d.publishLocations(ctx, "first")
	d.runInstances(ctx, 1, "first")

	for _, latitude := range []string{"NaN", strings.Repeat("9", 400), strings.Repeat("[", 100_000)} {
		if _, err := d.conn.Publish(ctx, "city/7/"+invalidDriver+"/location", []byte(`{"longitude": 0, "latitude": `+latitude+`}`)); err != nil {
			t.Fatal(err)
		}
	}
	// The Python worker gets the locations from before its start, so it continues the Go instance's group.
	d.publishLocations(ctx, "second")
	worker := exec.CommandContext(ctx, debianPython, "worker.py", d.cluster.Nodes[0].MQTTAddress)
	worker.Stderr = t.Output()
	output, err := worker.StdoutPipe()
	if err == nil {
		err = worker.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = worker.Process.Kill(), worker.Wait() }()
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "subscribed: Granted QoS 1\n" {
		t.Fatalf("the worker printed %q (%v), expected a granted subscription", line, err)
	}
	d.expectOffers(ctx, "second")

	if err := worker.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	d.publishLocations(ctx, "third")
	d.runInstances(ctx, 1, "third")
}
