package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func newBanCommand() *cobra.Command {
	return addBanAction(http.MethodPut, &cobra.Command{
		Use:   "ban SUBJECT",
		Short: "Close and refuse all connections of a token's subject",
		Long: `Close the connections of a token's subject on all gateways and refuse new ones, whatever token they have.

The ban is stored in the catalog and lasts until 'hivelane unban'. It needs a cluster with credentials, since
clients have no subject otherwise. The command fails unless every node has confirmed the ban.`,
		Example: "  hivelane ban driver-7",
	})
}

func newUnbanCommand() *cobra.Command {
	return addBanAction(http.MethodDelete, &cobra.Command{Use: "unban SUBJECT", Short: "End the ban of a subject"})
}

func addBanAction(method string, command *cobra.Command) *cobra.Command {
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := wire.ValidateSubject(arguments[0]); err != nil {
			return usageError{err}
		}
		if method == http.MethodPut && adminFlags.token == "" {
			// Only a cluster without credentials answers without the admin token.
			if err := adminFlags.call(command.Context(), http.MethodGet, catalog.BansPath, nil, nil); err != nil {
				return err
			}
			return errors.New("the cluster has no credentials, so its clients have no subject and a ban would have no effect")
		}
		var response catalog.BanResponse
		if err := adminFlags.call(command.Context(), method, catalog.BansPath+"?subject="+url.QueryEscape(arguments[0]), nil, &response); err != nil {
			return err
		}
		var unconfirmed error
		if names := response.UnconfirmedNodes; len(names) > 0 {
			unconfirmed = fmt.Errorf("the change is stored, but has no confirmation from %s, where it applies "+
				"only once the catalog is reachable from there; a node of the previous release never confirms",
				problem.FormatNames(names))
		} else if !response.Confirmed {
			unconfirmed = errors.New("the change is stored and sent to the nodes, but has no confirmation, because " +
				"the host of --admin or the catalog's leader runs the previous release")
		}
		if *asJSON {
			return cmp.Or(unconfirmed, printJSON(command.OutOrStdout(), response))
		}
		if unconfirmed != nil {
			return unconfirmed
		}
		var outcome string
		switch {
		case response.Banned && response.Changed:
			outcome = "is banned"
		case response.Banned:
			outcome = "was banned already"
		case response.Changed:
			outcome = "is no longer banned"
		default:
			outcome = "was not banned"
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Subject %q %s.\n", response.Subject, outcome)
		return err
	}
	return command
}

func newBansCommand() *cobra.Command {
	command := &cobra.Command{Use: "bans", Short: "List the banned subjects", Args: cobra.NoArgs}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var bans control.BanList
		if err := adminFlags.call(command.Context(), http.MethodGet, catalog.BansPath, nil, &bans); err != nil {
			return err
		}
		for _, subject := range bans.Subjects {
			if *asJSON {
				err = printJSON(command.OutOrStdout(), map[string]string{"subject": subject})
			} else {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%q\n", subject)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
