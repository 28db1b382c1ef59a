package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/admin"
)

func newClientsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clients [SUBJECT]",
		Short: "List client connections by memory, lag or traffic, or look up one client",
		Long: `List the connections of all gateways. LAG is the age of the oldest message that the client has not handled.

SUBJECT selects a token's subject, and adds its subscriptions, persistent MQTT sessions and closed connections; with
--json, the last two need --closed. In a cluster without tokens, it is the name of an SDK client or an MQTT client ID.`,
		Example: `  hivelane clients --sort lag
  hivelane clients driver-7
  hivelane clients --closed`,
		Args: cobra.MaximumNArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	var request admin.ClientsRequest
	command.Flags().IntVar(&request.Limit, "limit", 50, "connections to list, at most "+strconv.Itoa(admin.MaxListedClientCount))
	command.Flags().StringVar((*string)(&request.Order), "sort", "", "order by `KEY`: memory, lag, publishes or deliveries (default memory)")
	listsClosed := command.Flags().Bool("closed", false, "list only the recently closed and refused connections, each with its cause")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := request.Validate(); err != nil {
			return newUsageError("--%w", err)
		}
		request.Subject = strings.Join(arguments, "")
		paths := []string{admin.ClientsPath}
		if *listsClosed {
			paths = []string{admin.ClosedClientsPath}
		} else if request.Subject != "" && !*asJSON {
			paths = []string{admin.ClosedClientsPath, admin.ClientsPath}
		}
		// Each answer fills its own lists, and the last one sets the count.
		var list admin.ClientList
		for _, path := range paths {
			if err := adminFlags.call(command.Context(), http.MethodPost, path, request, &list); err != nil {
				return err
			}
		}
		if len(list.Clients) < list.ConnectionCount {
			defer fmt.Fprintf(command.ErrOrStderr(), "%d of %d connections are listed; --limit shows more\n", len(list.Clients), list.ConnectionCount)
		}
		output := command.OutOrStdout()
		if *asJSON {
			return cmp.Or(printJSONLines(output, list.Clients), printJSONLines(output, list.Sessions),
				printJSONLines(output, list.Disconnections), checkGatewaysAnswered(&list))
		}
		table := newTableWriter(output)
		if !*listsClosed {
			printClients(table, list.Clients)
		}
		if request.Subject != "" || request.Order == gateway.ByLag {
			printSubscriptions(table, list.Clients)
		}
		printClosedClients(table, &list)
		return cmp.Or(table.Flush(), checkGatewaysAnswered(&list))
	}
	return command
}

// The tables quote what clients have chosen, so that no control character reaches the terminal.

func printClients(table io.Writer, clients []gateway.ClientInfo) {
	fmt.Fprintln(table, "PRINCIPAL\tNAME\tADDRESS\tPROTOCOL\tGATEWAY\tAGE\tSUBSCRIPTIONS\tPUBLISHES\tQUEUED\tMEMORY\tIN/S\tOUT/S\tLAG")
	for _, c := range clients {
		// Principal is quoted already.
		fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%.0f\t%.0f\t%s\n", c.Principal, c.Name, c.Address, c.Protocol, c.Gateway,
			time.Duration(c.ConnectedSeconds)*time.Second, c.SubscriptionCount, c.PublishCount,
			humanize.IBytes(uint64(c.QueuedBytes)), humanize.IBytes(uint64(c.MemoryBytes)),
			c.PublishesPerSecond, c.DeliveriesPerSecond, time.Duration(c.LagMillis)*time.Millisecond)
	}
}

// printSubscriptions prints nothing if the clients have none.
func printSubscriptions(table io.Writer, clients []gateway.ClientInfo) {
	heading := "\nLAG\tPENDING\tSUBSCRIBER\tADDRESS\tGATEWAY\tSUBSCRIPTION\n"
	for _, c := range clients {
		for _, s := range c.Subscriptions {
			name, pending := strconv.Quote(s.Filter), strconv.FormatUint(s.PendingCount, 10)
			if s.Group != "" {
				name += fmt.Sprintf(" in group %q", s.Group)
			}
			if s.IsEstimate {
				pending = "~" + pending
			} else if s.LagMillis > 0 {
				pending += "+"
			}
			fmt.Fprintf(table, "%s%s\t%s\t%q\t%s\t%s\t%s\n",
				heading, time.Duration(s.LagMillis)*time.Millisecond, pending, cmp.Or(c.Subject, c.Name), c.Address, c.Gateway, name)
			heading = ""
		}
	}
}

func printClosedClients(table io.Writer, list *admin.ClientList) {
	if len(list.Sessions) > 0 {
		fmt.Fprintln(table, "\nMQTT SESSION\tOFFLINE\tSUBSCRIPTIONS")
	}
	for _, session := range list.Sessions {
		fmt.Fprintf(table, "%q\t%t\t%d: %q\n", session.ClientID, session.IsOffline, session.SubscriptionCount, session.Filters)
	}
	if len(list.Disconnections) > 0 {
		fmt.Fprintln(table, "\nCLOSED\tSUBJECT\tNAME\tADDRESS\tPROTOCOL\tGATEWAY\tCAUSE")
	}
	for _, d := range list.Disconnections {
		fmt.Fprintf(table, "%s\t%q\t%q\t%s\t%s\t%s\t%q\n", d.Time.Format(time.RFC3339), d.Subject, d.Name, d.Address, d.Protocol, d.Gateway, d.Cause)
	}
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
