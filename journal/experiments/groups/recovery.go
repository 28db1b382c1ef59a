package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

var profileDuration = flag.Duration("profile", 0, "write CPU profiles of this length after the fault to -directory")

// printPauses prints the longest wait of the median group, of the group at 90%, and of the last one.
func printPauses(services []*service) {
	waitUntilHandled(services...)
	var pauses []time.Duration
	for _, s := range services {
		s.mutex.Lock()
		pauses = append(pauses, slices.Max(s.waits).Round(time.Millisecond))
		s.mutex.Unlock()
	}
	slices.Sort(pauses)
	fmt.Printf("pause_p50=%s pause_p90=%s ", pauses[len(pauses)/2], pauses[len(pauses)*9/10])
	printWaits(services...)
}

// startProfiles covers the clients and the nodes of hosts.
func startProfiles(hosts ...*devcluster.Node) {
	if *profileDuration == 0 {
		return
	}
	file, err := os.Create(filepath.Join(*directory, "clients.pprof"))
	check(err)
	check(pprof.StartCPUProfile(file))
	time.AfterFunc(*profileDuration, pprof.StopCPUProfile)
	for _, host := range hosts {
		go func() {
			url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", host.GetAdminURL(), profileDuration.Seconds())
			response, err := http.Get(url)
			check(err)
			defer response.Body.Close()
			profile, err := io.ReadAll(response.Body)
			check(err)
			check(os.WriteFile(filepath.Join(*directory, host.Name+".pprof"), profile, 0o600))
		}()
	}
}

func measureFailover() {
	services := startServices()
	time.AfterFunc(4*time.Second, func() {
		startProfiles(cluster.Nodes[0], cluster.Nodes[2])
		_, err := devcluster.Fault{Kind: devcluster.FaultKillNode}.Start(context.Background(), cluster.Nodes[1])
		check(err)
	})
	publishFor(12*time.Second, true)
	printPauses(services)
}

// measureRestart publishes again once all hosts are ready.
func measureRestart() {
	ctx, services := context.Background(), startServices()
	publishFor(3*time.Second, true)
	waitUntilHandled(services...)
	check(cluster.ShutDown(ctx))
	startedAt := time.Now()
	for _, host := range cluster.Nodes {
		check(host.Start())
	}
	check(cluster.WaitUntilReady(ctx))
	fmt.Printf("ready=%s ", time.Since(startedAt).Round(time.Millisecond))
	startProfiles(cluster.Nodes...)
	publishFor(8*time.Second, true)
	fmt.Printf("scans=%.0f ", sumMetric("hivelane_broker_fetches_total", cluster.Nodes...))
	printPauses(services)
}
