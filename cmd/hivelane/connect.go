package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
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
	if f.tokenPath != "" {
		ctx = clientcore.WithTokenReload(ctx, func(ctx context.Context, current string) string { return reloadTokenFile(ctx, f.tokenPath, current) })
	}
	conn, err := client.Connect(ctx, servers, options...)
	switch {
	case err == nil:
		if f.tokenPath != "" {
			go followTokenFile(command.Context(), f.tokenPath, logger, conn.RefreshToken)
		}
		return conn, nil
	case errors.Is(err, client.ErrForbidden):
		return nil, fmt.Errorf("%w (set the token with --token or --token-file)", err)
	case errors.Is(err, &clientcore.StatusError{Status: wire.StatusBusy}):
		return nil, err
	case tlsConfig == nil && !errors.Is(err, syscall.ECONNREFUSED):
		return nil, fmt.Errorf("%w (set the servers with --server; if they require TLS, add --tls-ca)", err)
	}
	return nil, fmt.Errorf("%w (set the servers with --server)", err)
}
