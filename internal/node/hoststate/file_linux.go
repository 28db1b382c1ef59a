package hoststate

import (
	"os"

	"golang.org/x/sys/unix"
)

func createAnonymousFile() (*os.File, error) {
	const name = "hivelane-host"
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}
