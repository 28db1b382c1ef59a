package main

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

type fixture struct {
	*browsertest.Page
	t        *testing.T
	gateways []*devcluster.Node
	driver   *client.Conn
}

// openPage starts a cluster, with credentials unless their directory is "". The driver uses the last gateway.
func openPage(t *testing.T, o options, credentials string) *fixture {
	o.libraryPath = "../../node_modules/mqtt/dist/mqtt.esm.js"
	if _, err := os.Stat(o.libraryPath); err != nil && os.Getenv("CI") == "" {
		t.Skipf("MQTT.js is not installed (npm ci): %v", err)
	}
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, Credentials: credentials})
	f := &fixture{t: t, gateways: cluster.FindNodes("egress")}
	o.servers, o.webSocketURLs = f.gateways[1].ClientAddress, f.gateways[0].WebSocketURL+","+f.gateways[1].WebSocketURL
	var err error
	if f.driver, err = o.connectDriver(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.driver.Close() })
	server := httptest.NewServer(o.newHandler())
	t.Cleanup(server.Close)
	var browserOptions []chromedp.ExecAllocatorOption
	if credentials != "" {
		browserOptions = append(browserOptions, browsertest.TrustServerKey(t, f.gateways[0].ClientAddress, o.authorityPath))
	}
	f.Page = browsertest.OpenPage(t, server.URL, browserOptions...)
	return f
}

func (f *fixture) waitForText(id, expected string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("new RegExp(%q).test(document.getElementById(%q).textContent)", "^"+expected+"$", id))
}

func (f *fixture) publishPayloads(payloads ...string) {
	f.t.Helper()
	for _, payload := range payloads {
		if _, err := f.driver.Publish(f.t.Context(), topic, []byte(payload)); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) publishRoute(count int) {
	f.t.Helper()
	for step := range count {
		f.publishPayloads(fmt.Sprintf(`{"x":%d,"y":50,"unixMillis":%d}`, 10*step, time.Now().UnixMilli()-1))
	}
}

func (f *fixture) toggleConnection() { f.Evaluate("document.getElementById('toggle').click()") }

// checkFaults starts on a page that is online, and expects each location exactly once.
func (f *fixture) checkFaults() {
	f.publishPayloads("not JSON", "null", `{"x":"a"}`, "")
	f.publishRoute(3)
	f.waitForText("received", "3")
	f.waitForText("invalid", "4")

	f.toggleConnection()
	f.waitForText("status", "Offline")
	f.publishRoute(10)
	f.toggleConnection()
	f.waitForText("recovered", "10")
	f.publishPayloads(fmt.Sprintf(`{"x":1,"y":1,"unixMillis":%d}`, time.Now().UnixMilli()+1))
	f.waitForText("received", "14")
	f.waitForText("recovered", "10")
	f.waitForText("missed", "0")
	f.SaveScreenshot("rider")

	f.toggleConnection()
	f.waitForText("status", "Offline")
	f.publishRoute(5)
	f.Reload()
	f.waitForText("received", "19")
	f.WaitUntil(`document.querySelectorAll("#route circle").length === 19`)

	// A page that has just loaded is on the first gateway.
	if err := f.gateways[0].Kill(); err != nil {
		f.t.Fatal(err)
	}
	killedAt := time.Now()
	f.publishRoute(2)
	f.waitForText("received", "21")
	f.t.Logf("the page had caught up %s after its gateway's death", time.Since(killedAt))
	f.waitForText("status", "Online")
	f.waitForText("missed", "0")
}

func TestPageSurvivesFaults(t *testing.T) {
	f := openPage(t, options{}, "")
	f.waitForText("status", "Online")
	f.checkFaults()

	// A tab can outlive the cluster that its position is from.
	for _, position := range []string{"1:5", "18446744073709551615:5"} {
		f.reloadAsNewVisitor(position)
		f.waitForText("notice", "Part of the route is missing.*")
		f.waitForText("status", "Online")
		f.publishRoute(1)
		f.waitForText("received", "[1-9].*")
		f.waitForText("missed", `(\?|\d+\+)`)
	}

	if _, err := f.driver.Publish(t.Context(), topic, []byte(`{"x":1,"y":2}`), client.WithRetain()); err != nil {
		t.Fatal(err)
	}
	f.publishRoute(5)
	f.reloadAsNewVisitor("")
	f.waitForText("received", "1")
	f.publishRoute(1)
	f.waitForText("received", "2")
	f.waitForText("missed", "0")
}

func TestDiscardedTabKeepsItsRoute(t *testing.T) {
	f := openPage(t, options{}, "")
	f.waitForText("status", "Online")
	f.publishRoute(5)
	f.waitForText("received", "5")
	// A discarded tab gets no event in which it could save.
	f.Evaluate("Storage.prototype.setItem = () => {}")
	f.Reload()
	f.waitForText("status", "Online")
	f.publishRoute(1)
	f.waitForText("received", "6")
	f.WaitUntil(`document.querySelectorAll("#route circle").length === 6`)
}

// reloadAsNewVisitor leaves only position in the tab's storage.
func (f *fixture) reloadAsNewVisitor(position string) {
	f.Evaluate(fmt.Sprintf(`(sessionStorage.setItem("progress", '{"positions":{%q:%q}}'), Storage.prototype.setItem = () => {})`, topic, position))
	f.Reload()
}

func TestPageSurvivesRefusalAndFaultsOverTLS(t *testing.T) {
	directory := t.TempDir()
	if err := auth.Generate(directory, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	o := options{
		authorityPath: filepath.Join(directory, auth.ClientCAPath), driverTokenPath: filepath.Join(directory, auth.ClientTokenPath),
		riderTokenPath: filepath.Join(directory, "rider-token"),
	}
	writeToken := func(validFor time.Duration, pattern string) {
		request := auth.TokenRequest{Subject: "rider", ExpiresAt: time.Now().Add(validFor), Permissions: auth.Permissions{Subscribe: []string{pattern}}}
		token, err := auth.SignToken(filepath.Join(directory, auth.SigningKeyPath), request)
		if err == nil {
			err = os.WriteFile(o.riderTokenPath, []byte(token), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	writeToken(-time.Hour, topic)
	f := openPage(t, o, directory)
	if !strings.HasPrefix(f.gateways[0].WebSocketURL, "wss:") {
		t.Fatalf("the page uses %s, expected TLS", f.gateways[0].WebSocketURL)
	}
	f.waitForText("status", "Reconnecting .your sign-in has expired.*")
	writeToken(time.Hour, "another/topic")
	f.waitForText("status", "Reconnecting .your sign-in does not cover.*")
	writeToken(time.Hour, topic)
	f.waitForText("status", "Online")
	f.checkFaults()
}
