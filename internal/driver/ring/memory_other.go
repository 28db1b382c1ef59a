//go:build !linux

package ring

import (
	"errors"
	"net"
)

// IsSupported reports whether the operating system has sealed shared memory and abstract sockets.
const IsSupported = false

func createMemory() (int, error) { return -1, errors.ErrUnsupported }

func mapMemory(int) ([]byte, error) { return nil, errors.ErrUnsupported }

func getPeerUser(*net.UnixConn) (int, error) { return -1, errors.ErrUnsupported }
