package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/node/admin"
)

const groupArgumentsHelp = `

FILTER is needed only if several groups have NAME. The ID that 'hivelane groups' shows can take the place of NAME.`

func newGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "group", Short: "Delete or move a consumer group, or handle its dead letters", Args: cobra.NoArgs,
	}
	command.RunE = func(*cobra.Command, []string) error {
		return newUsageError("expected the subcommand delete, seek, dead-letters, redeliver or discard; " +
			"`hivelane groups` lists the groups")
	}
	command.AddCommand(newGroupDeleteCommand(), newGroupSeekCommand(),
		newGroupDeadLettersCommand(), newGroupRedeliverCommand(), newGroupDiscardCommand())
	return command
}

func newGroupDeleteCommand() *cobra.Command {
	return addGroupAction(&admin.GroupCommand{Action: admin.GroupDelete}, &cobra.Command{
		Use:   "delete NAME [FILTER]",
		Short: "Free the state of a group without members",
		Long: `Delete a group's position on every shard, and its dead letters. Stop its workers first.
A later join creates a new group. Messages stay.` + groupArgumentsHelp,
		Example: "  hivelane group delete dispatch 'trip/+/request'",
	})
}

func newGroupSeekCommand() *cobra.Command {
	request := &admin.GroupCommand{Action: admin.GroupSeek}
	command := addGroupAction(request, &cobra.Command{
		Use:   "seek NAME [FILTER] --to latest|earliest|DURATION",
		Short: "Move the position of a group without members",
		Long: `Move a group's position on every shard. Stop its workers first. With latest the group skips its backlog,
without a gap notice. With earliest it gets every stored message again, and with a DURATION those of that time.` + groupArgumentsHelp,
		Example: "  hivelane group seek dispatch --to 30s",
	})
	target := command.Flags().String("to", "", "the new position: latest, earliest, or a `DURATION` before now")
	command.PreRunE = func(*cobra.Command, []string) error {
		age, err := parseSeekAge(*target)
		request.AgeMillis = age.Milliseconds()
		return err
	}
	return command
}

func parseSeekAge(target string) (time.Duration, error) {
	switch target {
	case "latest":
		return 0, nil
	case "earliest":
		return admin.MaxSeekAge, nil
	}
	age, err := time.ParseDuration(target)
	if err != nil || age < 0 {
		return 0, newUsageError("--to is %q, expected latest, earliest or a positive duration such as 5m", target)
	}
	return min(age, admin.MaxSeekAge), nil
}

func newGroupRedeliverCommand() *cobra.Command {
	return addGroupAction(&admin.GroupCommand{Action: admin.GroupRedeliver}, &cobra.Command{
		Use:   "redeliver NAME [FILTER]",
		Short: "Give a group its dead letters again",
		Long: `Turn each dead letter of a group into a message again, under its original topic and for that group only.
Run it while the workers run, since such a message expires with the retention window.` + groupArgumentsHelp,
		Example: "  hivelane group redeliver dispatch",
	})
}

func newGroupDiscardCommand() *cobra.Command {
	return addGroupAction(&admin.GroupCommand{Action: admin.GroupDiscard}, &cobra.Command{
		Use:   "discard NAME [FILTER]",
		Short: "Delete a group's dead letters",
		Long: `Delete all dead letters of a group for good. Its workers may be running.
'hivelane group dead-letters --json' prints them first.` + groupArgumentsHelp,
		Example: "  hivelane group discard dispatch",
	})
}

// addGroupAction makes command send request for the group in its arguments.
func addGroupAction(request *admin.GroupCommand, command *cobra.Command) *cobra.Command {
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.Args = cobra.RangeArgs(1, 2)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := selectGroup(request, arguments); err != nil {
			return err
		}
		result, err := sendGroupCommand(command.Context(), adminFlags, *request)
		if err != nil {
			return err
		}
		return printGroupResult(command.OutOrStdout(), request.Action, result, *asJSON)
	}
	return command
}

// selectGroup completes request with the arguments NAME [FILTER].
func selectGroup(request *admin.GroupCommand, arguments []string) error {
	request.Name = arguments[0]
	if len(arguments) > 1 {
		request.Filter = arguments[1]
	}
	if err := request.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}

func sendGroupCommand(
	ctx context.Context, flags *adminFlags, request admin.GroupCommand,
) (*admin.GroupCommandResult, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	result, body := new(admin.GroupCommandResult), &groupCommandBody{command: request, issuedAt: time.Now()}
	return result, flags.call(ctx, http.MethodPost, admin.GroupCommandPath, body, result)
}

// groupCommandBody encodes command at its first read, which waits until the admin node asks for it.
type groupCommandBody struct {
	command  admin.GroupCommand
	issuedAt time.Time
	encoded  *bytes.Buffer
}

func (b *groupCommandBody) Read(buffer []byte) (int, error) {
	if b.encoded == nil {
		b.encoded = new(bytes.Buffer)
		if err := json.NewEncoder(b.encoded).Encode(b.command.AddElapsedTime(b.issuedAt)); err != nil {
			return 0, err
		}
	}
	return b.encoded.Read(buffer)
}

func printGroupResult(output io.Writer, action admin.GroupAction, result *admin.GroupCommandResult, asJSON bool) error {
	if asJSON {
		return printJSON(output, result)
	}
	summary := "deleted"
	switch {
	case action == admin.GroupSeek:
		summary = "moved"
	case result.RedeliveredCount != nil:
		summary = fmt.Sprintf("redelivered %d dead letters to", *result.RedeliveredCount)
	case result.DiscardedCount != nil:
		summary = fmt.Sprintf("discarded %d dead letters of", *result.DiscardedCount)
	}
	_, err := fmt.Fprintf(output, "%s group %q of filter %q\n", summary, result.Name, result.Filter)
	return err
}
