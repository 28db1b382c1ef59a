package eventloop

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/tcpack"
)

// bindListener returns a non-blocking listener for clients, which the runtime does not poll.
func bindListener(ctx context.Context, address string, reusePort bool) (descriptor int, boundAddress string, err error) {
	socket, err := listenTCP(ctx, address, func(descriptor int) error {
		if reusePort {
			if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
				return err
			}
		}
		return configureClientListener(descriptor)
	})
	if err != nil {
		return -1, "", err
	}
	boundAddress = socket.Addr().String()
	if descriptor, err = detachSocket(socket, duplicateDescriptor); err != nil {
		return -1, "", fmt.Errorf("listen on %s: %w", boundAddress, err)
	}
	tcpack.DelayAcknowledgments(descriptor)
	return descriptor, boundAddress, nil
}

// BindSharedListener returns a listener for child processes to inherit as ListenerConfig.InheritedDescriptor.
func BindSharedListener(address string, reusePort bool) (file *os.File, boundAddress string, err error) {
	descriptor, boundAddress, err := bindListener(context.Background(), address, reusePort)
	if err != nil {
		return nil, "", err
	}
	// The runtime would poll a file that is non-blocking at its creation, and each client would wake this process.
	_ = unix.SetNonblock(descriptor, false) // These calls fail only for a closed descriptor.
	file = os.NewFile(uintptr(descriptor), boundAddress)
	_ = unix.SetNonblock(descriptor, true)
	return file, boundAddress, nil
}
