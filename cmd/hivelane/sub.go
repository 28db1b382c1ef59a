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

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/filter"
)

const subConnectTimeout = 10 * time.Second

type subOptions struct {
	server           *serverFlags
	json             *bool
	after            []string
	earliest, latest bool
	count            int64
	withTopic        bool
	partition        string
	checkpoint       string
}

func newSubCommand() *cobra.Command {
	var options subOptions
	command := &cobra.Command{
		Use:   "sub TOPIC...",
		Short: "Print the messages of topics or filters",
		Long: `Subscribe to each TOPIC and print the payloads, one per line. After a failure it reconnects and
resumes by itself. Messages that it missed are reported as gaps, on stderr without --json.

A TOPIC with wildcards is a filter: + matches one level, and a final # any number of levels. With
--json, a filter's last line on exit is a cursor, from which --after resumes.`,
		Example: `  hivelane sub trip/42
  hivelane sub trip/42 trip/43 --after trip/42=17:3 --json
  hivelane sub 'city/7/+/location' --partition 0/8 --checkpoint dispatch`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.run,
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.after, "after", nil, "resume after `[TOPIC=]POSITION`, or after a filter's cursor; repeat it for several topics")
	flags.BoolVar(&options.earliest, "earliest", false, "start with the oldest retained message")
	flags.BoolVar(&options.latest, "latest", false, "start with the newest retained message")
	flags.Int64Var(&options.count, "count", 0, "exit after `N` messages (default: never)")
	flags.BoolVar(&options.withTopic, "with-topic", false, "print the topic and a space before each payload")
	flags.StringVar(&options.partition, "partition", "", "receive only part `INDEX/COUNT` of a filter's topics; INDEX starts at 0")
	flags.StringVar(&options.checkpoint, "checkpoint", "",
		"resume a filter from the checkpoint `NAME` in the cluster and keep it saved; a new one starts at the oldest message")
	command.MarkFlagsMutuallyExclusive("after", "earliest", "latest", "checkpoint")
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *subOptions) run(command *cobra.Command, arguments []string) error {
	if o.count < 1 && command.Flags().Changed("count") {
		return newUsageError("--count is %d, expected at least 1", o.count)
	}
	sources, err := o.buildSources(arguments)
	if err != nil {
		return newUsageError("%w", err)
	}
	conn, err := o.server.connect(command, subConnectTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, stop := context.WithCancelCause(command.Context())
	defer stop(nil)
	printer := newMessagePrinter(command, o, stop)
	err = printer.run(ctx, conn, sources)
	if cause := context.Cause(ctx); command.Context().Err() == nil && !errors.Is(cause, errCountReached) {
		return cause
	}
	return err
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
			if source = byTopic[after[:separatorIndex]]; source == nil {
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
		// A message counts as processed only once stdout has taken it.
		options = append(options, client.WithCheckpoint(o.checkpoint), client.WithCheckpointInterval(0))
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
		return nil
	}
	position, err := client.ParsePosition(text)
	s.options = append(s.options, client.WithResumeAfter(position))
	return err
}
