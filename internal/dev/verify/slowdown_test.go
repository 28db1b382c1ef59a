package verify

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestClusterRoutesAroundASlowBroker(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the proxy needs Linux")
	}
	for _, fault := range []devcluster.Fault{
		{Kind: devcluster.FaultDelay, Delay: 3 * time.Second},
		{Kind: devcluster.FaultCapInbound, BitsPerSecond: 100_000},
	} {
		t.Run(string(fault.Kind), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{Brokers: 4, Gateways: 1, PeerProxy: true})
			topic := f.FormatTopic("trip", 0)
			slow := f.findReplicas(topic)[0]
			f.check(f.holdFault(f.ctx, f.cluster, Fault{Fault: fault, Nodes: []*devcluster.Node{slow}}, func() error {
				for !f.hasLogged("slow host quarantined") || f.findReplicas(topic)[0] == slow {
					f.check(Sleep(f.ctx, pollInterval))
				}
				f.waitForService()
				return nil
			}))
			if report := f.finish(); report.GapCount > 0 {
				t.Errorf("%d gap notices, expected none", report.GapCount)
			}
		})
	}
}

// hasLogged reports whether any node's log contains message.
func (f *fixture) hasLogged(message string) bool {
	for _, node := range f.cluster.Nodes {
		content, err := os.ReadFile(node.LogPath)
		f.check(err)
		if strings.Contains(string(content), message) {
			return true
		}
	}
	return false
}
