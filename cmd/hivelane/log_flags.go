package main

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"
)

// logFlags configure the log of a server process.
type logFlags struct {
	logLevel  slog.Level
	logFormat string
}

func (f *logFlags) addFlags(flags *pflag.FlagSet) {
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.Var(newChoice(&f.logFormat, "text", "json"), "log-format", "format of the log on stderr")
}

// ignoreClosedLogOutput keeps a server process running after the reader of its stderr has exited. The Go runtime
// would end it at its next log record, and all hosts of a cluster log the same events.
func ignoreClosedLogOutput() { signal.Ignore(syscall.SIGPIPE) }

func (f *logFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if f.logFormat == "json" {
		// As JSON numbers, IDs would lose digits in most parsers and durations would lack their unit.
		options.ReplaceAttr = func(_ []string, attribute slog.Attr) slog.Attr {
			if value, ok := attribute.Value.Any().(fmt.Stringer); ok && attribute.Value.Kind() != slog.KindTime {
				return slog.String(attribute.Key, value.String())
			}
			return attribute
		}
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(handler)
}
