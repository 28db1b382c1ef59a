package main

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/node/admin"
)

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings [NODE]",
		Short: "Show the versions and the settings in force on the running nodes",
		Long: `Show each value of each setting, with the nodes that have it. Names, addresses and directories are shown only
for a single NODE. A limit of 0 stands for the default that 'hivelane node --help' describes.`,
		Example: "  hivelane settings\n  hivelane settings broker-2",
		Args:    cobra.MaximumNArgs(1),
	}
	adminFlags, asJSON := addAdminFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := admin.SettingsRequest{Node: strings.Join(arguments, "")}
		var list admin.SettingList
		if err := adminFlags.call(command.Context(), http.MethodPost, admin.SettingsPath, request, &list); err != nil {
			return err
		}
		if list.MissingNodeCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d nodes did not answer\n", list.MissingNodeCount)
		}
		if *asJSON {
			return printJSONLines(command.OutOrStdout(), list.Settings)
		}
		table := newTableWriter(command.OutOrStdout())
		fmt.Fprintln(table, "SETTING\tVALUE\tNODES")
		for _, setting := range list.Settings {
			nodes := problem.FormatNames(setting.Nodes)
			if request.Node == "" && len(setting.Nodes) == list.NodeCount {
				nodes = "all"
			}
			fmt.Fprintf(table, "%s\t%q\t%s\n", setting.Name, setting.Value, nodes)
		}
		return table.Flush()
	}
	return command
}

// listSettingValues returns a node's settings, without the parts of --jwks-url that can hold a secret.
func listSettingValues(flags *pflag.FlagSet) map[string]string {
	values := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) { values[flag.Name] = flag.Value.String() })
	publicURL := new(url.URL)
	if parsed, err := url.Parse(values["jwks-url"]); err == nil {
		publicURL = &url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}
	}
	values["jwks-url"] = publicURL.String()
	return values
}
