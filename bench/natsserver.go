package main

import (
	"flag"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/spf13/cobra"
)

const natsServerCommandName = "nats-server"

// newNATSServerCommand embeds the NATS server, so that go.mod fixes the version of the peer.
func newNATSServerCommand() *cobra.Command {
	return &cobra.Command{
		Use:                natsServerCommandName,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			flags := flag.NewFlagSet(natsServerCommandName, flag.ContinueOnError)
			options, err := server.ConfigureOptions(flags, arguments, server.PrintServerAndExit, flags.PrintDefaults, server.PrintTLSHelpAndDie)
			if err != nil || options == nil {
				return err
			}
			instance, err := server.NewServer(options)
			if err != nil {
				return markFailure(err)
			}
			instance.ConfigureLogger()
			instance.Start()
			instance.WaitForShutdown()
			return nil
		},
	}
}
