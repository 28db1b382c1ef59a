package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
)

// maxShownPayloadLength is the number of characters of a payload that the table of dead letters has.
const maxShownPayloadLength = 40

func newGroupDeadLettersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dead-letters NAME [FILTER]",
		Short: "List a group's dead letters",
		Long: `List the messages that a group has given up. Those of one topic are in the order in which it did so.
The table has the start of each payload, and --json the whole message.` + groupArgumentsHelp,
		Example: "  hivelane group dead-letters dispatch --json",
		Args:    cobra.RangeArgs(1, 2),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, output := admin.GroupCommand{Action: admin.GroupListDeadLetters}, command.OutOrStdout()
		if err := selectGroup(&request, arguments); err != nil {
			return err
		}
		if *asJSON {
			return visitDeadLetters(command.Context(), adminFlags, request, func(letter group.DeadLetterInfo) error {
				return printJSON(output, letter)
			})
		}
		table := newTableWriter(output)
		fmt.Fprintln(table, "GIVEN UP\tTOPIC\tPOSITION\tREASON\tATTEMPTS\tPAYLOAD")
		err := visitDeadLetters(command.Context(), adminFlags, request, func(letter group.DeadLetterInfo) error {
			return printDeadLetterRow(table, letter)
		})
		return cmp.Or(err, table.Flush())
	}
	return command
}

func visitDeadLetters(
	ctx context.Context, flags *adminFlags, request admin.GroupCommand, visit func(letter group.DeadLetterInfo) error,
) error {
	for {
		result, err := sendGroupCommand(ctx, flags, request)
		if err != nil || result.DeadLetterPage == nil {
			return err
		}
		for _, letter := range result.DeadLetters {
			if err := visit(letter); err != nil {
				return err
			}
		}
		if result.Next == nil {
			return nil
		}
		// With the filter, a later page needs no search for the group.
		request.Name, request.Filter, request.Cursor = result.Name, result.Filter, *result.Next
	}
}

// printDeadLetterRow quotes what clients have chosen, so that no control character reaches the terminal.
func printDeadLetterRow(table io.Writer, letter group.DeadLetterInfo) error {
	payload := string(letter.BinaryPayload)
	if letter.Payload != nil {
		payload = *letter.Payload
	}
	_, err := fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%d\t%.*q\n", letter.GivenUpAt.Format(time.RFC3339),
		letter.Topic, letter.Position, letter.Reason, letter.AttemptCount, maxShownPayloadLength, payload)
	return err
}
