package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/sdk/streamwrapper"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const subConnectTimeout = 10 * time.Second

type subOptions struct {
	// sockets is empty without --group.
	sockets sharedSockets

	server           *serverFlags
	json             *bool
	after            []string
	earliest, latest bool
	latestOnly       bool
	count            int64
	withTopic        bool
	partition        string
	checkpoint       string
	exec             string
	batchSize        int64
	group            groupFlags
}

func newSubCommand() *cobra.Command {
	var options subOptions
	command := &cobra.Command{
		Use:   "sub TOPIC...",
		Short: "Print the messages of topics or filters",
		Long: `Subscribe to each TOPIC and print the payloads, one per line. After a failure it reconnects and
resumes by itself. Messages that it missed are reported as gaps, on stderr without --json.

A TOPIC with wildcards is a filter: + matches one level, and a final # any number of levels. With
--json, a filter's last line on exit is a cursor, from which --after resumes.

With --exec, the lines go to the stdin of COMMAND instead, which /bin/sh runs once for each batch. Exit
code 0 acknowledges the batch, and 75 repeats it later. Any other ends sub with exit code 1, and a run
with the same --checkpoint starts with that batch.

With --group, all members share the topics of one filter, and each topic stays in order. A batch that is
not acknowledged goes to another member. Both --checkpoint and --group need --exec.`,
		Example: `  hivelane sub trip/42
  hivelane sub trip/42 trip/43 --after trip/42=17:3 --json
  hivelane sub 'trip/+/location' --latest-only --with-topic
  hivelane sub 'city/7/+/location' --partition 0/8 --checkpoint dispatch --exec ./handle.py
  hivelane sub 'trip/+/request' --group dispatch --exec ./handle.py`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.run,
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.after, "after", nil, "resume after `[TOPIC=]POSITION`, or after a filter's cursor; repeat it for several topics")
	flags.BoolVar(&options.earliest, "earliest", false, "start with the oldest stored message")
	flags.BoolVar(&options.latest, "latest", false, "start with the newest stored message")
	flags.BoolVar(&options.latestOnly, "latest-only", false,
		"print only each topic's newest message, and skip those for which the link or --exec is too slow")
	flags.Int64Var(&options.count, "count", 0, "exit after `N` messages (default: never)")
	flags.BoolVar(&options.withTopic, "with-topic", false, "print the topic and a space before each payload")
	flags.StringVar(&options.partition, "partition", "", "receive only part `INDEX/COUNT` of a filter's topics; INDEX starts at 0")
	flags.StringVar(&options.checkpoint, "checkpoint", "",
		"resume a filter from the checkpoint `NAME` in the cluster and save there what --exec has acknowledged; a new one starts at the oldest message")
	flags.StringVar(&options.exec, "exec", "", "run the shell `COMMAND` with each batch of messages on its stdin; exit code 0 acknowledges them")
	flags.Int64Var(&options.batchSize, "batch-size", defaultBatchSize, "give --exec at most `N` messages at a time")
	command.MarkFlagsMutuallyExclusive("after", "earliest", "latest", "checkpoint")
	options.group.register(command)
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *subOptions) run(command *cobra.Command, arguments []string) error {
	if err := o.validateFlags(command.Flags()); err != nil {
		return err
	}
	if err := o.group.validate(command.Flags(), arguments); err != nil {
		return err
	}
	sources, err := o.buildSources(arguments)
	if err != nil {
		return newUsageError("%w", err)
	}
	if o.group.name != "" {
		command.SetContext(streamwrapper.NewContext(command.Context(), o.sockets.shareStream))
	}
	conn, err := o.server.connect(command, subConnectTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, stop := context.WithCancelCause(command.Context())
	defer stop(nil)
	switch {
	case o.group.name != "":
		err = o.runGroup(ctx, command, stop, conn, arguments[0])
	case o.exec != "":
		err = o.runExec(ctx, command, stop, conn, sources)
	default:
		err = newMessagePrinter(command, o, stop).run(ctx, conn, sources)
	}
	if cause := context.Cause(ctx); command.Context().Err() == nil && !errors.Is(cause, errCountReached) && !errors.Is(err, cause) {
		return errors.Join(cause, err)
	}
	return err
}

func (o *subOptions) validateFlags(flags *pflag.FlagSet) error {
	switch {
	case flags.Changed("count") && o.count < 1:
		return newUsageError("--count is %d, expected at least 1", o.count)
	case flags.Changed("exec") && strings.TrimSpace(o.exec) == "":
		return newUsageError("--exec is empty, expected a shell command")
	case flags.Changed("checkpoint") && o.checkpoint == "":
		return newUsageError("--checkpoint is empty, expected a name")
	case o.latestOnly && (flags.Changed("group") || o.checkpoint != ""):
		return newUsageError("--latest-only skips messages, which --group and --checkpoint never do")
	case o.checkpoint != "" && o.exec == "":
		return newMissingExecError("--checkpoint")
	case flags.Changed("batch-size") && o.exec == "":
		return newUsageError("--batch-size needs --exec")
	case o.batchSize < 1:
		return newUsageError("--batch-size is %d, expected at least 1", o.batchSize)
	}
	return nil
}

func newMissingExecError(flag string) error {
	return newUsageError("%s needs --exec COMMAND, whose exit code acknowledges the messages: a pipe acknowledges nothing, "+
		"so the lines in it would be lost if its reader failed. Replace `| COMMAND` with `--exec COMMAND`", flag)
}

// buildSources turns the arguments into one source per distinct topic.
func (o *subOptions) buildSources(topics []string) ([]*messageSource, error) {
	shared, err := o.buildSharedOptions()
	if err != nil {
		return nil, err
	}
	var sources []*messageSource
	byTopic := make(map[string]*messageSource)
	for _, topic := range topics {
		if err := filter.Validate(topic); err != nil {
			return nil, err
		}
		source := &messageSource{
			topic: topic, isFilter: client.IsFilter(topic) || o.partition != "" || o.checkpoint != "",
			options: slices.Clone(shared), isSubscribed: make(chan struct{}),
		}
		if byTopic[topic] == nil {
			sources, byTopic[topic] = append(sources, source), source
		}
	}
	for _, after := range o.after {
		// A topic may contain "=", and a position may not.
		source, separatorIndex := sources[0], strings.LastIndexByte(after, '=')
		if separatorIndex >= 0 {
			source = byTopic[after[:separatorIndex]]
			if source == nil {
				return nil, fmt.Errorf("--after %.200q names a topic that is not an argument", after)
			}
		} else if len(sources) > 1 {
			return nil, fmt.Errorf("--after %.200q: a position belongs to one topic, so write TOPIC=POSITION", after)
		}
		if err := source.addStart(after[separatorIndex+1:]); err != nil {
			return nil, fmt.Errorf("--after: %w", err)
		}
	}
	for _, source := range sources {
		if err := client.ValidateSubscribeOptions(source.topic, source.options...); err != nil {
			return nil, fmt.Errorf("%.200q: %w", source.topic, err)
		}
	}
	return sources, nil
}

func (o *subOptions) buildSharedOptions() (options []client.SubscribeOption, err error) {
	switch {
	case o.earliest:
		options = append(options, client.WithEarliest())
	case o.latest:
		options = append(options, client.WithLatest())
	case o.checkpoint != "":
		// A message counts as processed only once the command of --exec has acknowledged it.
		options = append(options, client.WithCheckpoint(o.checkpoint), client.WithCheckpointInterval(0))
	}
	if o.latestOnly {
		options = append(options, client.WithLatestOnly())
	}
	if o.partition != "" {
		indexText, countText, _ := strings.Cut(o.partition, "/")
		index, indexErr := strconv.Atoi(indexText)
		count, countErr := strconv.Atoi(countText)
		if indexErr != nil || countErr != nil {
			return nil, fmt.Errorf("--partition is %q, expected INDEX/COUNT, such as 0/8", o.partition)
		}
		options = append(options, client.WithPartition(index, count))
	}
	return options, nil
}

func (s *messageSource) addStart(text string) error {
	if s.isFilter {
		s.options = append(s.options, client.WithCursor(client.Cursor(text)))
		s.startCursors = append(s.startCursors, client.Cursor(text))
		return nil
	}
	position, err := client.ParsePosition(text)
	s.options = append(s.options, client.WithResumeAfter(position))
	return err
}
