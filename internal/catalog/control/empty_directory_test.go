package control

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestEmptyDirectoryReplacesOnlyDispensableFiles(t *testing.T) {
	deleteFiles := func([]assignment.SavedShard) []assignment.SavedShard { return nil }
	lowerGenerations := func(files []assignment.SavedShard) []assignment.SavedShard {
		for index := range files {
			files[index].Generation--
		}
		return files
	}
	for _, test := range []struct {
		name string
		// editFiles changes the files of broker 1.
		editFiles             func([]assignment.SavedShard) []assignment.SavedShard
		isSaveOff, isAdmitted bool
	}{
		{"files on a majority", slices.Clone[[]assignment.SavedShard], false, true},
		{"files on a minority", deleteFiles, false, false},
		{"files of an earlier generation", lowerGenerations, false, false},
		{"save off", deleteFiles, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			c.restartFromFiles(1, false)
			addFiles, replaced := c.editReport, c.brokers[2]
			c.editReport = func(broker *testBroker, report *assignment.Report) {
				if addFiles(broker, report); broker == c.brokers[1] {
					report.SavedShards = test.editFiles(slices.Clone(report.SavedShards))
				}
			}
			c.start(replaced)
			c.run(10 * time.Second)
			c.kill(replaced)
			c.replaceController()
			replaced.IsSaveOff = test.isSaveOff
			c.startEmpty(replaced)
			c.start(c.brokers[1])
			c.run(2 * time.Minute)
			checkEqual(t, "WasRegistered", replaced.WasRegistered, test.isAdmitted)
			checkEqual(t, "the shards are available", c.getStatus().UnavailableShardCount == 0, test.isAdmitted)
			checkEqual(t, "the status lists a loss", c.isLossListed(), test.isAdmitted)
		})
	}
}
