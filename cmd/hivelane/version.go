package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/wire"
)

// releaseVersion is set by the linker in a release build.
var releaseVersion string

// getVersion returns the release version, or else the module version that the Go tool recorded.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return printJSON(command.OutOrStdout(), map[string]any{
				"version": getVersion(), "go_version": runtime.Version(), "platform": platform,
				"client_protocol": wire.ClientProtocolVersion, "min_peer_protocol": wire.MinPeerProtocolVersion, "max_peer_protocol": wire.PeerProtocolVersion,
			})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "hivelane %s (%s, %s)\n", getVersion(), runtime.Version(), platform)
		return err
	}
	return command
}
