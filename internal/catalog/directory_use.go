package catalog

import (
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// IsDataDirectoryInUse reports whether a running broker has locked the directory at path. It writes nothing.
func IsDataDirectoryInUse(path string) bool {
	lock := flock.New(filepath.Join(path, lockFileName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isFree, err := lock.TryRLock()
	return err == nil && !isFree
}
