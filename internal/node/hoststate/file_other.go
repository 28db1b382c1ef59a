//go:build !linux

package hoststate

import "os"

func createAnonymousFile() (*os.File, error) {
	file, err := os.CreateTemp("", "hivelane-host-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
