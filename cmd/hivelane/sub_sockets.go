package main

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// sharedSockets has the open sockets of a group's member, which its watchdogs inherit. A gateway moves the member's
// topics when its connection ends, and after the death of this process that must wait until the commands are killed.
type sharedSockets struct {
	// mutex guards files.
	mutex sync.Mutex
	files []*os.File
}

// sharedStream is a connection whose socket is in sharedSockets.
type sharedStream struct {
	*net.TCPConn
	sockets *sharedSockets
	file    *os.File
}

// shareStream is a streamwrapper.Func.
func (s *sharedSockets) shareStream(stream net.Conn) (net.Conn, error) {
	shared := &sharedStream{TCPConn: stream.(*net.TCPConn), sockets: s}
	var err error
	if shared.file, err = duplicateSocket(shared.TCPConn); err != nil {
		stream.Close()
		return nil, fmt.Errorf("duplicate the socket for the commands' watchdogs: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, shared.file)
	return shared, nil
}

// duplicateSocket does not use stream.File, with which the start of a process would make the socket blocking.
func duplicateSocket(stream *net.TCPConn) (*os.File, error) {
	raw, err := stream.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, err); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "socket"), nil
}

// startProcess starts process with the sockets after its ExtraFiles.
func (s *sharedSockets) startProcess(process *exec.Cmd) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	process.ExtraFiles = slices.Concat(process.ExtraFiles, s.files)
	return process.Start()
}

// Close ends the connection although watchdogs may still have its socket.
func (s *sharedStream) Close() error {
	// These fail only if the connection has ended already.
	_, _ = s.CloseWrite(), s.CloseRead()
	s.sockets.mutex.Lock()
	defer s.sockets.mutex.Unlock()
	s.sockets.files = slices.DeleteFunc(s.sockets.files, func(file *os.File) bool { return file == s.file })
	return cmp.Or(s.TCPConn.Close(), s.file.Close())
}
