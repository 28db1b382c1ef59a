package node

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// securedCluster has TLS and tokens, and brokers of 32 MiB.
type securedCluster struct {
	t           *testing.T
	gateway     *devcluster.Node
	credentials string
}

const securedShardCount = 16

func startSecuredCluster(t *testing.T) *securedCluster {
	credentials := t.TempDir()
	requireSuccess(t, auth.Generate(credentials, nil))
	cluster := devclustertest.Start(t, devcluster.Options{
		Brokers: 3, Gateways: 1, Shards: securedShardCount, BrokerMemoryBytes: 32 << 20, Credentials: credentials,
	})
	return &securedCluster{t: t, gateway: cluster.FindNodes(devcluster.RoleEgress)[0], credentials: credentials}
}

func (c *securedCluster) signToken(subject string) string {
	all := []string{"#"}
	token, err := auth.SignToken(filepath.Join(c.credentials, auth.SigningKeyPath), auth.TokenRequest{
		Subject: subject, ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{Publish: all, Subscribe: all, Filter: all},
	})
	requireSuccess(c.t, err)
	return token
}

func (c *securedCluster) connect(subject string) *client.Conn {
	authority, err := os.ReadFile(filepath.Join(c.credentials, auth.ClientCAPath))
	requireSuccess(c.t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	conn, err := client.Connect(newTestContext(c.t), []string{c.gateway.ClientAddress}, client.WithTLS(tlsConfig), client.WithToken(c.signToken(subject)))
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func (c *securedCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	exitCode, output := runCommand(c.t, append(arguments, "--tls-ca", filepath.Join(c.credentials, auth.ClientCAPath))...)
	if exitCode != 0 {
		c.t.Fatalf("%q: exit code %d, expected 0:\n%s", arguments, exitCode, output)
	}
	return output
}

func (c *securedCluster) runAdminCommand(arguments ...string) string {
	c.t.Helper()
	return c.runCommand(append(arguments, "--admin", c.gateway.AdminAddress, "--admin-token-file", filepath.Join(c.credentials, auth.AdminTokenPath))...)
}

func (c *securedCluster) readUsage() (usage admin.Usage) {
	c.t.Helper()
	waitUntil(c.t, "the usage covers every shard", func() bool {
		// A warning about uncounted shards precedes the JSON.
		return json.Unmarshal([]byte(c.runAdminCommand("usage", "--json")), &usage) == nil
	})
	return usage
}

func TestRunawaySubjectIsRefusedNamedAndPurged(t *testing.T) {
	c, ctx := startSecuredCluster(t), newTestContext(t)
	runaway, rider, payload := c.connect("driver-7"), c.connect("rider"), make([]byte, 100<<10)
	first, err := runaway.Publish(ctx, "driver/0", payload, client.WithRetain())
	for index := 0; err == nil; index++ {
		_, err = runaway.Publish(ctx, fmt.Sprint("driver/", index%64), payload)
	}
	if !errors.Is(err, client.ErrSubjectQuota) || !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "--memory-limit") {
		t.Fatalf("error = %v, expected a refusal with ErrSubjectQuota that names --memory-limit", err)
	}
	// The share is the subject's, on any connection and for any kind of state.
	second := c.connect("driver-7")
	for err = nil; err == nil; {
		_, err = second.Subscribe(ctx, fmt.Sprintf("reply/%01000d", time.Now().UnixNano()))
	}
	if !errors.Is(err, client.ErrSubjectQuota) {
		t.Fatalf("subscribe: error = %v, expected ErrSubjectQuota", err)
	}
	_, err = rider.Subscribe(ctx, "trip/1")
	requireSuccess(t, err)
	_, err = rider.Publish(ctx, "trip/1", payload)
	requireSuccess(t, err)

	waitUntil(t, "the status names the subject", func() bool { return strings.Contains(c.runAdminCommand("status"), `refusing subject "driver-7"`) })
	usage := c.readUsage()
	if usage.Prefixes[0].Name != "driver/#" || usage.Principals[0].Name != `subject "driver-7"` || usage.Prefixes[0].Bytes < 16<<20 {
		t.Fatalf("usage = %+v, expected driver/# and driver-7 first, with most of the memory", usage)
	}

	c.runAdminCommand("purge", "driver/#", "--yes")
	if remaining := c.readUsage().Total; remaining.MessageBytes > 200<<10 || remaining.RetainedBytes > 0 {
		t.Fatalf("usage after the purge = %+v, expected only the rider's message", remaining)
	}
	waitUntil(t, "the subject can publish again", func() bool {
		_, err := runaway.Publish(ctx, "driver/0", payload)
		return err == nil
	})
	resumed, err := rider.Subscribe(ctx, "driver/0", client.WithResumeAfter(first))
	requireSuccess(t, err)
	for _, err := range resumed.ReceiveMessages(ctx) {
		if gap, isGap := errors.AsType[*client.GapError](err); !isGap || gap.Reason != client.GapPurged {
			t.Fatalf("error = %v, expected a gap with the reason purged", err)
		}
		break
	}
}

func TestCheckpointIsDeletedByTheSDKAndTheCommandLine(t *testing.T) {
	c, ctx := startSecuredCluster(t), newTestContext(t)
	conn := c.connect("dispatch")
	// A save also pins the filter on each shard, 250 ms later. Other readers share those pins, so they stay.
	const pinBytes = securedShardCount * topic.PinBytes
	for _, deleteCheckpoint := range []func(){
		func() { requireSuccess(t, conn.DeleteCheckpoint(ctx, "trip/#", "workers")) },
		func() {
			c.runCommand("checkpoint", "delete", "trip/#", "absent", "workers", "--server", c.gateway.ClientAddress, "--token", c.signToken("dispatch"))
		},
	} {
		subscription, err := conn.Subscribe(ctx, "trip/#", client.WithCheckpoint("workers"), client.WithCheckpointInterval(0))
		requireSuccess(t, err)
		_, err = conn.Publish(ctx, "trip/1", nil)
		requireSuccess(t, err)
		for _, err := range subscription.ReceiveMessages(ctx) {
			requireSuccess(t, err)
			subscription.Close()
			break
		}
		requireSuccess(t, subscription.SaveCheckpoint(ctx))
		waitUntil(t, "the checkpoint is stored", func() bool { return c.readUsage().Total.RecordBytes > pinBytes })
		deleteCheckpoint()
		waitUntil(t, "only the pins remain", func() bool { return c.readUsage().Total.RecordBytes == pinBytes })
	}
}
