package main

import (
	"context"
	"time"
)

const tokenFilePollInterval = 500 * time.Millisecond

// followTokenFile calls setToken with the token in the file at path, until ctx ends. While the file is missing
// or empty, the current token stays in use.
func followTokenFile(ctx context.Context, path string, setToken func(token string) error) {
	for previous := ""; ; {
		select {
		case <-time.After(tokenFilePollInterval):
		case <-ctx.Done():
			return
		}
		// Two reads must agree, because a server would refuse a partly written token.
		token, err := readFirstWord(path)
		if err == nil && token == previous {
			_ = setToken(token) // It fails only for a token above the size limit.
		}
		previous = token
	}
}
