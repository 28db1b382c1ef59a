package mqtt_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestStockLibrariesConsumeFromAGroup(t *testing.T) {
	t.Parallel()
	libraries := listStockLibraries(t)
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 16})
	conn := connectService(t, cluster.Nodes[0])
	for index, library := range libraries {
		// QoS 0 is the default of each library.
		for qos := range 2 {
			t.Run(fmt.Sprint(library, "/qos-", qos), func(t *testing.T) {
				prefix := fmt.Sprintf("jobs/%d/%d/", index, qos)
				// The group exists before the publishes, so they wait for the member.
				creator, err := conn.JoinGroup(t.Context(), prefix+"+", "workers")
				requireNoError(t, err)
				creator.Close()
				// The messages exceed a member's first window.
				var expected []string
				for number := range 50 {
					expected = append(expected, fmt.Sprint(number))
					_, err := conn.Publish(t.Context(), prefix+"topic", []byte(expected[number]))
					requireNoError(t, err)
				}
				worker := startStockProcess(t, library.formatCommand(cluster.Nodes[0], "subscribe", "$share/workers/"+prefix+"+", qos))
				checkEqual(t, "payloads", fmt.Sprint(worker.waitForLine(t, expected[len(expected)-1])), fmt.Sprint(expected))
			})
		}
	}
}
