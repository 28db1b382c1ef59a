package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// maxReportedFailureCount keeps a failing stream from flooding stderr.
const maxReportedFailureCount = 20

type pubOptions struct {
	server    *serverFlags
	json      *bool
	timeout   time.Duration
	headers   []string
	retain    bool
	quiet     bool
	expiry    time.Duration
	condition string
	// isFromJSON means that each line of stdin is a jsonline.Message.
	isFromJSON bool
}

func newPubCommand() *cobra.Command {
	var options pubOptions
	command := &cobra.Command{
		Use:   "pub TOPIC [MESSAGE]",
		Short: "Publish a message, or each line of stdin",
		Long: `Publish MESSAGE, or each line of stdin, pipelined and in order, and print each position.

A line ends with LF or CRLF, which is not part of the message; an empty line is an empty message.
The exit code is 0 only if every message was acknowledged. A message that was not is either refused
(it will never be delivered) or unknown (it may be). With --if-retained, a conflict has the exit code 3.

With --from-json, the lines are those that sub, history, get and retained print with --json. Each message
keeps its payload, its headers and its retain flag, and its topic unless TOPIC is given.`,
		Example: `  hivelane pub trip/42 '{"status": "arriving"}'
  hivelane pub trip/42/driver ann --retain --if-retained none
  seq 1000 | hivelane pub numbers --json
  hivelane retained '#' --json | hivelane pub --from-json --server other:7400`,
		Args: func(command *cobra.Command, arguments []string) error {
			if options.isFromJSON {
				return cobra.MaximumNArgs(1)(command, arguments)
			}
			return cobra.RangeArgs(1, 2)(command, arguments)
		},
		RunE: options.run,
	}
	flags := command.Flags()
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second, "how long to wait for a connection, and for each acknowledgment (at most 2m)")
	flags.StringArrayVarP(&options.headers, "header", "H", nil, "add the header `NAME=VALUE` to each message; can be repeated")
	flags.BoolVar(&options.retain, "retain", false, "keep the last message beyond the retention window, as an MQTT retained message")
	flags.StringVar(&options.condition, "if-retained", "",
		"publish MESSAGE only if the retained message is at `POSITION`, or with 'none' if there is none; needs --retain")
	flags.DurationVar(&options.expiry, "expiry", 0, "let each message expire after this time, rounded up to seconds")
	flags.BoolVar(&options.isFromJSON, "from-json", false, "read stdin as the JSON lines of sub; TOPIC is then optional")
	flags.BoolVarP(&options.quiet, "quiet", "q", false, "print nothing for an acknowledged message")
	options.json, options.server = addJSONFlag(command), addServerFlags(command)
	return command
}

func (o *pubOptions) buildPublishOptions(command *cobra.Command, hasMessage bool) ([]client.PublishOption, error) {
	var options []client.PublishOption
	for _, header := range o.headers {
		name, value, found := strings.Cut(header, "=")
		if !found {
			return nil, newUsageError("--header %q: expected NAME=VALUE", header)
		}
		options = append(options, client.WithHeader(name, value))
	}
	if o.retain {
		options = append(options, client.WithRetain())
	}
	if command.Flags().Changed("expiry") {
		if _, err := wire.FormatMessageExpiry(o.expiry); err != nil {
			return nil, newUsageError("--expiry: %w", err)
		}
		options = append(options, client.WithExpiry(o.expiry))
	}
	// An empty value, as from a script's unset variable, must not make the publish unconditional.
	if command.Flags().Changed("if-retained") {
		expected, err := wire.ParseCondition(o.condition)
		if err != nil {
			return nil, newUsageError("--if-retained: %w", err)
		}
		if !o.retain || !hasMessage {
			return nil, newUsageError("--if-retained needs --retain and the argument MESSAGE")
		}
		options = append(options, client.WithExpectedRetained(expected))
	}
	return options, nil
}

