package raftstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// A Store's directory has one empty marker file, which each change renames. A backup that is restored over the
// directory brings its own marker back, and so shows that the files have lost changes.
const markerPrefix = "marker-"

func drawMarkerPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf("%s%016x", markerPrefix, rand.Uint64()))
}

func listMarkers(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), markerPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

func checkMarkers(directory string) error {
	paths, err := listMarkers(directory)
	if len(paths) > 1 {
		return fmt.Errorf("%w: a backup was restored over %s", ErrDamaged, directory)
	}
	return err
}

// createMarker replaces all markers in directory.
func (a *attachment) createMarker(directory string) error {
	paths, err := listMarkers(directory)
	for _, path := range paths {
		// A power loss must not leave both an old marker and the new one.
		err = errors.Join(err, os.Remove(path), SyncPath(directory))
	}
	if err != nil {
		return err
	}
	a.markerPath = drawMarkerPath(directory)
	return os.WriteFile(a.markerPath, nil, 0o600)
}

func (a *attachment) renameMarker() error {
	previousPath := a.markerPath
	a.markerPath = drawMarkerPath(filepath.Dir(previousPath))
	return os.Rename(previousPath, a.markerPath)
}
