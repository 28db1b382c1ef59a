package main

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/node/admin"
)

func newClientsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clients [SUBJECT]",
		Short: "List client connections, the largest first",
		Long: `List the connections of all gateways, by their memory and then by their publishes.

SUBJECT selects the connections of a token's subject. In a cluster without tokens, it is the name of an SDK
client or an MQTT client ID.`,
		Example: `  hivelane clients
  hivelane clients driver-7 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	var request admin.ClientsRequest
	command.Flags().IntVar(&request.Limit, "limit", 50, "connections to list, at most "+strconv.Itoa(admin.MaxListedClientCount))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := request.Validate(); err != nil {
			return newUsageError("--%w", err)
		}
		request.Subject = strings.Join(arguments, "")
		var list admin.ClientList
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.ClientsPath, request, &list); err != nil {
			return err
		}
		if err := printClients(command.OutOrStdout(), &list, *asJSON); err != nil {
			return err
		}
		if len(list.Clients) < list.ConnectionCount {
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d connections are listed; --limit shows more\n", len(list.Clients), list.ConnectionCount)
		}
		return checkGatewaysAnswered(&list)
	}
	return command
}

func printClients(output io.Writer, list *admin.ClientList, asJSON bool) error {
	if asJSON {
		for _, client := range list.Clients {
			if err := printJSON(output, client); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "PRINCIPAL\tNAME\tADDRESS\tPROTOCOL\tGATEWAY\tAGE\tSUBSCRIPTIONS\tPUBLISHES\tQUEUED\tMEMORY")
	for _, c := range list.Clients {
		// Clients choose the names, so control characters must not reach the terminal. Principal is quoted already.
		fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", c.Principal, c.Name, c.Address, c.Protocol, c.Gateway,
			time.Duration(c.ConnectedSeconds)*time.Second, c.SubscriptionCount, c.PublishCount,
			humanize.IBytes(uint64(c.QueuedBytes)), humanize.IBytes(uint64(c.MemoryBytes)))
	}
	return table.Flush()
}

func checkGatewaysAnswered(list *admin.ClientList) error {
	if len(list.UnansweredGateways) > 0 {
		return fmt.Errorf("the result lacks the connections of %s, which did not answer", strings.Join(list.UnansweredGateways, ", "))
	}
	return nil
}

func newDisconnectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "disconnect SUBJECT",
		Short: "Close a subject's connections on all gateways",
		Long: `Close the connections of a token's subject on all gateways. The clients may connect again; 'hivelane ban'
prevents that. In a cluster without tokens, SUBJECT is the name of an SDK client or an MQTT client ID.`,
		Example: "  hivelane disconnect driver-7",
		Args:    cobra.ExactArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request := admin.DisconnectRequest{Subject: arguments[0]}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		var list admin.ClientList
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.DisconnectPath, request, &list); err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command.OutOrStdout(), list)
		} else {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Connections of %q closed: %d\n", request.Subject, list.ConnectionCount)
		}
		if err != nil {
			return err
		}
		return checkGatewaysAnswered(&list)
	}
	return command
}
