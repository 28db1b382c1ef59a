package target

import "fmt"

// The names of the targets.
const (
	Hivelane      = "hivelane"
	NATSCore      = "nats-core"
	NATSJetStream = "nats-jetstream"
)

// Names lists the targets.
var Names = []string{Hivelane, NATSCore, NATSJetStream}

// Config selects a client library and its settings.
type Config struct {
	Name string
	// StreamCount is the number of JetStream streams over which the topics are spread.
	StreamCount int
}

// NewClient returns the client of a target.
func NewClient(config Config) (Client, error) {
	switch config.Name {
	case Hivelane:
		return newHivelaneClient(config)
	case NATSCore:
		return natsClient{}, nil
	case NATSJetStream:
		return jetStreamClient{config.StreamCount}, nil
	}
	return nil, fmt.Errorf("target %q is not one of %q", config.Name, Names)
}
