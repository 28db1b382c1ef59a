package mqtt_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	sdk "github.com/hivelane/hivelane/client"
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

func TestStockLibrariesShareAGroupsProgressWithTheSDK(t *testing.T) {
	t.Parallel()
	libraries := listStockLibraries(t)
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 16})
	conn := connectService(t, cluster.Nodes[0])
	for index, library := range libraries {
		t.Run(fmt.Sprint(library), func(t *testing.T) {
			prefix := fmt.Sprintf("jobs/%d/", index)
			publishPayload := func(payload string) {
				_, err := conn.Publish(t.Context(), prefix+"topic", []byte(payload))
				requireNoError(t, err)
			}
			consumeUntil := func(lastPayload string) (payloads []string) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				member, err := conn.JoinGroup(ctx, prefix+"+", "workers")
				requireNoError(t, err)
				requireNoError(t, member.Consume(ctx, func(message sdk.GroupMessage, gap *sdk.GapError) error {
					if gap != nil {
						return gap
					}
					if payloads = append(payloads, string(message.Payload)); string(message.Payload) == lastPayload {
						cancel()
					}
					return nil
				}))
				return payloads
			}
			publishPayload("first")
			checkEqual(t, "the first SDK member's payloads", fmt.Sprint(consumeUntil("first")), "[first]")

			publishPayload("second")
			// The end of the subtest kills the worker.
			t.Run("worker", func(t *testing.T) {
				command := library.formatCommand(cluster.Nodes[0], "subscribe", "$share/workers/"+prefix+"+", 1)
				payloads := startStockProcess(t, command).waitForLine(t, "second")
				checkEqual(t, "the worker's payloads", fmt.Sprint(payloads), "[second]")
			})

			publishPayload("third")
			// The kill can precede the worker's PUBACK.
			payloads := consumeUntil("third")
			if !slices.Equal(payloads, []string{"third"}) && !slices.Equal(payloads, []string{"second", "third"}) {
				t.Errorf("the second SDK member got %q, expected third, after at most second", payloads)
			}
		})
	}
}
