package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/wire"
)

func newConfig(directory string, coreCount, brokerCoreCount int) *Config {
	return &Config{CoreCount: coreCount, BrokerCoreCount: brokerCoreCount, Node: node.Config{
		Machine: "m", DataDirectory: directory, PeerListen: "127.0.0.1:7404", Bootstrap: []string{"127.0.0.1"},
		Cluster:   wire.Cluster{ShardCount: 8, ReplicaCount: 1, Retention: node.DefaultRetention},
		DrainRate: node.DefaultDrainRate, ShutdownTimeout: node.DefaultShutdownTimeout,
		Gateway: gateway.Config{
			MaxPayloadBytes: 1024, MaxSubscriptionCount: 1, MaxPublishRate: 1,
			MaxSessionExpiry: gateway.DefaultMaxSessionExpiry, HandshakeTimeout: gateway.DefaultHandshakeTimeout,
		},
	}}
}

// writeBrokerDirectory writes the files that a broker of `hivelane node` leaves.
func writeBrokerDirectory(t *testing.T, path, name, machine string, isDraining bool) {
	t.Helper()
	requireSuccess(t, os.MkdirAll(path, 0o700))
	requireSuccess(t, os.WriteFile(filepath.Join(path, "identity.json"), fmt.Appendf(nil, `{"format_version":1,"name":%q}`, name), 0o600))
	state := fmt.Appendf(nil, `{"state":{"brokers":[{"info":{"name":%q,"machine":%q},"draining":%t}]}}`, name, machine, isDraining)
	requireSuccess(t, os.WriteFile(filepath.Join(path, "cluster.json"), state, 0o600))
}

// expectNodes resolves and saves config, and compares its nodes as NAME:DIRECTORY.
func expectNodes(t *testing.T, config *Config, expected string) {
	t.Helper()
	requireSuccess(t, config.Resolve())
	requireSuccess(t, config.saveLayout())
	var nodes []string
	for _, plan := range config.Nodes {
		directory, _ := filepath.Rel(config.Node.DataDirectory, plan.DataDirectory)
		nodes = append(nodes, plan.Name+":"+directory)
	}
	if actual := strings.Join(nodes, " "); actual != expected {
		t.Fatalf("the nodes are %q, expected %q", actual, expected)
	}
}

func expectRefusal(t *testing.T, config *Config, expected string) {
	t.Helper()
	if err := config.Resolve(); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Resolve returned %v, expected an error with %q", err, expected)
	}
}

func TestLayoutIsKeptUntilBrokersAreDrained(t *testing.T) {
	directory := t.TempDir()
	expectNodes(t, newConfig(directory, 3, 2), "m-0:node-0 m-1:node-1 m-2:")
	writeBrokerDirectory(t, GetNodeDirectory(directory, 0), "m-0", "m", false)
	writeBrokerDirectory(t, GetNodeDirectory(directory, 1), "m-1", "m", false)
	renamed := newConfig(directory, 0, 2)
	renamed.Node.Name = "other"
	expectNodes(t, renamed, "m-0:node-0 m-1:node-1 other-2:")
	expectRefusal(t, newConfig(directory, 1, 0), "2 brokers that are not drained")
	expectRefusal(t, newConfig(directory, 3, 1), "2 brokers that are not drained")
	writeBrokerDirectory(t, GetNodeDirectory(directory, 0), "m-0", "m", true)
	expectNodes(t, newConfig(directory, 2, 1), "m-1:node-1 m-2:")
	expectNodes(t, newConfig(directory, 0, 0), "m-1:node-1 m-2:node-2")
}

func TestDamagedLayoutIsRebuilt(t *testing.T) {
	for _, content := range []string{"", "{}", `{"format_version":1,"node_cou`, `{"format_version":1}`} {
		directory := t.TempDir()
		writeBrokerDirectory(t, GetNodeDirectory(directory, 0), "earlier-0", "m", false)
		requireSuccess(t, os.WriteFile(filepath.Join(directory, layoutFileName), []byte(content), 0o600))
		expectNodes(t, newConfig(directory, 2, 1), "earlier-0:node-0 m-1:")
		repaired := newConfig(directory, 0, 1)
		expectNodes(t, repaired, "earlier-0:node-0 m-1:")
		requireSuccess(t, repaired.layoutError)
	}
}

func TestBrokersAreAdopted(t *testing.T) {
	root := t.TempDir()
	directory := filepath.Join(root, "host")
	writeBrokerDirectory(t, directory, "a", "m", false)
	writeBrokerDirectory(t, filepath.Join(directory, "second"), "m-3", "m", false)
	writeBrokerDirectory(t, filepath.Join(root, "outside"), "b", "m", false)
	config := newConfig(directory, 4, 0)
	config.AdoptedDirectories = []string{filepath.Join(root, "outside"), filepath.Join(directory, "second")}
	const expected = "a:. b:../outside m-3:second m-4:node-4"
	expectNodes(t, config, expected)
	expectNodes(t, newConfig(directory, 0, 0), expected)
}

func TestInvalidHostsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(c *Config){
		"--cores=-1":                 func(c *Config) { c.CoreCount = -1 },
		"none of the 2 cores":        func(c *Config) { c.BrokerCoreCount = 2 },
		"--roles needs broker":       func(c *Config) { c.BrokerCoreCount, c.Node.Roles = 1, wire.RoleBroker },
		"no room for the peer ports": func(c *Config) { c.Node.PeerListen = "127.0.0.1:65535" },
		"among the peer ports":       func(c *Config) { c.Node.AdminListen = "127.0.0.1:7405" },
		"one of the 2 nodes":         func(c *Config) { c.Node.Broker.MemoryLimitBytes = 6 << 20 },
		"not a broker's":             func(c *Config) { c.AdoptedDirectories = []string{t.TempDir()} },
		`of machine "other"`: func(c *Config) {
			writeBrokerDirectory(t, c.resolvePath("a"), "a", "m", false)
			writeBrokerDirectory(t, c.resolvePath("b"), "b", "other", false)
		},
		"both belong to": func(c *Config) {
			writeBrokerDirectory(t, c.resolvePath("a"), "a", "m", false)
			writeBrokerDirectory(t, c.resolvePath("backup"), "a", "m", false)
		},
		"format_version is 9": func(c *Config) {
			requireSuccess(t, os.WriteFile(c.resolvePath(layoutFileName), []byte(`{"format_version":9}`), 0o600))
		},
	} {
		config := newConfig(t.TempDir(), 2, 0)
		change(config)
		expectRefusal(t, config, expected)
	}
}

func TestNodesGetTheirSharesAndOnlyExplicitSettings(t *testing.T) {
	config := newConfig(t.TempDir(), 3, 1)
	config.Node.Broker.MemoryLimitBytes, config.Node.Loop.MaxClientConnections = 300<<20, 100
	config.Settings = map[string]string{"bootstrap": "127.0.0.1", "shards": "8", "memory-limit": "300MiB", "name": "m"}
	requireSuccess(t, config.Resolve())
	for index, expected := range [][]string{
		{"--name=m-0", "--roles=broker", "--bootstrap=127.0.0.1", "--listen=127.0.0.1:7404", "--shards=8", "--memory-limit=235929600"},
		{"--name=m-1", "--roles=ingress,egress", "--join=127.0.0.1", "--listen=127.0.0.1:7405", "--advertise=127.0.0.1:7405", "--max-connections=50"},
	} {
		arguments := config.buildNodeArguments(index, &ports{})
		for _, argument := range expected {
			if !slices.Contains(arguments, argument) {
				t.Errorf("node %d has %q, expected %s", index, arguments, argument)
			}
		}
		if line := strings.Join(arguments, " "); strings.Contains(line, "--replicas") || strings.Count(line, "--name") != 1 || index > 0 && strings.Contains(line, "--bootstrap") {
			t.Errorf("node %d has %q, expected one --name, no --replicas and --bootstrap only for node 0", index, arguments)
		}
	}
}

func TestBrokerCoresGetMostOfTheMemory(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		brokerCoreCount, connectionCount      int
		expectedBrokerMiB, expectedGatewayMiB int64
	}{
		{"all roles", 0, 0, 3072, 3072},
		{"gateways share a quarter", 2, 0, 9216, 1024},
		{"few connections need no more", 2, 1000, 9216, 1024},
		{"one gateway gets no more than a broker", 7, 0, 3072, 3072},
		{"many connections get up to an equal share", 2, 6_000_000, 3072, 3072},
	} {
		config := newConfig(t.TempDir(), 8, test.brokerCoreCount)
		config.Node.Broker.MemoryLimitBytes = 24 << 30
		requireSuccess(t, config.Resolve())
		config.Node.Loop.MaxClientConnections = test.connectionCount
		brokerMiB, gatewayMiB := config.divideMemoryLimit(&config.Nodes[0])>>20, config.divideMemoryLimit(&config.Nodes[7])>>20
		if brokerMiB != test.expectedBrokerMiB || gatewayMiB != test.expectedGatewayMiB {
			t.Errorf("%s: a broker has %d MiB and a gateway %d, expected %d and %d", test.name, brokerMiB, gatewayMiB, test.expectedBrokerMiB, test.expectedGatewayMiB)
		}
	}
}
