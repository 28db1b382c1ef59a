package devclustertest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const proxyStartTimeout = time.Minute

// Proxy is a running nginx or HAProxy. It listens on Unix sockets, which need no free port.
type Proxy struct {
	directory string
	process   *os.Process
}

// StartProxy runs program until the test ends. arguments are followed by the path of config, in which DIRECTORY stands
// for the directory of the sockets. Outside CI, the test is skipped if program is not installed.
func StartProxy(t *testing.T, config string, program string, arguments ...string) Proxy {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	directory, err := os.MkdirTemp("", "proxy") // The path of t.TempDir can be too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	path := filepath.Join(directory, "config")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(config, "DIRECTORY", directory)), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), program, append(arguments, path)...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return Proxy{directory, command.Process}
}

// Signal sends signal to the proxy's process.
func (p Proxy) Signal(signal os.Signal) error { return p.process.Signal(signal) }

// Dial connects to DIRECTORY/socketName, and waits for the proxy to listen there.
func (p Proxy) Dial(socketName string) (net.Conn, error) {
	for deadline := time.Now().Add(proxyStartTimeout); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("unix", filepath.Join(p.directory, socketName))
		if err == nil || time.Now().After(deadline) {
			return conn, err
		}
	}
}
