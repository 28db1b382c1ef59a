package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/bench/internal/floor"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// minFloorHopCount is one relay and one writer.
const minFloorHopCount = 3

var floorNodeArguments = []string{"floor", "node"}

func newFloorCommand() *cobra.Command {
	var flags runFlags
	var traffic floor.Traffic
	command := &cobra.Command{
		Use:   "floor",
		Short: "Measure a do-nothing relay chain or socket fan-out on the same cores",
		Long: `Floor sends messages through relays that only copy bytes, to writers that only write them to the
subscribers' sockets. The generator, the checks and the report are those of run.

On several machines, start 'floor node' on each and pass the first relay as --server and the writers
as --subscribe-server.`,
		Example: `  hivelane-bench floor --rate 1000
  hivelane-bench floor --links 1 --rate 1 --arrival periodic --subscribers 200000 --server-cores 20`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if servers := flags.options.Servers; servers.FloorHopCount < minFloorHopCount || servers.FloorWriterCount < 0 {
				return fmt.Errorf("--hops=%d must be at least %d and --writers=%d at least 0", servers.FloorHopCount, minFloorHopCount, servers.FloorWriterCount)
			}
			flags.options.Servers.Target.Name = target.Floor
			options, _, err := flags.buildOptionsFromText(command, target.Floor, traffic.FormatWorkload(), 1)
			if err != nil {
				return err
			}
			return runAndPrint(command, options, flags.isJSON)
		},
	}
	command.Flags().Float64Var(&traffic.Rate, "rate", 1000, "publishes per second over all links")
	command.Flags().IntVar(&traffic.LinkCount, "links", 4, "connections per hop, each with one topic")
	command.Flags().IntVar(&traffic.SubscriberCount, "subscribers", 1, "subscriber sockets per link")
	command.Flags().IntVar(&traffic.PayloadBytes, "payload-bytes", 200, "size of a message")
	command.Flags().StringVar(&traffic.Arrival, "arrival", workload.ArrivalPoisson, "arrival process, as in a workload file")
	command.Flags().IntVar(&flags.options.Servers.FloorHopCount, "hops", 5, "network hops from a publisher to a subscriber")
	command.Flags().IntVar(&flags.options.Servers.FloorWriterCount, "writers", 0, "processes that share the subscribers (default: by cores and sockets)")
	flags.registerCommon(command)
	command.AddCommand(newFloorNodeCommand())
	return command
}

func newFloorNodeCommand() *cobra.Command {
	var listenAddress string
	var next []string
	waitMode := host.WaitBlock
	command := &cobra.Command{
		Use:   floorNodeArguments[1],
		Short: "Run one relay, or one writer if --next is not set",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			address, err := net.ResolveTCPAddr("tcp", listenAddress)
			if err != nil {
				return err
			}
			if !slices.Contains(host.WaitModes, waitMode) {
				return fmt.Errorf("--wait=%s is not one of %q", waitMode, host.WaitModes)
			}
			return markFailure(serveFloorNode(command.Context(), address, next, waitMode))
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7380", "`ADDRESS` for the previous hop")
	command.Flags().StringSliceVar(&next, "next", nil, "`ADDRS` of the next nodes, each of which gets every message")
	command.Flags().StringVar((*string)(&waitMode), "wait", string(waitMode), "how the idle node waits: block, poll, tick or spin")
	return command
}

func serveFloorNode(ctx context.Context, address *net.TCPAddr, next []string, waitMode host.WaitMode) error {
	timer, err := host.NewTimer(waitMode)
	if err != nil {
		return err
	}
	defer timer.Close()
	// The timer decides how the process waits. The loop ends when it is closed.
	go func() {
		for err := error(nil); err == nil; {
			err = timer.WaitUntil(host.ReadClock() + time.Hour)
		}
	}()
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	return floor.Serve(ctx, listener, next)
}
