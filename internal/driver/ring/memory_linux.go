package ring

import (
	"cmp"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether the operating system has sealed shared memory and abstract sockets.
const IsSupported = true

// createMemory returns an anonymous file that no process can resize. It is freed with its last mapping.
func createMemory() (descriptor int, err error) {
	descriptor, err = unix.MemfdCreate("hivelane-ring", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return -1, os.NewSyscallError("memfd_create", err)
	}
	err = unix.Ftruncate(descriptor, memoryBytes)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return -1, fmt.Errorf("size and seal shared memory: %w", err)
	}
	return descriptor, nil
}

// mapMemory refuses a file whose pages could vanish, since an access to such a page raises SIGBUS.
func mapMemory(descriptor int) ([]byte, error) {
	seals, err := unix.FcntlInt(uintptr(descriptor), unix.F_GET_SEALS, 0)
	if err != nil {
		return nil, fmt.Errorf("read the seals of shared memory: %w", err)
	}
	if seals&unix.F_SEAL_SHRINK == 0 {
		return nil, fmt.Errorf("shared memory has seals %#x, expected F_SEAL_SHRINK", seals)
	}
	var file unix.Stat_t
	if err := unix.Fstat(descriptor, &file); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	// No file of huge pages, which can run out, has this size.
	if file.Size != memoryBytes {
		return nil, fmt.Errorf("shared memory has %d bytes, expected %d", file.Size, memoryBytes)
	}
	memory, err := unix.Mmap(descriptor, 0, memoryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, os.NewSyscallError("mmap", err)
}

// getPeerUser returns the effective user ID of the process at the other end of socket.
func getPeerUser(socket *net.UnixConn) (int, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, err
	}
	var credentials *unix.Ucred
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		credentials, optionErr = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = cmp.Or(err, optionErr); err != nil {
		return -1, fmt.Errorf("read the peer's credentials: %w", err)
	}
	return int(credentials.Uid), nil
}
