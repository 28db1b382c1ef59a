package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func newTopicCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "topic TOPIC",
		Short:   "Show the shard, the leader and the replicas of a topic",
		Example: "  hivelane topic trip/42",
		Args:    cobra.ExactArgs(1),
	}
	admin, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := wire.ValidateTopic([]byte(arguments[0])); err != nil {
			return usageError{err}
		}
		var status control.TopicStatus
		if err := admin.call(command.Context(), http.MethodGet, catalog.TopicPath+"?name="+url.QueryEscape(arguments[0]), nil, &status); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), status)
		}
		formatNames := func(names ...string) string { return cmp.Or(strings.Join(names, ", "), "none") }
		table := newTableWriter(command.OutOrStdout())
		fmt.Fprintf(table, "Topic:\t%q\nShard:\t%d (generation %d)\nAvailable:\t%t\n", status.Topic, status.Shard, status.Generation, status.Available)
		fmt.Fprintf(table, "Leader:\t%s\nReplicas:\t%s\nIn sync:\t%s\nTarget:\t%s\n",
			formatNames(status.Leader), formatNames(status.Replicas...), formatNames(status.InSync...), formatNames(status.Target...))
		return table.Flush()
	}
	return command
}
