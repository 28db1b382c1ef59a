package main

import (
	"net"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/nullserver"
)

const nullServerCommandName = "null-server"

// newNullServerCommand is the entry point of the server of --target=null.
func newNullServerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    nullServerCommandName + " ADDRESS",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := net.ResolveTCPAddr("tcp", arguments[0])
			if err != nil {
				return err
			}
			listener, err := net.ListenTCP("tcp", address)
			if err != nil {
				return markFailure(err)
			}
			return markFailure(nullserver.Serve(command.Context(), listener))
		},
	}
}
