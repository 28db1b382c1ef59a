package main

import (
	"context"
	"log/slog"
	"os"
	"time"
)

const tokenFilePollInterval = 500 * time.Millisecond

// followTokenFile calls setToken with the token in the file at path, until ctx ends. While the file is missing
// or empty, the current token stays in use.
func followTokenFile(ctx context.Context, path string, logger *slog.Logger, setToken func(token string) error) {
	for previous, refused := "", ""; ; {
		select {
		case <-time.After(tokenFilePollInterval):
		case <-ctx.Done():
			return
		}
		// Two reads must agree, because a server would refuse a partly written token.
		token, err := readFirstWord(path)
		if err == nil && token == previous && token != refused {
			if err := setToken(token); err != nil {
				refused = token
				logger.Warn("the token in --token-file is ignored", "path", path, "error", err)
			}
		}
		previous = token
	}
}

// reloadTokenFile returns the token that followTokenFile would set next, or current. After a pause of the process, a dial
// would otherwise precede that and use an expired token.
func reloadTokenFile(ctx context.Context, path, current string) string {
	// The read of a named pipe could block the dial.
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return current
	}
	token, err := readFirstWord(path)
	if err != nil || token == current {
		return current
	}
	select {
	case <-time.After(tokenFilePollInterval):
		if confirmed, _ := readFirstWord(path); confirmed == token {
			return token
		}
	case <-ctx.Done():
	}
	return current
}
