package sim

import "testing"

func TestSeedsWithConditionalWriters(t *testing.T) {
	runSeeds(t, *seedCount/3, func(seed uint64) Config {
		config := DrawConfig(seed)
		config.ConditionalWriterCount = 3 + int(seed%4)
		if seed%7 == 0 {
			return addShutdowns(config)
		}
		return config
	})
}

func TestConditionalWritersWinLoseAndRead(t *testing.T) {
	config := NewDefaultConfig(1)
	config.ConditionalWriterCount, config.FaultPhase = 4, config.ActionInterval*100
	result, err := Run(config, nil)
	if r := result.Report; err != nil || min(r.ConditionalWriteCount, r.ConflictCount, r.RetainedReadCount) < 20 {
		t.Errorf("%d writes, %d conflicts and %d reads with error %v, expected at least 20 of each",
			r.ConditionalWriteCount, r.ConflictCount, r.RetainedReadCount, err)
	}
}
