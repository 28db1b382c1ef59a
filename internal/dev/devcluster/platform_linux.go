package devcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/affinity"
)

// startChild starts command on cpus, so that it is killed when the calling thread ends. The child has
// its own process group, so a terminal's Ctrl-C reaches only the supervisor.
func startChild(command *exec.Cmd, cpus []int) error {
	if err := affinity.PinThread(cpus); err != nil {
		return err
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command.Start()
}

// reservePort binds a loopback port, or any free one for 0, without listening. Until the reservation is closed, the kernel
// gives the port to no other socket by itself, but a listener with SO_REUSEADDR can ask for it. So
// the port stays the node's even while the node is dead, and connections to it are refused.
func reservePort(requestedPort int) (port int, reservation io.Closer, err error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	// SO_REUSEADDR is set after the bind, so that the kernel picks a port that no socket shares.
	err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: requestedPort})
	if err == nil {
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	var address unix.Sockaddr
	if err == nil {
		address, err = unix.Getsockname(descriptor)
	}
	if err != nil {
		socket.Close()
		return 0, nil, fmt.Errorf("reserve a port: %w", err)
	}
	return address.(*unix.SockaddrInet4).Port, socket, nil
}
