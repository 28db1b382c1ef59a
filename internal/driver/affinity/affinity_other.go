//go:build !linux

package affinity

import "errors"

// ListCPUs returns nothing, because only Linux pins threads.
func ListCPUs() ([]int, error) { return nil, nil }

func setCPUs([]int) error { return errors.ErrUnsupported }
