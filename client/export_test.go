package client

import "context"

// WithResolver replaces the name service. It must follow WithDialer.
func WithResolver(resolve func(ctx context.Context, address string) ([]string, error)) Option {
	return func(s *connSettings) { s.transport.resolve = resolve }
}

// EncodeCursor is encodeCursor.
var EncodeCursor = encodeCursor
