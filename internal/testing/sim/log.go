package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/hivelane/hivelane/internal/dev/history"
)

// logHandler prefixes records with the virtual time and their source.
type logHandler struct {
	sim        *Simulation
	source     string
	attributes []slog.Attr
}

func (s *Simulation) newLogger(source string) *slog.Logger {
	return slog.New(logHandler{sim: s, source: source})
}

func (h logHandler) Enabled(context.Context, slog.Level) bool { return h.sim.logOutput != nil }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line := record.Message
	record.AddAttrs(h.attributes...)
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	h.sim.writeLogLine(h.source, line)
	return nil
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.attributes = append(slices.Clip(h.attributes), attributes...)
	return h
}

func (h logHandler) WithGroup(string) slog.Handler { return h }

func (s *Simulation) writeLogLine(source, line string) {
	fmt.Fprintf(s.logOutput, "%11.6f %-10s %s\n", s.world.Now().Seconds(), source, line)
}

func (s *Simulation) logEvent(event *history.Event) {
	line := string(event.Kind)
	addField := func(isSet bool, format string, value any) {
		if isSet {
			line += fmt.Sprintf(format, value)
		}
	}
	addField(event.Topic != "", " %s", event.Topic)
	addField(event.Subscription != 0, " subscription=%d", event.Subscription)
	addField(event.Kind == history.Subscribed, " start=%d", event.Start)
	addField(event.Message != history.MessageID{}, " message=%v", event.Message)
	addField(!event.Position.IsZero(), " position=%s", event.Position)
	addField(event.Kind == history.Gap, " reason=%s", event.Reason)
	addField(event.Detail != "", " %s", event.Detail)
	s.writeLogLine("history", line)
}
