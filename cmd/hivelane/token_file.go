package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	tokenFilePollInterval = 500 * time.Millisecond
	// tokenFileReadTimeout limits the delay of a dial by a hung file system.
	tokenFileReadTimeout = 250 * time.Millisecond
)

// tokenFileReads keeps blocked reads from accumulating.
var tokenFileReads singleflight.Group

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
	token := readTokenForDial(path)
	if token == "" || token == current {
		return current
	}
	select {
	case <-time.After(tokenFilePollInterval):
		if readTokenForDial(path) == token {
			return token
		}
	case <-ctx.Done():
	}
	return current
}

// readTokenForDial returns "" after a failure or tokenFileReadTimeout.
func readTokenForDial(path string) (token string) {
	results := tokenFileReads.DoChan(path, func() (any, error) {
		// The read of a pipe would take its content from followTokenFile.
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return "", err
		}
		return readFirstWord(path)
	})
	select {
	case result := <-results:
		token, _ = result.Val.(string)
	case <-time.After(tokenFileReadTimeout):
	}
	return token
}
