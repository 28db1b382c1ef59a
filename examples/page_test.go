package examples

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const slowLinkBytesPerSecond = 64_000 / 8

// slowLink is a TCP proxy that limits the rate toward the browser, and can be offline.
type slowLink struct {
	isOffline atomic.Bool
	// byteCount counts the bytes toward the browser.
	byteCount atomic.Int64
}

// startProxy returns the URL at which the link leads to webSocketURL.
func (l *slowLink) startProxy(f *fixture, webSocketURL string) string {
	target, err := url.Parse(webSocketURL)
	f.requireSuccess(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireSuccess(err)
	var goroutines sync.WaitGroup
	f.Cleanup(func() {
		l.isOffline.Store(true)
		listener.Close()
		goroutines.Wait()
	})
	goroutines.Go(func() {
		for browser, err := listener.Accept(); err == nil; browser, err = listener.Accept() {
			goroutines.Go(func() {
				defer browser.Close()
				gateway, err := net.Dial("tcp", target.Host)
				if err != nil {
					return
				}
				defer gateway.Close()
				goroutines.Go(func() { _, _ = io.Copy(gateway, browser) }) // The other direction ends the connection.
				l.copySlowly(browser, gateway)
			})
		}
	})
	return strings.Replace(webSocketURL, target.Host, listener.Addr().String(), 1)
}

func (l *slowLink) copySlowly(browser, gateway net.Conn) {
	const interval = time.Second / 20
	for !l.isOffline.Load() {
		intervalEnd := time.Now().Add(interval)
		_ = gateway.SetReadDeadline(intervalEnd) // The read reports a closed connection too.
		count, err := io.CopyN(browser, gateway, slowLinkBytesPerSecond/20)
		l.byteCount.Add(count)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		time.Sleep(time.Until(intervalEnd))
	}
}

// publishAssignments publishes one state for each driver, and returns the page's texts for them.
func (f *fixture) publishAssignments(drivers ...string) (events []string) {
	var states []string
	for _, driver := range drivers {
		states = append(states, fmt.Sprintf(`{"status": "assigned", "driver": %q}`, driver))
		events = append(events, "Your driver is on the way (driver: "+driver+")")
	}
	f.publishPayloads(stateTopic, states...)
	return events
}

// publishRoute publishes 1,200 locations of 200 bytes, of which only the last has lastX.
func (f *fixture) publishRoute(lastX int) {
	route := slices.Repeat([]string{fmt.Sprintf("%-200s", `{"x": 0, "y": 50}`)}, 1199)
	f.publishPayloads(locationTopic, append(route, fmt.Sprintf(`{"x": %d, "y": 50}`, lastX))...)
}

func TestPageResumesOnASlowLink(t *testing.T) {
	f, link := startFixture(t, 1), new(slowLink)
	page := f.openPage(func(host *devcluster.Node) string { return link.startProxy(f, host.WebSocketURL) })
	page.waitForText("connection", "Online")
	events := f.publishAssignments("ann")
	page.waitForEvents(events...)
	publishWhileOffline := func(publish func()) {
		link.isOffline.Store(true)
		page.waitForText("connection", "Reconnecting")
		publish()
		link.isOffline.Store(false)
	}

	publishWhileOffline(func() {
		f.publishRoute(10)
		events = append(events, f.publishAssignments("bob", "eve")...)
	})
	page.waitForLocation(10)
	page.waitForEvents(events...)
	f.publishRoute(20)
	page.waitForLocation(20)
	if count := link.byteCount.Load(); count > 100_000 {
		t.Errorf("the page received %d bytes, expected it to skip most of the 480,000 bytes of locations", count)
	}

	// This backlog takes longer than 1.5 keepalives, so as one WebSocket frame it would never arrive.
	publishWhileOffline(func() {
		var drivers []string
		for index := range 64 {
			drivers = append(drivers, fmt.Sprintf("%01000d", index))
		}
		events = append(events, f.publishAssignments(drivers...)...)
	})
	page.waitForEvents(events...)
	page.waitForText("notice", "")
}

func TestPageSurvivesRefusalsReloadsAndGaps(t *testing.T) {
	f := startFixture(t, 1)
	signToken := func(validFor time.Duration, pattern string) {
		token, err := auth.SignToken(filepath.Join(f.directory, "secrets", auth.SigningKeyPath), auth.TokenRequest{
			Subject: "rider", ExpiresAt: time.Now().Add(validFor),
			Permissions: auth.Permissions{Subscribe: []string{pattern}},
		})
		f.requireSuccess(err)
		f.requireSuccess(os.WriteFile(filepath.Join(f.directory, "rider.token"), []byte(token), 0o600))
	}
	// A new visitor starts with the retained state and the newest location.
	events := f.publishAssignments("bob", "ann")[1:]
	f.publishRoute(10)
	signToken(-time.Hour, "trip/42/#")
	page := f.openPage(getWebSocketURL)
	page.waitForText("connection", "Reconnecting .your sign-in has expired.*")
	signToken(time.Hour, "trip/43/#")
	page.waitForText("connection", "Reconnecting .your sign-in does not cover.*")
	signToken(time.Hour, "trip/42/#")
	page.waitForText("connection", "Online")
	page.waitForEvents(events...)
	page.waitForLocation(10)

	invalidPayloads := []string{"not JSON", "null", `{"x": "a", "status": "constructor"}`, ""}
	f.publishPayloads(locationTopic, invalidPayloads...)
	f.publishPayloads(stateTopic, invalidPayloads...)
	events = append(events, f.publishAssignments("<b>eve</b>")...)
	page.waitForEvents(events...)
	page.waitForLocation(10)

	// A discarded tab gets no event in which it could save, so the reload resumes after the events so far.
	page.Evaluate("Storage.prototype.setItem = () => {}")
	events = append(events, f.publishAssignments("first", "second", "third")...)
	page.Reload()
	page.waitForEvents(events...)
	page.waitForText("notice", "")

	// A tab can outlive the cluster that its position is from: the first gets a gap notice, the second a refusal.
	for _, position := range []string{"1:5", "18446744073709551615:5"} {
		page.Evaluate(fmt.Sprintf(`(sessionStorage.setItem(%q, '[{"position": %q, "text": "old"}]'),
			Storage.prototype.setItem = () => {})`, stateTopic, position))
		page.Reload()
		page.waitForText("notice", "Some updates may be missing.")
		page.waitForEvents("old", events[len(events)-1])
		page.waitForText("connection", "Online")
	}
}

func TestPageMissesNoStateBeforeItsFirstOneOrAtAShutdown(t *testing.T) {
	f, link := startFixture(t, 1), new(slowLink)
	page := f.openPage(func(host *devcluster.Node) string { return link.startProxy(f, host.WebSocketURL) })
	page.waitForText("connection", "Online")
	link.isOffline.Store(true)
	page.waitForText("connection", "Reconnecting")
	events := f.publishAssignments("ann", "bob")
	link.isOffline.Store(false)
	page.waitForEvents(events...)

	link.isOffline.Store(true)
	page.waitForText("connection", "Reconnecting")
	events = append(events, f.publishAssignments("before")...)
	f.requireSuccess(f.cluster.ShutDown(f.ctx))
	f.requireSuccess(f.hosts[0].Start())
	f.requireSuccess(f.hosts[0].WaitUntilReady(f.ctx))
	events = append(events, f.publishAssignments("first", "second")...)
	link.isOffline.Store(false)
	page.waitForEvents(events...)
	page.waitForText("notice", "")
}
