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

	"github.com/hivelane/hivelane/internal/node/admin"
)

func newTopicCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "topic TOPIC",
		Short: "Show a topic's replicas, size, rate, publishers, subscribers and latest messages",
		Long: `Show a topic's replicas and size, its publishers during one second, and its subscribers with the highest lag first.
Those include the subscribers of matching filters and the members of consumer groups. All lags are those of this
topic, also in the list of groups and checkpoints. "~" marks an estimate.

In a cluster with credentials, the messages are shown only with a --token that may subscribe to the topic.`,
		Example: "  hivelane topic trip/42\n  hivelane topic trip/42 --messages 20 --token-file secrets/client/token",
		Args:    cobra.ExactArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	var request admin.TopicRequest
	command.Flags().IntVar(&request.MessageCount, "messages", 5, "`number` of latest messages to show, each up to its first KiB")
	tokenFlags := newSettingSet()
	tokenFlags.StringVar(&request.ClientToken, "token", "", "`JWT` of a client that may subscribe to the topic ($HIVELANE_TOKEN)")
	tokenFlags.Var(fileContent{new(string), &request.ClientToken}, "token-file", "read --token from this file")
	addSettings(command, tokenFlags)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Topic = arguments[0]
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		var report admin.TopicReport
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.TopicPath, request, &report); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		for _, omission := range report.Omissions {
			fmt.Fprintln(command.ErrOrStderr(), omission)
		}
		return printTopic(command.OutOrStdout(), &report)
	}
	return command
}

// printTopic quotes what clients have chosen, so that no control character reaches the terminal.
func printTopic(output io.Writer, report *admin.TopicReport) error {
	formatNames := func(names ...string) string { return cmp.Or(strings.Join(names, ", "), "none") }
	table := newTableWriter(output)
	fmt.Fprintf(table, "Topic:\t%q\nShard:\t%d (generation %d)\nAvailable:\t%t\n", report.Topic, report.Shard, report.Generation, report.Available)
	if report.ShardKey != "" {
		fmt.Fprintf(table, "Shard key:\t%q\n", report.ShardKey)
	}
	fmt.Fprintf(table, "Leader:\t%s\nReplicas:\t%s\nIn sync:\t%s\nTarget:\t%s\n",
		formatNames(report.Leader), formatNames(report.Replicas...), formatNames(report.InSync...), formatNames(report.Target...))
	rate := report.Rate
	fmt.Fprintf(table, "\nRate:\t%s publishes/s, %s/s\nSubscribers:\t%d\n",
		humanize.Comma(rate.MessageCount), humanize.IBytes(uint64(rate.ByteCount)), report.SubscriberCount)
	for _, refusal := range report.Refusals {
		fmt.Fprintf(table, "Refused:\t%s publishes/s: %s\n", humanize.Comma(refusal.MessageCount), refusal.Name)
	}
	stored := cmp.Or(report.Stored, new(admin.TopicContent))
	if report.Stored != nil {
		fmt.Fprintf(table, "Stored:\t%s messages, %s\n", humanize.Comma(int64(stored.MessageCount)), humanize.IBytes(stored.ByteCount))
	}
	if !stored.LastPublishedAt.IsZero() {
		fmt.Fprintf(table, "Last publish:\t%s\n", stored.LastPublishedAt.Format(time.RFC3339))
	}
	for _, subject := range stored.Subjects {
		fmt.Fprintf(table, "Published by:\t%q (%d of the latest messages)\n", subject.Name, subject.MessageCount)
	}
	if len(report.Publishers) > 0 {
		printLoads(table, "PUBLISHES/S", "CLIENT", report.Publishers)
	}
	printSubscriptions(table, report.Subscribers)
	if len(report.Consumers) > 0 {
		fmt.Fprintln(table, "\nLAG\tPENDING\tTYPE\tNAME\tFILTER")
	}
	for _, c := range report.Consumers {
		fmt.Fprintf(table, "%s\t%d\t%s\t%q\t%q\n", c.GetLag(), c.PendingCount, c.Type, c.Name, c.Filter)
	}
	if stored.Retained != nil {
		heading := "RETAINED"
		if stored.Retained.IsPossiblyStale {
			heading += " (POSSIBLY STALE)"
		}
		printStoredMessages(table, heading, *stored.Retained)
	}
	if len(stored.Messages) > 0 {
		printStoredMessages(table, "POSITION", stored.Messages...)
	}
	return table.Flush()
}

func printStoredMessages(table io.Writer, firstHeading string, messages ...admin.StoredMessage) {
	fmt.Fprintf(table, "\n%s\tTIME\tSIZE\tPAYLOAD\n", firstHeading)
	for _, message := range messages {
		payload := "(not shown)"
		if text := cmp.Or(message.Payload, string(message.PayloadBase64)); text != "" || message.PayloadBytes == 0 {
			payload = strconv.Quote(text)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", message.Position, message.Timestamp.Format(time.RFC3339),
			humanize.IBytes(uint64(message.PayloadBytes)), payload)
	}
}
