package processtest

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// The archives in testdata are the data directories of three brokers after `hivelane shutdown`. Released binaries have
// written them, so they are never written again, and every later release must open them. Each cluster has:
//
//   - the retained message config/fares, and the messages job/a to job/h and inbox;
//   - the checkpoint "export" and the group "workers" on job/#, which have acknowledged a to d;
//   - the MQTT session "phone" on job/# and inbox, which has left after d;
//   - the group "billing" on invoice/+, with the dead letter "poison".
//
// Between f and g, the first cluster was upgraded and finalized, so its consumers have the records of peer protocol 5.
// The second was shut down and started, so it has archives.
func TestDataDirectoriesOfEarlierReleasesResumeEachConsumer(t *testing.T) {
	for _, name := range []string{"upgraded-from-d4d5e483", "two-shutdowns-of-9bf675b9"} {
		for _, isFinalized := range []bool{false, true} {
			t.Run(name+map[bool]string{true: "/finalized"}[isFinalized], func(t *testing.T) {
				c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 4, Retention: time.Hour})
				c.replaceDataDirectories(filepath.Join("testdata", name+".zip"))
				if isFinalized {
					c.run(0, "The cluster is finalized", "upgrade", "finalize")
				}
				c.expectReleasedConsumers()
			})
		}
	}
}

// replaceDataDirectories restarts the cluster from an archive.
func (c *processCluster) replaceDataDirectories(archivePath string) {
	archive, err := zip.OpenReader(archivePath)
	c.check(err)
	defer archive.Close()
	c.conn.Close()
	c.kill(c.Nodes...)
	for _, broker := range c.brokers {
		directory, err := fs.Sub(archive, broker.Name)
		c.check(errors.Join(err, os.RemoveAll(broker.DataDirectory)))
		c.check(os.CopyFS(broker.DataDirectory, directory))
		c.removeFingerprints(broker.DataDirectory)
	}
	c.start(c.Nodes...)
	c.conn, err = client.Connect(c.ctx, c.GetClientAddresses(devcluster.RoleIngress))
	c.check(err)
}

// removeFingerprints makes a copied data directory count as the original, which keeps its catalog vote.
func (c *processCluster) removeFingerprints(directory string) {
	markerPaths, err := filepath.Glob(filepath.Join(directory, "raft-*", "marker-*"))
	c.check(errors.Join(err, os.Remove(markerPaths[0])))
	identityPath := filepath.Join(directory, "identity.json")
	encoded, err := os.ReadFile(identityPath)
	c.check(err)
	var identity map[string]json.RawMessage
	c.check(json.Unmarshal(encoded, &identity))
	delete(identity, "lock")
	encoded, err = json.Marshal(identity)
	c.check(errors.Join(err, os.WriteFile(identityPath, encoded, 0o600)))
}

func (c *processCluster) expectReleasedConsumers() {
	c.expectRetained(false)
	c.publishJobs("i")
	expected := []string{"e", "f", "g", "h", "i"}
	for _, arguments := range [][]string{{"--checkpoint", "export"}, {"--group", "workers"}} {
		if payloads := c.consume(len(expected), arguments...); !slices.Equal(payloads, expected) {
			c.t.Errorf("the consumer %v got %v, expected %v", arguments, payloads, expected)
		}
	}

	received := make(chan string, 16)
	_, isSessionPresent := c.connectMQTT(paho.NewClientOptions().SetClientID("phone").
		SetDefaultPublishHandler(func(_ paho.Client, m paho.Message) { received <- string(m.Payload()) }))
	expected = append(expected, "hello")
	var payloads []string
	for isSessionPresent && len(payloads) < len(expected) && c.ctx.Err() == nil {
		select {
		case payload := <-received:
			payloads = append(payloads, payload)
		case <-c.ctx.Done():
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(payloads)), slices.Sorted(slices.Values(expected))) {
		c.t.Errorf("the session (present: %t) got %v, expected %v", isSessionPresent, payloads, expected)
	}

	c.run(0, "1 dead letter", "group", "redeliver", "billing")
	stdout, _ := runCommand(c.t, 0, "sub", "invoice/+", "--group", "billing", "--count", "1", "--exec", "cat",
		"--server", c.GetClientAddresses(devcluster.RoleEgress)[0])
	if strings.TrimSpace(stdout) != "poison" {
		c.t.Errorf("the group with a dead letter got %q, expected \"poison\"", stdout)
	}
}
