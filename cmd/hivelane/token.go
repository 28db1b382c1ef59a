package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/auth"
)

func newTokenCommand() *cobra.Command {
	var request auth.TokenRequest
	var keyPath string
	var validity time.Duration
	command := &cobra.Command{
		Use:   "token --key FILE --subject NAME",
		Short: "Sign a client token",
		Long: `Sign a JWT that authenticates a client, and print it.

In a pattern, + matches one level, a final # matches any number of levels, and {sub} stands for the subject.`,
		Example: `  hivelane token --key secrets/issuer/token-key.pem --subject driver-7 \
      --publish 'driver/{sub}/#' --subscribe 'trip/+' --valid-for 12h`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			permissions := request.Permissions
			switch {
			case keyPath == "" || request.Subject == "":
				return newUsageError("--key and --subject are required")
			case validity < time.Second:
				return newUsageError("--valid-for %s is less than 1s", validity)
			case permissions.IsEmpty():
				return newUsageError("the token would permit nothing: add --publish, --subscribe or --filter")
			}
			request.ExpiresAt = time.Now().Add(validity)
			if _, err := auth.NewIdentity(request.Subject, request.ExpiresAt, permissions); err != nil {
				return newUsageError("%w", err)
			}
			token, err := auth.SignToken(keyPath, request)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&keyPath, "key", "", "signing key `file`: issuer/token-key.pem of a credential set")
	flags.StringVar(&request.Subject, "subject", "", "`name` of the client")
	flags.StringArrayVar(&request.Permissions.Publish, "publish", nil, "`pattern` of topics that the client may publish to (repeatable)")
	flags.StringArrayVar(&request.Permissions.Subscribe, "subscribe", nil, "`pattern` of topics that the client may subscribe to (repeatable)")
	flags.StringArrayVar(&request.Permissions.Group, "group", nil, "`name` of a consumer group that the client may join, or + for all; it also needs --filter (repeatable)")
	flags.StringArrayVar(&request.Permissions.Filter, "filter", nil, "`pattern` of the widest filter that the client may subscribe to (repeatable)")
	limits := &request.Permissions.Limits
	flags.Int64Var(&limits.PublishesPerSecond, "max-publish-rate", 0, "publishes per second of the subject, over all its connections (default unlimited)")
	flags.Var(newByteSize(&limits.BytesPerSecond), "max-byte-rate", "published payload bytes per second of the subject (default unlimited)")
	flags.IntVar(&limits.Connections, "max-connections", 0, "connections of the subject, over all gateways (default unlimited)")
	flags.DurationVar(&validity, "valid-for", time.Hour, "`duration` until the token expires")
	flags.StringVar(&request.Issuer, "issuer", "", "`value` of the iss claim, for nodes with --token-issuer")
	flags.StringVar(&request.Audience, "audience", "", "`value` of the aud claim, for nodes with --token-audience")
	return command
}
