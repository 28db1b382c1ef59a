package main

import (
	"context"
	"log/slog"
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
