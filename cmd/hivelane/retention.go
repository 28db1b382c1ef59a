package main

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func newRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention",
		Short: "Keep some topics' messages for less than the cluster's window",
		Long: `A rule keeps the messages of the topics that match its filter for less than the cluster's --retention.
If several rules match a topic, the shortest applies. Each subcommand prints the resulting rules.

With --mqtt-delivery latest, an MQTT subscriber that is slow or was offline gets only the newest message of those
topics, and their expiry ends no session. Shared subscriptions, QoS 2 and the SDK still get every message.`,
		Example: `  hivelane retention set 'trip/+/location' 30s
  hivelane retention set 'trip/+/location' 30s --mqtt-delivery latest
  hivelane retention list
  hivelane retention unset 'trip/+/location'`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("expected a subcommand: set, list or unset")
		},
	}
	command.AddCommand(
		addRetentionAction(http.MethodPut, &cobra.Command{Use: "set FILTER DURATION", Short: "Add or change a rule", Args: cobra.ExactArgs(2)}),
		addRetentionAction(http.MethodGet, &cobra.Command{Use: "list", Short: "List the rules", Args: cobra.NoArgs}),
		addRetentionAction(http.MethodDelete, &cobra.Command{Use: "unset FILTER", Short: "Remove a rule", Args: cobra.ExactArgs(1)}),
	)
	return command
}

func buildRetentionQuery(arguments []string, mqttDelivery string) (url.Values, error) {
	query := url.Values{}
	if len(arguments) > 0 {
		if err := filter.Validate(arguments[0]); err != nil {
			return nil, usageError{err}
		}
		query.Set("filter", arguments[0])
	}
	if len(arguments) > 1 {
		if retention, err := time.ParseDuration(arguments[1]); err != nil || retention <= 0 {
			return nil, newUsageError("DURATION is %q, expected a positive duration such as 30s", arguments[1])
		}
		if _, err := wire.ParseDelivery(mqttDelivery); err != nil {
			return nil, newUsageError("--mqtt-delivery %w", err)
		}
		query.Set("retention", arguments[1])
		query.Set("mqtt_delivery", mqttDelivery)
	}
	return query, nil
}

func addRetentionAction(method string, command *cobra.Command) *cobra.Command {
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	mqttDelivery := wire.DeliveryAll
	if method == http.MethodPut {
		command.Flags().StringVar(&mqttDelivery, "mqtt-delivery", mqttDelivery,
			"the `MODE` of MQTT subscriptions: all, or latest for only each topic's newest message")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query, err := buildRetentionQuery(arguments, mqttDelivery)
		if err != nil {
			return err
		}
		var response catalog.RetentionResponse
		if err := adminFlags.call(command.Context(), method, catalog.RetentionPath+"?"+query.Encode(), nil, &response); err != nil {
			return err
		}
		if method == http.MethodDelete && !response.Changed {
			fmt.Fprintf(command.ErrOrStderr(), "No rule has the filter %q.\n", arguments[0])
		}
		return printRetentionRules(command, &response, *asJSON)
	}
	return command
}

func printRetentionRules(command *cobra.Command, response *catalog.RetentionResponse, asJSON bool) (err error) {
	output := command.OutOrStdout()
	for _, rule := range response.Rules {
		object, suffix := map[string]any{"filter": rule.Filter, "retention_s": rule.Retention.Seconds()}, ""
		if rule.IsMQTTLatestOnly {
			object["mqtt_delivery"], suffix = wire.DeliveryLatest, " --mqtt-delivery "+wire.DeliveryLatest
		}
		if asJSON {
			err = printJSON(output, object)
		} else {
			_, err = fmt.Fprintf(output, "%-8s %q%s\n", rule.Retention, rule.Filter, suffix)
		}
		if err != nil {
			return err
		}
	}
	if !asJSON {
		_, err = fmt.Fprintf(output, "%-8s topics without a rule\n", response.Default)
	}
	return err
}
