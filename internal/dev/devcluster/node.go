package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/textfile"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	// A slow start is polled less often, at this fraction of its duration, since it is probably short of CPU time.
	readinessPollDivisor = 20
	// adminTimeout exceeds the time for which a host waits for one of its nodes.
	adminTimeout     = 4 * time.Second
	logTailLineCount = 30
)

var errNotStarted = errors.New("the node was never started")

// NodeState is a node's entry in the state file.
type NodeState struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Machine string   `json:"machine"`
	Zone    string   `json:"zone,omitempty"`
	// PID is set only in a state file. Node.GetPID returns the current one.
	PID           int    `json:"pid"`
	ClientAddress string `json:"client_address,omitempty"`
	AdminAddress  string `json:"admin_address"`
	MQTTAddress   string `json:"mqtt_address,omitempty"`
	WebSocketURL  string `json:"websocket_url,omitempty"`
	// PeerAddress is the address that other nodes dial, and that --join takes.
	PeerAddress   string `json:"peer_address"`
	DataDirectory string `json:"data_directory"`
	// LogPath is the file that collects the output of every start.
	LogPath string `json:"log_path"`
	// Command starts the node. Of two flags with the same name, the last one counts.
	Command []string `json:"command"`
}

// HasRole reports whether the node has role.
func (s *NodeState) HasRole(role string) bool {
	return slices.Contains(s.Roles, role)
}

// Node is one supervised process and its restarts. Its fields may be changed only while it is stopped.
type Node struct {
	NodeState
	// CoreCount is the number of node processes of a host, and 0 for a single node.
	CoreCount int
	// CPUs, if not empty, are the only cores that the process runs on. Linux only.
	CPUs []int
	// Environment holds additional KEY=VALUE pairs.
	Environment []string

	networkArguments []string
	// adminTLS is nil if the admin port speaks plain HTTP.
	adminTLS *tls.Config
	// initialLogBytes is the size of the log that an earlier cluster has left.
	initialLogBytes  int64
	adminToken       string
	onUnexpectedExit func(node *Node, err error)
	// proxy is nil without Options.PeerProxy.
	proxy *peerProxy

	startMutex sync.Mutex // Serializes Start.
	process    atomic.Pointer[process]
}

// process is one start of a node.
type process struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
	// exitError is the result of Wait, valid once exited is closed.
	exitError error
}

func (n *Node) useCredentials(directory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	authority, err := textfile.Read(filepath.Join(directory, auth.ClientCAPath))
	if err != nil {
		return fmt.Errorf("%s is not a directory from `hivelane credentials`: %w", directory, err)
	}
	tokens, err := textfile.Read(filepath.Join(directory, auth.AdminTokenPath))
	if err != nil {
		return err
	}
	n.adminToken, _, _ = strings.Cut(strings.TrimSpace(string(tokens)), "\n")
	n.adminToken = strings.TrimSpace(n.adminToken)
	n.adminTLS = &tls.Config{RootCAs: x509.NewCertPool()}
	n.adminTLS.RootCAs.AppendCertsFromPEM(authority)
	n.Command = append(n.Command, "--credentials", filepath.Join(directory, auth.NodeDirectory))
	n.WebSocketURL = strings.Replace(n.WebSocketURL, "ws:", "wss:", 1)
	return nil
}

// GetAdminURL returns the URL of the admin port, without a path.
func (n *Node) GetAdminURL() string {
	if n.adminTLS != nil {
		return "https://" + n.AdminAddress
	}
	return "http://" + n.AdminAddress
}

