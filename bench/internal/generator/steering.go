package generator

import (
	"os"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/wire"
)

// steer makes a phone prefer the gateway of its first topic's range of shards, for the experiment in journal/fleet.md.
func (d *dialer) steer(doubled []string, class *workload.Class, topic int) {
	if os.Getenv("HIVELANE_EXPERIMENT_STEERING") == "" || !d.isPhone || class.Name != "trip" {
		return
	}
	generation, _ := class.GetGeneration(topic, d.generator.plan.Begin)
	count := len(doubled) / 2
	first := int(wire.FindShard([]byte(class.FormatTopic(topic, generation)), count))
	d.addresses = doubled[first:][:count:count]
}
