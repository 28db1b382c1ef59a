// Package worker starts generator processes, for a coordinator on the same host or on another.
//
// A generator process serves its coordinator on an inherited socket. A worker is a server that hands each
// authenticated TCP connection to a new generator process. It starts only its own executable, with fixed
// arguments: a coordinator chooses the workload and the servers' addresses, never a command or a file.
package worker

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/host"
	nodehost "github.com/hivelane/hivelane/internal/node/host"
)

const (
	// inheritedDescriptor is the first of exec.Cmd.ExtraFiles.
	inheritedDescriptor = 3
	handshakeTimeout    = 10 * time.Second
	challengeBytes      = 32

	priorityForeground = 0
	priorityBackground = 1
	replyAccepted      = 1
)

// ServeInheritedSocket is the main function of a generator process.
func ServeInheritedSocket() error {
	connection, err := convertToConnection(os.NewFile(inheritedDescriptor, "coordinator socket"))
	if err != nil {
		return err
	}
	// The state of a phone is cold whenever a message arrives, so page walks are much of the cost of a read.
	nodehost.RequestHugePageHeap()
	return generator.Serve(connection)
}

func convertToConnection(socket *os.File) (net.Conn, error) {
	defer socket.Close()
	return net.FileConn(socket)
}

// startGenerator closes socket. arguments must run ServeInheritedSocket.
func startGenerator(arguments []string, socket *os.File, scheduling host.Scheduling) (*host.Process, error) {
	defer socket.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	command.Stderr, command.ExtraFiles = os.Stderr, []*os.File{socket}
	return host.StartProcess(command, scheduling)
}

// StartLocalGenerator starts a generator process on this host and returns the connection to it.
func StartLocalGenerator(arguments []string, scheduling host.Scheduling) (net.Conn, *host.Process, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create a socket pair: %w", err)
	}
	childSocket := os.NewFile(uintptr(descriptors[1]), "coordinator socket")
	connection, err := convertToConnection(os.NewFile(uintptr(descriptors[0]), "generator socket"))
	if err != nil {
		childSocket.Close()
		return nil, nil, err
	}
	process, err := startGenerator(arguments, childSocket, scheduling)
	if err != nil {
		connection.Close()
		return nil, nil, err
	}
	return connection, process, nil
}

// signChallenge proves knowledge of the token without sending it.
func signChallenge(token string, challenge []byte) []byte {
	signer := hmac.New(sha256.New, []byte(token))
	signer.Write(challenge)
	return signer.Sum(nil)
}

// Serve accepts coordinators until ctx ends, and then kills its generator processes.
func Serve(ctx context.Context, listener *net.TCPListener, token string, arguments []string, logger *slog.Logger) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		sessions.Go(func() {
			process, err := acceptCoordinator(connection, token, arguments)
			if err != nil {
				logger.Warn("coordinator rejected", "address", connection.RemoteAddr(), "error", err)
				return
			}
			defer context.AfterFunc(ctx, process.Kill)()
			<-process.Exited
		})
	}
}

func acceptCoordinator(connection *net.TCPConn, token string, arguments []string) (*host.Process, error) {
	defer connection.Close()
	challenge, response := make([]byte, challengeBytes), make([]byte, sha256.Size+1)
	rand.Read(challenge)
	if err := exchangeBytes(connection, challenge, response); err != nil {
		return nil, err
	}
	if !hmac.Equal(response[:sha256.Size], signChallenge(token, challenge)) {
		return nil, errors.New("wrong token")
	}
	if err := exchangeBytes(connection, []byte{replyAccepted}, nil); err != nil {
		return nil, err
	}
	socket, err := connection.File()
	if err != nil {
		return nil, err
	}
	return startGenerator(arguments, socket, host.Scheduling{IsBackground: response[sha256.Size] == priorityBackground})
}

// exchangeBytes writes output and then fills input, within the handshake timeout.
func exchangeBytes(connection net.Conn, output, input []byte) error {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(output); err != nil {
		return err
	}
	if _, err := io.ReadFull(connection, input); err != nil {
		return err
	}
	return connection.SetDeadline(time.Time{})
}

// Dial makes the worker at address start a generator process, and returns the connection to it.
func Dial(ctx context.Context, address, token string, isBackground bool) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to worker: %w", err)
	}
	priority, challenge := byte(priorityForeground), make([]byte, challengeBytes)
	if isBackground {
		priority = priorityBackground
	}
	if err = exchangeBytes(connection, nil, challenge); err == nil {
		if err = exchangeBytes(connection, append(signChallenge(token, challenge), priority), make([]byte, 1)); errors.Is(err, io.EOF) {
			err = errors.New("the worker rejected the token")
		}
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("handshake with worker %s: %w", address, err)
	}
	return connection, nil
}
