package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/client"
)

const hostCount = 3

// cluster holds the processes of the run.
var cluster struct {
	sync.Mutex
	directory string
	hostFlags []string
	hosts     [hostCount]*exec.Cmd
	helpers   []*exec.Cmd
	// restarted is closed once the killed host runs again, and is nil without a kill.
	restarted chan struct{}
}

func getAddress(hostIndex, port int) string { return fmt.Sprintf("127.0.55.%d:%d", hostIndex+1, port) }

func startHost(hostIndex int) {
	name := fmt.Sprint("host", hostIndex)
	command := exec.Command(
		"taskset",
		slices.Concat([]string{"-c", strings.Split(*cpuList, ",")[hostIndex], *binaryPath,
			"serve", "--cores", "1", "--spin", "off", "--machine", name, "--listen", getAddress(hostIndex, 7404),
			"--bootstrap", getAddress(0, 7404) + "," + getAddress(1, 7404) + "," + getAddress(2, 7404),
			"--data-dir", filepath.Join(cluster.directory, name), "--memory-limit", *memoryLimit}, cluster.hostFlags)...)
	logFile, err := os.OpenFile(
		filepath.Join(cluster.directory, name+".log"),
		os.O_CREATE|os.O_APPEND|os.O_WRONLY,
		0o600,
	)
	abortOnError(err)
	defer logFile.Close()
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	abortOnError(command.Start())
	cluster.Lock()
	defer cluster.Unlock()
	cluster.hosts[hostIndex] = command
}

func killHost(hostIndex int) {
	cluster.Lock()
	host := cluster.hosts[hostIndex]
	cluster.hosts[hostIndex] = nil
	cluster.Unlock()
	if host != nil {
		killProcessTree(host)
	}
}

func killProcessTree(command *exec.Cmd) {
	for _, processID := range listProcesses(command.Process.Pid) {
		_ = syscall.Kill(processID, syscall.SIGKILL) // It may have exited with its parent.
	}
	_ = command.Wait() // The error is the signal.
}

// startHelper starts a process that ends with the run.
func startHelper(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	abortOnError(command.Start())
	cluster.helpers = append(cluster.helpers, command)
}

// listProcesses returns processID and its descendants, each parent before its children.
func listProcesses(processID int) []int {
	processIDs := []int{processID}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(text)) {
			childID, _ := strconv.Atoi(field)
			processIDs = append(processIDs, listProcesses(childID)...)
		}
	}
	return processIDs
}

func runOperatorCommand(arguments ...string) string {
	output, err := exec.Command(*binaryPath, append(arguments, "--admin", getAddress(1, 7401))...).CombinedOutput()
	if err != nil {
		abortOnError(fmt.Errorf("hivelane %v: %w: %s", arguments, err, output))
	}
	return string(output)
}

func startCluster(hostFlags []string) {
	var err error
	cluster.directory, err = os.MkdirTemp("", "hardtraffic")
	abortOnError(err)
	cluster.hostFlags = hostFlags
	for hostIndex := range hostCount {
		startHost(hostIndex)
	}
	runOperatorCommand("status", "--wait")
	startBystander()
}

func restartHost(hostIndex int) {
	killHost(hostIndex)
	time.Sleep(2 * time.Second)
	startHost(hostIndex)
}

// waitForRepair times the rest of the repair that follows a kill.
func waitForRepair() {
	if cluster.restarted != nil {
		<-cluster.restarted
		runPhase("repair", 1, func() { runOperatorCommand("status", "--wait") })
	}
}

func exitRun(exitCode int) {
	for _, helper := range cluster.helpers {
		killProcessTree(helper)
	}
	for hostIndex := range hostCount {
		killHost(hostIndex)
		name := fmt.Sprint("host", hostIndex, ".log")
		if *profileDirectory != "" {
			_ = os.Rename(filepath.Join(cluster.directory, name), filepath.Join(*profileDirectory, name)) // Best effort.
		}
	}
	_ = os.RemoveAll(cluster.directory) // Best effort.
	os.Exit(exitCode)
}

// connectClient connects to the host with the index clientIndex modulo hostCount, and lists the others for a failover.
func connectClient(clientIndex int, options ...client.Option) *client.Conn {
	conn, err := client.Connect(
		context.Background(),
		listGateways(),
		append(options, preferHost(clientIndex%hostCount))...)
	abortOnError(err)
	return conn
}

// readUsage returns the CPU time of a host and the peak resident bytes of its largest process.
func readUsage(hostIndex int) (cpuTime time.Duration, peakBytes int) {
	cluster.Lock()
	host := cluster.hosts[hostIndex]
	cluster.Unlock()
	if host == nil {
		return 0, 0
	}
	for _, processID := range listProcesses(host.Process.Pid) {
		processTime, processBytes := readProcessUsage(processID)
		cpuTime, peakBytes = cpuTime+processTime, max(peakBytes, processBytes)
	}
	return cpuTime, peakBytes
}

func readProcessUsage(processID int) (cpuTime time.Duration, peakBytes int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		userTicks, _ := strconv.Atoi(fields[13])
		systemTicks, _ := strconv.Atoi(fields[14])
		cpuTime = time.Duration(userTicks+systemTicks) * 10 * time.Millisecond
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if _, rest, isFound := strings.Cut(string(status), "VmHWM:"); isFound {
		kibibytes, _ := strconv.Atoi(strings.Fields(rest)[0])
		peakBytes = kibibytes << 10
	}
	return cpuTime, peakBytes
}

func saveProfile(hostIndex int, phaseName string) {
	response, err := http.Get(
		fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", getAddress(hostIndex, 7401), *profileSeconds),
	)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if profile, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		abortOnError(
			os.WriteFile(filepath.Join(*profileDirectory, fmt.Sprint(phaseName, hostIndex, ".pprof")), profile, 0o600),
		)
	}
}
