package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
)

// connect connects a client command, which reports lost connections on stderr.
func (f *serverFlags) connect(command *cobra.Command, timeout time.Duration, options ...client.Option) (*client.Conn, error) {
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	servers := make([]string, len(f.servers))
	for index, server := range f.servers {
		servers[index] = strings.TrimSpace(server)
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	options = append(options,
		client.WithTLS(tlsConfig), client.WithToken(strings.TrimSpace(f.token)), client.WithName(command.CommandPath()), client.WithLogger(logger))
	if err := client.ValidateOptions(servers, options...); err != nil {
		return nil, newUsageError("%w", err)
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	conn, err := client.Connect(ctx, servers, options...)
	if err != nil {
		return nil, fmt.Errorf("%w (set the servers with --server)", err)
	}
	return conn, nil
}
