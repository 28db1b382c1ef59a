//go:build !linux

package affinity

import "errors"

// ListCPUs returns nothing, because only Linux pins threads.
func ListCPUs() ([]int, error) { return nil, nil }

// ListProcessCPUs is ListCPUs for the main thread of another process.
func ListProcessCPUs(int) ([]int, error) { return nil, nil }

func setCPUs([]int) error { return errors.ErrUnsupported }
