//go:build !linux

package devcluster

import (
	"io"
	"net"
	"os/exec"
	"syscall"

	"github.com/hivelane/hivelane/internal/driver/affinity"
)

// startChild starts command so that it ends with this process. Only Linux has a parent death signal,
// so here the node watches a pipe that the kernel closes.
func startChild(command *exec.Cmd, cpus []int) error {
	if err := affinity.PinThread(cpus); err != nil {
		return err
	}
	// command keeps the pipe open until Wait returns.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	command.Env = append(command.Env, "HIVELANE_EXIT_ON_STDIN_CLOSE=true")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Start()
}

// reservePort returns a port that was free: requestedPort, or any for 0.
// BSD sockets cannot share an address by SO_REUSEADDR, so
// nothing holds the port; the kernel's sequential allocation makes a collision unlikely.
func reservePort(requestedPort int) (port int, reservation io.Closer, err error) {
	listener, err := net.Listen("tcp", formatLoopbackAddress(requestedPort))
	if err != nil {
		return 0, nil, err
	}
	return listener.Addr().(*net.TCPAddr).Port, io.NopCloser(nil), listener.Close()
}
