package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/gofrs/flock"

	"github.com/hivelane/hivelane/internal/wire"
)

// lockDataDirectory excludes other supervisors from the host's data directory until unlock is called. It locks the
// directory itself, because a host must start on a full or read-only disk, where it could not create a lock file.
func (c *Config) lockDataDirectory() (unlock func(), err error) {
	if !c.Node.Roles.Has(wire.RoleBroker) {
		return func() {}, nil
	}
	path := c.Node.DataDirectory
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), predecessorExitTimeout)
	defer cancel()
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, tickInterval); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("--data-dir %s is in use by another `hivelane serve`", path)
	} else if err != nil {
		return nil, fmt.Errorf("lock --data-dir %s: %w", path, err)
	}
	return func() { lock.Close() }, nil
}
