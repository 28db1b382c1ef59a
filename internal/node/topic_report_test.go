package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// topicReportFixture looks at topics through the command line and the dashboard.
type topicReportFixture struct {
	t    *testing.T
	node *devcluster.Node
	conn *client.Conn
}

func newTopicReportFixture(t *testing.T, options devcluster.Options) *topicReportFixture {
	t.Parallel()
	options.Combined, options.Replicas, options.Shards = 1, 1, 4
	f := &topicReportFixture{t: t, node: devclustertest.Start(t, options).Nodes[0]}
	var err error
	f.conn, err = client.Connect(newTestContext(t), []string{f.node.ClientAddress}, client.WithName("service"))
	requireSuccess(t, err)
	t.Cleanup(func() { f.conn.Close() })
	return f
}

func (f *topicReportFixture) waitForReport(topic, pattern string) {
	f.t.Helper()
	waitForOutput(f.t, pattern, func() string {
		_, output := runCommand(f.t, "topic", topic, "--admin", f.node.AdminAddress)
		return output
	})
}

// checkPage searches for text with the button of view, and expects a JavaScript pattern in the result.
func (f *topicReportFixture) checkPage(view, text, pattern string) {
	f.t.Helper()
	page := browsertest.OpenPage(f.t, f.node.GetAdminURL())
	page.WaitUntil(`document.querySelector("#health").textContent !== "Sampling…"`)
	page.Evaluate(fmt.Sprintf(`document.querySelector("#search-text").value = %q`, text))
	page.Evaluate(fmt.Sprintf(`document.querySelector("#search [value=%s]").click()`, view))
	page.WaitUntil(pattern + `.test(document.querySelector("#detail-content").innerText)`)
	page.ExpectValues(map[string]string{`/NaN|undefined/.test(document.body.innerText)`: "false"})
	page.SaveScreenshot(view)
}

func TestTopicReportNamesTheReasonOfRefusals(t *testing.T) {
	f := newTopicReportFixture(t, devcluster.Options{NodeArguments: []string{"--topic-quota", "1MiB"}})
	var publisher sync.WaitGroup
	t.Cleanup(publisher.Wait)
	publisher.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			_, _ = f.conn.Publish(t.Context(), "video", make([]byte, 100<<10)) // Most are refused.
		}
	})
	f.waitForReport("video", `Refused: +\d+ publishes/s: .*quota`)
	f.checkPage("topic", "video", `/Publishes are refused at \d+\/s: .*quota/`)
}

func TestTopicReportHasTheRetainedMessageAfterTheWindow(t *testing.T) {
	f := newTopicReportFixture(t, devcluster.Options{Retention: time.Second})
	_, err := f.conn.Publish(newTestContext(t), "price", []byte("12.50"), client.WithRetain())
	requireSuccess(t, err)
	f.waitForReport("price", `(?s)Stored: +0 messages.*RETAINED.*"12.50"`)
	f.checkPage("topic", " price ", `/Retained message[^]*12\.50/`)
}

func TestTopicReportHasOnlyThatTopicsLags(t *testing.T) {
	f, ctx := newTopicReportFixture(t, devcluster.Options{}), newTestContext(t)
	publishMessages := func(topic string, count int) {
		for range count {
			_, err := f.conn.Publish(ctx, topic, nil)
			requireSuccess(t, err)
		}
	}
	publishMessages("trip/1", 3)
	stopped, err := f.conn.Subscribe(ctx, "trip/#", client.WithCheckpoint("export"))
	requireSuccess(t, err)
	requireSuccess(t, stopped.SaveCheckpoint(ctx))
	stopped.Close()
	member, err := f.conn.JoinGroup(ctx, "trip/+", "billing")
	requireSuccess(t, err)
	requireSuccess(t, member.Close())
	_, err = f.conn.Subscribe(ctx, "trip/+") // Nothing reads it.
	requireSuccess(t, err)
	publishMessages("trip/2", 50)
	publishMessages("trip/1", 20)

	f.waitForReport("trip/1", `\d+s +~20 +"service"`)
	f.waitForReport("trip/2", `(?s)50 +group +"billing".*50 +checkpoint +"export"`)
	f.waitForReport("trip/3", `(?s)\n0s +0 +"service".*\n0s +0 +group`)
	f.checkPage("topic", "trip/2", `/about 50[^]*billing\s+group\s+trip\/\+\s+\S+ m?s\s+50/`)
}

