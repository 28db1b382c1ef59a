package main

import "github.com/spf13/cobra"

// The help lists the commands in the order in which they are added.
func init() { cobra.EnableCommandSorting = false }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "hivelane",
		Short: "A replicated in-memory publish/subscribe network",
		Long: `Hivelane is a publish/subscribe network with ordered, resumable topics that are replicated in memory.

Start with 'hivelane demo', or run 'hivelane dev' and then 'hivelane sub' and 'hivelane pub'.`,
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			warnOfUnknownVariables(command)
			return applySettings(command.Flags())
		},
	}
	addCommandGroup(root, "Run a cluster:", []*cobra.Command{
		newDevCommand(),
		newServeCommand(),
		newNodeCommand(),
	})
	addCommandGroup(root, "Publish and subscribe:", []*cobra.Command{
		newPubCommand(),
		newSubCommand(),
		newGetCommand(),
		newHistoryCommand(),
		newRetainedCommand(),
		newCheckpointCommand(),
	})
	addCommandGroup(root, "Operate a cluster:", []*cobra.Command{
		newStatusCommand(),
		newEventsCommand(),
		newTopicCommand(),
		newTopCommand(),
		newClientsCommand(),
		newGroupsCommand(),
		newGroupCommand(),
		newUsageCommand(),
		newSettingsCommand(),
		newPurgeCommand(),
		newRetentionCommand(),
		newPlacementCommand(),
		newSafeToStopCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newRemoveCommand(),
		newShutdownCommand(),
		newRecoverCommand(),
		newUpgradeCommand(),
	})
	addCommandGroup(root, "Secure a cluster:", []*cobra.Command{
		newCredentialsCommand(),
		newTokenCommand(),
		newDisconnectCommand(),
		newBanCommand(),
		newUnbanCommand(),
		newBansCommand(),
	})
	addCommandGroup(root, "Check the guarantees:", []*cobra.Command{
		newDemoCommand(),
		newVerifyCommand(),
	})
	root.AddCommand(newVersionCommand(), newServeAdminCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
