package ingress

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// RefusalWatch counts the refused publishes of one topic while an operator looks at it.
type RefusalWatch struct {
	Topic string
	// Counts is indexed by wire.Status.
	Counts [256]int64
}

// StartWatch counts the answers to the publishes from now until StopWatch.
func (i *Ingress) StartWatch(watch *RefusalWatch) { i.watches = append(i.watches, watch) }

// StopWatch ends a watch. Answers that are pending can still change its Counts.
func (i *Ingress) StopWatch(watch *RefusalWatch) {
	i.watches = slices.DeleteFunc(i.watches, func(other *RefusalWatch) bool { return other == watch })
}

// watchedSink stands in for the sink of one publish, because a result does not name its topic.
type watchedSink struct {
	Sink
	watch *RefusalWatch
}

func (i *Ingress) addWatches(sink Sink, topic []byte) Sink {
	for _, watch := range i.watches {
		if watch.Topic == string(topic) {
			sink = watchedSink{sink, watch}
		}
	}
	return sink
}

func (s watchedSink) HandleResult(tag Tag, status wire.Status, position wire.Position, value []byte) {
	if status.IsRefusal() {
		s.watch.Counts[status]++
	}
	s.Sink.HandleResult(tag, status, position, value)
}
