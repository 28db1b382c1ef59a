// Package devclustertest runs real hivelane processes in tests. It builds the binary once per test
// package, with the race detector if the test has it, and fails a test whose nodes crash or race.
//
// A package that uses it declares:
//
//	func TestMain(m *testing.M) { devclustertest.Main(m) }
package devclustertest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const (
	startTimeout = time.Minute
	// defaultShardCount keeps a cluster with the race detector usable on two cores.
	defaultShardCount = 32
	maxReportBytes    = 8 << 10
)

// crashMarkers start the reports of the race detector and of the Go runtime.
var crashMarkers = []string{"WARNING: DATA RACE", "panic: ", "fatal error: "}

var buildDirectory string

// Main runs the tests and removes the binary.
func Main(m *testing.M) {
	directory, err := os.MkdirTemp("", "hivelane-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	buildDirectory = directory
	m.Run()
}

var buildOnce = sync.OnceValues(func() (string, error) {
	path := filepath.Join(buildDirectory, "hivelane")
	// In another module that requires this one, its own directory has the complete list of dependencies.
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/hivelane/hivelane").Output()
	if err != nil {
		return "", fmt.Errorf("locate the hivelane module: %w", err)
	}
	// Without the profile, the build shares its compiled packages with the test.
	arguments := []string{"build", "-C", string(bytes.TrimSpace(moduleDirectory)), "-pgo=off", "-o", path}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, "./cmd/hivelane")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build hivelane: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the hivelane binary.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if buildDirectory == "" {
		t.Fatal("TestMain must call devclustertest.Main")
	}
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster that ends with the test. It sets Binary, Directory and OnUnexpectedExit, and
// Shards defaults to 32. If the test fails, it logs the end of each node's log.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Binary, options.Directory = BuildBinary(t), t.TempDir()
	options.Shards = cmp.Or(options.Shards, defaultShardCount)
	options.OnUnexpectedExit = func(_ *devcluster.Node, err error) { t.Error(err) }
	var nodes []*devcluster.Node
	configureNode := options.ConfigureNode
	options.ConfigureNode = func(node *devcluster.Node) {
		nodes = append(nodes, node)
		// By default, a process with the race detector sleeps for 1 s before it exits.
		node.Environment = append(node.Environment, "GORACE=atexit_sleep_ms=0")
		if configureNode != nil {
			configureNode(node)
		}
	}
	t.Cleanup(func() { checkLogs(t, nodes) })

	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close the cluster: %v", err)
		}
	})
	return cluster
}

func checkLogs(t testing.TB, nodes []*devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		if err != nil {
			t.Errorf("read the log of node %s: %v", node.Name, err)
		}
		for _, marker := range crashMarkers {
			if start := bytes.Index(log, []byte(marker)); start >= 0 {
				t.Errorf("node %s reported:\n%s", node.Name, log[start:min(len(log), start+maxReportBytes)])
			}
		}
	}
	if t.Failed() {
		for _, node := range nodes {
			t.Logf("end of the log of node %s:\n%s", node.Name, node.ReadLogTail())
		}
	}
}
