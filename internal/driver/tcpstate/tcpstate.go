// Package tcpstate describes the kernel's state of a TCP socket as key=value pairs, for logs.
package tcpstate

import "net"

// DescribeConn is Describe for a connection that the runtime owns.
func DescribeConn(socket *net.TCPConn) (description string) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { description = Describe(int(descriptor), 0) })
	}
	if err != nil {
		return err.Error()
	}
	return description
}
