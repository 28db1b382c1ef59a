// Command hardtraffic runs valid but unfavorable traffic against three real hosts, and checks every answer. Each phase
// prints its duration, the hosts' CPU time and memory, and the latency of a light client beside it.
//
//	unshare --net sh -c 'ip link set lo up; taskset -c 3 hardtraffic -cpus 0,1,2 -scale 4 retained'
//
// The light client's figures are its median, p99 and longest latency. The command exits with 1 after a wrong answer, a
// gap or a failed publish of that client, and with 2 if the run could not be completed. journal/hard-traffic.md has
// the results.
package main

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var (
	binaryPath  = flag.String("binary", "bin/hivelane", "hivelane binary")
	cpuList     = flag.String("cpus", "0,1,2", "one CPU for each of the three hosts")
	scale       = flag.Int("scale", 1, "multiplier of the case's size")
	memoryLimit = flag.String("memory-limit", "4GiB", "memory limit of each host")
	killPhase   = flag.String("kill", "", "phase in which host 0 is killed and restarted")
	killDelay   = flag.Duration(
		"kill-delay",
		500*time.Millisecond,
		"time from the start of that phase to the kill",
	)
	profileDirectory = flag.String("profiles", "", "directory for each phase's CPU profiles")
	profileSeconds   = flag.Int("profile-seconds", 3, "length of each CPU profile")
	runTimeout       = flag.Duration("timeout", 100*time.Second, "time limit of the run")
	isBystander      = flag.Bool("bystander", false, "internal: run the light client")
)

var wrongAnswerCount atomic.Int64

// reportWrongAnswer records a broken promise, and prints the first ones.
func reportWrongAnswer(format string, arguments ...any) {
	if wrongAnswerCount.Add(1) <= 5 {
		fmt.Printf("WRONG: "+format+"\n", arguments...)
	}
}

// abortOnError ends a run that cannot be completed. The hosts end with this process.
func abortOnError(err error) {
	if err != nil {
		fmt.Println("INCOMPLETE:", err)
		exitRun(2)
	}
}

func main() {
	flag.Parse()
	if *isBystander {
		runBystander()
		return
	}
	selected, isKnown := trafficCases[flag.Arg(0)]
	if !isKnown {
		abortOnError(fmt.Errorf("case %q is not one of %s", flag.Arg(0),
			strings.Join(slices.Sorted(maps.Keys(trafficCases)), ", ")))
	}
	debug.SetGCPercent(200)
	fmt.Printf("== %s at scale %d\n", flag.Arg(0), *scale)
	startCluster(selected.hostFlags)
	time.AfterFunc(*runTimeout, func() {
		printPhase()
		abortOnError(fmt.Errorf("timeout of %v passed", *runTimeout))
	})
	selected.run()
	waitForRepair()
	if wrongAnswerCount.Load() > 0 {
		fmt.Println("wrong answers:", wrongAnswerCount.Load())
		exitRun(1)
	}
	exitRun(0)
}
