package control

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestStatusCountsARecreatedShardOnce(t *testing.T) {
	f := newHistoryFixture(t)
	recreateAllShards := func() (problems string) {
		f.now = f.now.Add(time.Minute)
		f.RecordLoss(f.now, 16)
		f.recordEvents()
		return strings.Join(f.previous.Problems, ";")
	}
	checkEqual(t, "the first loss names 16 shards", strings.Contains(recreateAllShards(), "16 shards lost"), true)
	problems := recreateAllShards()
	knownbug.Expect(t, "ADM-12", strings.Contains(problems, "32 shards lost"), "the problems are %q", problems)
}
