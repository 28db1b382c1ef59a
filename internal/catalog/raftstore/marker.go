package raftstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A Store's directory has one marker file, which each change renames. A restore of a backup's files creates the
// earlier marker again, and so shows that they have lost changes: there are two markers, or the only one has another
// birth time than the one that it contains. It is empty on a file system without birth times.
const markerPrefix = "marker-"

// birthTimeTolerance covers a file system that rounds a birth time when it writes the inode, as FAT does to 10 ms.
const birthTimeTolerance = 10 * time.Millisecond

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
	if len(paths) > 1 || len(paths) == 1 && isRecreatedMarker(paths[0]) {
		return fmt.Errorf("%w: a backup was restored over %s", ErrDamaged, directory)
	}
	return err
}

// isRecreatedMarker is false for a marker without a valid time, which a power loss can leave.
func isRecreatedMarker(path string) bool {
	var recorded time.Time
	if content, err := os.ReadFile(path); err != nil || recorded.UnmarshalText(content) != nil {
		return false
	}
	return ReadBirthTime(path).After(recorded.Add(birthTimeTolerance))
}

// createMarker replaces all markers in directory.
func (a *attachment) createMarker(directory string) error {
	paths, err := listMarkers(directory)
	for _, path := range paths {
		// A power loss must not leave both an old marker and the new one.
		err = errors.Join(err, os.Remove(path), a.disk.SyncPath(directory))
	}
	if err != nil {
		return err
	}
	a.markerPath = drawMarkerPath(directory)
	err = os.WriteFile(a.markerPath, nil, 0o600)
	if birthTime := ReadBirthTime(a.markerPath); err == nil && birthTime.Unix() > 0 {
		err = os.WriteFile(a.markerPath, []byte(birthTime.UTC().Format(time.RFC3339Nano)), 0o600)
	}
	return err
}

func (a *attachment) renameMarker() error {
	previousPath := a.markerPath
	a.markerPath = drawMarkerPath(filepath.Dir(previousPath))
	return os.Rename(previousPath, a.markerPath)
}
