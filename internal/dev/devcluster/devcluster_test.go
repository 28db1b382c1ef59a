package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func getFlagValue(node *Node, flag string) string {
	if index := slices.Index(node.Command, flag); index >= 0 {
		return node.Command[index+1]
	}
	return ""
}

func planCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster, err := Plan(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

func requireLinux(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("the feature exists only on Linux")
	}
}

func TestPlanOfTheDefaultCluster(t *testing.T) {
	cluster := planCluster(t, Options{Brokers: 5, Gateways: 2, BasePort: 7400})
	gateway := cluster.FindNode("gateway-0")
	actual := []string{gateway.Machine, gateway.ClientAddress, gateway.AdminAddress, gateway.MQTTAddress, gateway.WebSocketURL}
	expected := []string{"machine-5", "127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402", "ws://127.0.0.1:7403/mqtt"}
	if !slices.Equal(actual, expected) {
		t.Errorf("gateway-0 = %v, expected %v", actual, expected)
	}
}

func TestFoundersAreAnOddNumberOnDistinctMachines(t *testing.T) {
	for _, test := range []struct{ brokers, machines, expected int }{{3, 0, 3}, {4, 0, 3}, {9, 0, 5}, {8, 4, 3}, {6, 3, 3}} {
		cluster := planCluster(t, Options{Brokers: test.brokers, Gateways: 1, Machines: test.machines})
		machines := map[string]bool{}
		for _, node := range cluster.Nodes {
			if founders := getFlagValue(node, "--bootstrap"); founders != "" {
				machines[node.Machine] = true
				if count := len(strings.Split(founders, ",")); count != test.expected {
					t.Errorf("%+v: node %s lists %d founders", test, node.Name, count)
				}
			}
		}
		if len(machines) != test.expected {
			t.Errorf("%+v: the founders are on %d machines", test, len(machines))
		}
	}
}

func TestValidateNamesTheValue(t *testing.T) {
	for expected, options := range map[string]Options{
		"brokers=2":       {Brokers: 2, Gateways: 1},
		"machines=2":      {Brokers: 3, Gateways: 1, Machines: 2},
		"replicas=4":      {Brokers: 5, Gateways: 1, Replicas: 4},
		"egress=0":        {Brokers: 3, Ingress: 1},
		"gateways=-1":     {Brokers: 3, Gateways: -1},
		"base port 65530": {Brokers: 3, Gateways: 1, BasePort: 65530},
	} {
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate() = %v, expected an error with %q", err, expected)
		}
	}
}

func TestStartFailsIfAnotherServerHasAnAdminPort(t *testing.T) {
	readyServer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer readyServer.Close()
	_, err := Start(t.Context(), Options{
		Binary: "false", Combined: 1, Replicas: 1,
		ConfigureNode: func(node *Node) { node.AdminAddress = readyServer.Listener.Addr().String() },
	})
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("Start() = %v, expected %v", err, syscall.EADDRINUSE)
	}
}

func TestEarlyExitIsReportedWithTheLog(t *testing.T) {
	requireLinux(t)
	exits := make(chan error, 1)
	node := &Node{
		NodeState:        NodeState{Name: "pinned", LogPath: filepath.Join(t.TempDir(), "log"), Command: []string{"sh", "-c", "echo cores=$(nproc); exit 3"}},
		CPUs:             []int{findUsableCPU(t)},
		onUnexpectedExit: func(_ *Node, err error) { exits <- err },
	}
	node.AdminAddress = planCluster(t, Options{Brokers: 3, Gateways: 1}).Nodes[0].AdminAddress
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	if err := node.WaitUntilReady(context.Background()); err == nil || !strings.HasSuffix(err.Error(), "cores=1") {
		t.Errorf("WaitUntilReady() = %v, expected an error that ends with the log, cores=1", err)
	}
	if err := <-exits; !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("OnUnexpectedExit received %v, expected exit status 3", err)
	}
}

// findUsableCPU returns the first CPU of this process's affinity.
func findUsableCPU(t *testing.T) (cpu int) {
	t.Helper()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	if _, err := fmt.Sscanf(list, "%d", &cpu); err != nil {
		t.Fatal(err)
	}
	return cpu
}

func TestProxyBlocksOneDirectionUntilHealed(t *testing.T) {
	requireLinux(t)
	cluster := planCluster(t, Options{Brokers: 3, Gateways: 1, PeerProxy: true})
	from, to := cluster.Nodes[0], cluster.Nodes[1]
	listener, err := net.Listen("tcp", getFlagValue(to, "--listen"))
	if err != nil {
		t.Fatalf("listen on a reserved port: %v", err)
	}
	defer listener.Close()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(getFlagValue(from, "--peer-source"))}}
	dialed, err := dialer.Dial("tcp", to.PeerAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()

	cluster.BlockTraffic(from, to)
	buffer := make([]byte, 4)
	_, sendError := io.WriteString(dialed, "ping")
	_, replyError := io.WriteString(accepted, "pong")
	_, readError := io.ReadFull(dialed, buffer)
	if err := errors.Join(sendError, replyError, readError, dialed.Close(), accepted.SetReadDeadline(time.Now().Add(100*time.Millisecond))); err != nil {
		t.Fatalf("use the open direction: %v", err)
	}
	if count, err := accepted.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read in the blocked direction = %d, %v, expected a timeout", count, err)
	}

	cluster.Heal()
	if err := accepted.SetReadDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	if data, err := io.ReadAll(accepted); string(data) != "ping" || err != nil {
		t.Errorf("read after Heal = %q, %v, expected the stalled bytes and the end of the stream", data, err)
	}
}