// Start starts the node with its existing data directory, and does not wait until it is ready.
func (n *Node) Start() error {
	n.startMutex.Lock()
	defer n.startMutex.Unlock()
	if n.IsRunning() {
		return fmt.Errorf("start node %s: it is running with PID %d", n.Name, n.GetPID())
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	defer logFile.Close()

	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if n.IsHost() {
		// This makes stdout a pipe, which the children inherit and never write. Wait returns when all have closed it.
		command.Stdout = io.Discard
	}
	command.Env = slices.Concat(os.Environ(), n.Environment)
	started := make(chan error)
	go n.superviseProcess(&process{command: command, exited: make(chan struct{})}, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	return nil
}

func (n *Node) superviseProcess(p *process, started chan<- error) {
	// A child inherits its CPU affinity from the thread that starts it, and on Linux it dies with that
	// thread. The thread is never unlocked, so it ends with this goroutine.
	runtime.LockOSThread()
	if err := startChild(p.command, n.CPUs); err != nil {
		started <- err
		return
	}
	n.process.Store(p)
	started <- nil
	p.exitError = p.command.Wait()
	if !p.isExitExpected.Load() && n.onUnexpectedExit != nil {
		n.onUnexpectedExit(n, fmt.Errorf("node %s ended (%s)", n.Name, p.command.ProcessState))
	}
	close(p.exited)
}

// IsRunning reports whether the node's process exists, paused or not.
func (n *Node) IsRunning() bool {
	p := n.process.Load()
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// GetPID returns the process ID of the latest start, or 0.
func (n *Node) GetPID() int {
	if p := n.process.Load(); p != nil {
		return p.command.Process.Pid
	}
	return 0
}

// Kill sends SIGKILL and waits for the exit. It does nothing to a stopped node.
func (n *Node) Kill() error {
	p := n.process.Load()
	if p == nil {
		return nil
	}
	p.isExitExpected.Store(true)
	if err := n.sendSignal(syscall.SIGKILL); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return nil
}

// signalExit sends a signal after which the exit of the node's process is expected, and returns that process.
func (n *Node) signalExit(signal syscall.Signal) (*process, error) {
	p := n.process.Load()
	if p == nil {
		return nil, fmt.Errorf("stop node %s: %w", n.Name, errNotStarted)
	}
	p.isExitExpected.Store(true)
	return p, n.SignalSupervisor(signal)
}

// Terminate sends SIGTERM and waits for the exit. It fails if the exit code is not 0, or if ctx ends
// first, in which case it kills the node.
func (n *Node) Terminate(ctx context.Context) error {
	p, err := n.signalExit(syscall.SIGTERM)
	if err != nil {
		return err
	}
	select {
	case <-p.exited:
		if p.exitError != nil {
			return fmt.Errorf("terminate node %s: %w", n.Name, p.exitError)
		}
		return nil
	case <-ctx.Done():
		return errors.Join(fmt.Errorf("terminate node %s: %w", n.Name, ctx.Err()), n.Kill())
	}
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

// sendSignal signals every process of the node or host.
func (n *Node) sendSignal(signal syscall.Signal) error {
	if !n.IsHost() || !n.IsRunning() {
		return n.SignalSupervisor(signal)
	}
	if err := syscall.Kill(-n.GetPID(), signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %q to host %s: %w", signal, n.Name, err)
	}
	return nil
}

// SignalSupervisor signals only the process that Command has started.
func (n *Node) SignalSupervisor(signal syscall.Signal) error {
	err := errNotStarted
	if p := n.process.Load(); p != nil {
		err = p.command.Process.Signal(signal)
	}
	if err != nil {
		return fmt.Errorf("send signal %q to node %s: %w", signal, n.Name, err)
	}
	return nil
}

// WaitUntilReady polls /readyz until it succeeds. It fails at once if the process ends.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	p := n.process.Load()
	if p == nil {
		return fmt.Errorf("wait for node %s: %w", n.Name, errNotStarted)
	}
	for start := time.Now(); ; {
		err := n.CheckReadiness(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-p.exited:
			return fmt.Errorf("node %s ended before it was ready (%s):\n%s", n.Name, p.command.ProcessState, n.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("wait for node %s: %w: %w", n.Name, context.Cause(ctx), err)
		case <-time.After(max(readinessPollInterval, time.Since(start)/readinessPollDivisor)):
		}
	}
}

// CheckReadiness asks /readyz once and returns the reason why the node is not ready.
func (n *Node) CheckReadiness(ctx context.Context) error {
	// The request outlives ctx, so that the last error of a wait is the node's reason and not a timeout.
	_, err := n.FetchAdminPath(context.WithoutCancel(ctx), "/readyz")
	return err
}

// FetchAdminPath returns the body of a successful GET on the admin port.
func (n *Node) FetchAdminPath(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return n.callAdmin(ctx, http.MethodGet, path, nil)
}

func (n *Node) callAdmin(ctx context.Context, method, path string, requestBody io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.GetAdminURL()+path, requestBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.adminToken)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: n.adminTLS, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", path, bytes.TrimSpace(body))
	}
	return body, err
}

// ReadLogTail returns the last lines of the node's log, for an error report.
func (n *Node) ReadLogTail() string {
	data, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := slices.Collect(bytes.Lines(data))
	return string(bytes.TrimSpace(bytes.Join(lines[max(0, len(lines)-logTailLineCount):], nil)))
}