func TestPageShowsSavesShardKeysAndDeadLetters(t *testing.T) {
	keys, err := wire.ParseShardKeys("trip/+")
	requireSuccess(t, err)
	f, ctx := newTopicReportFixture(t, devcluster.Options{ShardKeys: keys}), newTestContext(t)
	member, err := f.conn.JoinGroup(ctx, "trip/#", "billing", client.WithMaxAttempts(2))
	requireSuccess(t, err)
	var consumer sync.WaitGroup
	t.Cleanup(consumer.Wait)
	consumer.Go(func() {
		_ = member.Consume(t.Context(), func(message client.GroupMessage, _ *client.GapError) error {
			if len(message.Payload) == 0 {
				return nil
			}
			return client.RetryAfter(time.Millisecond)
		})
	})
	const letterCount = 3
	for trip := range letterCount {
		_, err := f.conn.Publish(ctx, fmt.Sprintf("trip/%d/fare", trip), []byte("secret"))
		requireSuccess(t, err)
	}
	waitForOutput(t, fmt.Sprintf(`"dead_letter_count":%d`, letterCount), func() string {
		// A group gives a message up only if others succeed.
		_, err := f.conn.Publish(ctx, "trip/valid", nil)
		requireSuccess(t, err)
		_, output := runCommand(t, "groups", "--json", "--admin", f.node.AdminAddress)
		return output
	})

	page := browsertest.OpenPage(t, f.node.GetAdminURL())
	waitForText := func(pattern string) { page.WaitUntil(pattern + `.test(document.body.innerText)`) }
	clickLink := func(view string) {
		link := fmt.Sprintf(`document.querySelector("a[href^='#%s']")`, view)
		page.WaitUntil(link + " !== null")
		page.Evaluate(link + ".click()")
	}
	waitForText(`/Saved state\s+[\d.]+ m?s\s+old at most, on 1 of 1 broker/`)
	clickLink("nodes")
	waitForText(`/Dashboard[^]*Saved state[^]*[\d.]+ m?s old/`)
	page.SaveScreenshot("nodes")
	clickLink("groups")
	clickLink("dead-letters")
	waitForText(`/3 of 3 dead letters[^]*billing[^]*trip\/\d+\/fare/`)
	page.SaveScreenshot("dead-letters")
	page.Evaluate(`document.querySelector("#detail-content td a").click()`)
	waitForText(`/Shard key\s+trip\/\+\s+only these levels/`)
	page.SaveScreenshot("shard-key")

	// A viewer token permits this call, so it must have no payload.
	request := strings.NewReader(`{"name": "billing"}`)
	response, err := http.Post(f.node.GetAdminURL()+admin.DeadLettersPath, "application/json", request)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || !bytes.Contains(body, []byte("/fare")) || bytes.Contains(body, []byte("payload")) {
		t.Errorf("%s returned %s (%v), expected topics and no payload", admin.DeadLettersPath, body, err)
	}
}

func TestClientIsFoundByEachOfItsLabels(t *testing.T) {
	f := newTopicReportFixture(t, devcluster.Options{})
	_, output := runCommand(t, "clients", "service", "--json", "--admin", f.node.AdminAddress)
	var listed gateway.ClientInfo
	requireSuccess(t, json.Unmarshal([]byte(output), &listed))
	for _, label := range []string{listed.Principal, listed.Address, "service " + listed.Address} {
		expectOutput(t, 0, `"name":"service"`, "clients", label, "--json", "--admin", f.node.AdminAddress)
	}
	f.checkPage("client", listed.Principal, `/1 connection/`)
}