func (o *pubOptions) run(command *cobra.Command, arguments []string) error {
	var topic string
	if len(arguments) > 0 {
		topic = arguments[0]
		if err := wire.ValidateTopic([]byte(topic)); err != nil {
			return newUsageError("%w", err)
		}
	}
	publishOptions, err := o.buildPublishOptions(command, len(arguments) == 2)
	if err != nil {
		return err
	}
	printer := newOutcomePrinter(command, o, topic)
	conn, err := o.server.connect(command, o.timeout, client.WithPublishTimeout(o.timeout))
	if err != nil {
		if *o.json && len(arguments) == 2 && !errors.As(err, new(usageError)) {
			printer.print(&pendingLine{topic: topic, err: err})
			_ = printer.output.Flush() // The connection's error is the one to report.
		}
		return err
	}
	defer conn.Close()

	ctx := command.Context()
	if len(arguments) == 2 {
		var isPossiblyStale bool
		publishOptions = append(publishOptions, client.WithStalenessReport(&isPossiblyStale))
		position, err := conn.Publish(ctx, topic, []byte(arguments[1]), publishOptions...)
		if isPossiblyStale {
			fmt.Fprintln(printer.diagnostics,
				"warning: the condition held, but that is possibly stale, since the topic's shard has lost messages")
		}
		if *o.json || err == nil {
			printer.print(&pendingLine{topic: topic, position: position, err: err})
		}
		return errors.Join(err, printer.output.Flush())
	}
	// An interrupt resolves the outstanding publishes, so that each still gets its line.
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return publishLines(ctx, command.InOrStdin(), printer, func(text []byte, pending *pendingLine) error {
		if o.isFromJSON {
			return publishJSONLine(ctx, conn, text, pending, publishOptions)
		}
		return conn.PublishAsync(ctx, topic, text, pending.resolve, publishOptions...)
	})
}

// publishJSONLine is a linePublisher. The headers of options precede those of the line, and so take priority.
func publishJSONLine(
	ctx context.Context, conn *client.Conn, text []byte, pending *pendingLine, options []client.PublishOption,
) error {
	message, err := jsonline.Parse(text)
	if pending.topic = cmp.Or(pending.topic, message.Topic); err != nil {
		return err
	}
	options = slices.Clip(options)
	for _, header := range message.Headers {
		options = append(options, client.WithHeader(header[0], header[1]))
	}
	if message.IsRetained {
		options = append(options, client.WithRetain())
	}
	return conn.PublishAsync(ctx, pending.topic, message.Payload, pending.resolve, options...)
}

type outcomePrinter struct {
	options     *pubOptions
	topic       string
	output      *bufio.Writer
	diagnostics io.Writer

	messageCount, refusedCount, unknownCount int
}

func newOutcomePrinter(command *cobra.Command, options *pubOptions, topic string) *outcomePrinter {
	output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	return &outcomePrinter{options: options, topic: topic, output: output, diagnostics: command.ErrOrStderr()}
}

// print leaves write errors to the last Flush.
func (p *outcomePrinter) print(outcome *pendingLine) {
	p.messageCount++
	switch {
	case outcome.err != nil:
		p.printFailure(outcome)
	case p.options.quiet:
	case *p.options.json:
		line := p.output.AvailableBuffer()
		line = jsonline.AppendAcknowledgment(line, outcome.topic, outcome.position, p.options.condition)
		_, _ = p.output.Write(append(line, '\n'))
	default:
		_, _ = p.output.Write(append(wire.AppendPositionText(p.output.AvailableBuffer(), outcome.position), '\n'))
	}
}

func (p *outcomePrinter) printFailure(line *pendingLine) {
	outcome, err := "refused", line.err
	if errors.Is(err, client.ErrUnknown) {
		outcome = "unknown"
		p.unknownCount++
	} else {
		p.refusedCount++
	}
	if *p.options.json {
		record := &jsonline.Failure{Outcome: outcome, Topic: line.topic, Error: err.Error()}
		if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict && !conflict.Current.IsZero() {
			record.Position = conflict.Current.String()
		}
		_, _ = p.output.Write(append(record.Append(p.output.AvailableBuffer()), '\n'))
	} else if p.refusedCount+p.unknownCount <= maxReportedFailureCount {
		fmt.Fprintf(p.diagnostics, "line %d: %v\n", line.number, err)
	}
}

func (p *outcomePrinter) finish() error {
	err := p.output.Flush()
	if p.refusedCount+p.unknownCount > 0 {
		return errors.Join(err, fmt.Errorf("of %d messages, %d were refused and %d have an unknown outcome", p.messageCount, p.refusedCount, p.unknownCount))
	}
	return err
}
