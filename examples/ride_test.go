package examples

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/client"
)

const stateTopic, locationTopic = "trip/42/state", "trip/42/location"

func (f *fixture) answerOffers(offers []client.Message, answer string) {
	f.Helper()
	for _, offer := range offers {
		f.requireSuccess(f.conn.Reply(f.ctx, offer, []byte(answer)))
	}
}

// Both dispatchers get an "accept" for every trip, each from another driver.
func TestRacingDispatchersAssignEachTripOnce(t *testing.T) {
	const tripCount = 50
	f := startFixture(t, 3)
	offersToBob, offersToEve := f.subscribeTo("driver/bob/offer"), f.subscribeTo("driver/eve/offer")
	first := f.startDispatcher()
	f.publishPayloads("trip/invalid/request", "not JSON")
	for trip := range tripCount {
		f.publishPayloads(fmt.Sprintf("trip/%d/request", trip), `{"candidates": ["bob", "eve"]}`)
	}
	offersOfFirst := f.receiveMessages(offersToBob, tripCount)
	first.waitForOutput(0, "trip invalid: invalid request", 1)
	first.sendSignal(syscall.SIGSTOP)

	second := f.startDispatcher()
	f.answerOffers(f.receiveMessages(offersToBob, tripCount), "decline")
	offersOfSecond := f.receiveMessages(offersToEve, tripCount)
	first.sendSignal(syscall.SIGCONT)
	for index := range tripCount {
		if index == tripCount/2 {
			f.requireSuccess(f.hosts[0].Kill())
		}
		rival := slices.IndexFunc(offersOfSecond, func(offer client.Message) bool {
			return slices.Equal(offer.Payload, offersOfFirst[index].Payload)
		})
		pair := []client.Message{offersOfFirst[index], offersOfSecond[rival]}
		f.answerOffers([]client.Message{pair[index%2], pair[1-index%2]}, "accept")
	}

	// A dispatcher finishes its calls before it exits.
	for _, dispatcher := range []*process{first, second} {
		dispatcher.sendSignal(syscall.SIGTERM)
		select {
		case <-dispatcher.exited:
		case <-f.ctx.Done():
			t.Fatal("a dispatcher has not exited after SIGTERM")
		}
		if state := dispatcher.command.ProcessState; !state.Success() {
			t.Errorf("a dispatcher ended with %s, expected exit code 0", state)
		}
	}
	output := first.getOutput() + second.getOutput()
	for trip := range tripCount {
		states := f.readPayloads(fmt.Sprintf("trip/%d/state", trip))
		if len(states) != 1 || !strings.Contains(states[0], "assigned") {
			t.Fatalf("trip %d has the states %q, expected one assignment", trip, states)
		}
		for _, outcome := range []string{"published " + states[0], "conflict"} {
			if count := strings.Count(output, fmt.Sprintf("trip %d: %s", trip, outcome)); count != 1 {
				t.Errorf("trip %d: the dispatchers printed %q %d times, expected once", trip, outcome, count)
			}
		}
	}
}

func TestRideSurvivesTheDeathsOfADispatcherAndAHost(t *testing.T) {
	f := startFixture(t, 3)
	offersToBob, locations := f.subscribeTo("driver/bob/offer"), f.subscribeTo(locationTopic)
	page := f.openPage(getWebSocketURL)
	f.startDriver("0.05")
	first := f.startDispatcher()
	page.waitForText("connection", "Online")
	f.publishPayloads("trip/42/request", `{"candidates": ["bob", "ann"]}`)
	f.receiveMessages(offersToBob, 1)
	first.sendSignal(syscall.SIGKILL)
	second := f.startDispatcher()
	f.answerOffers(f.receiveMessages(offersToBob, 1), "decline")

	// The driver and the page are on the first host.
	f.receiveMessages(locations, 5)
	f.requireSuccess(f.hosts[0].Kill())
	page.waitForEvents(completedRideEvents...)
	route := f.readPayloads(locationTopic)
	var destination struct{ X float64 }
	f.requireSuccess(json.Unmarshal([]byte(route[len(route)-1]), &destination))
	page.waitForLocation(destination.X)
	page.waitForText("notice", "")
	page.SaveScreenshot("rider")

	f.publishPayloads("trip/42/request", `{"candidates": ["ann"]}`)
	second.waitForOutput(0, "trip 42: already has a state", 1)
	if states := f.readPayloads(stateTopic); len(states) != len(completedRideEvents) {
		t.Errorf("the trip has the states %q, expected %d", states, len(completedRideEvents))
	}
}

func TestDriverSurvivesInvalidMessages(t *testing.T) {
	f := startFixture(t, 1)
	driver := f.startDriver("0.01")
	expectAnswer := func(tripID, expected string) {
		t.Helper()
		reply, err := f.conn.Request(f.ctx, "driver/ann/offer", []byte(tripID))
		if err != nil || string(reply.Payload) != expected {
			t.Fatalf("the answer to trip %s is %q (%v), expected %q", tripID, reply.Payload, err, expected)
		}
	}
	f.publishPayloads("driver/ann/offer", "\xff", "no response topic")
	expectAnswer("42", "accept")
	expectAnswer("43", "decline")
	expectAnswer("42", "accept")
	driver.waitForOutput(0, "subscription: Granted QoS 1", 2)
	invalidStates := []string{"not JSON", "NaN", "{}", strings.Repeat("[", 100_000)}
	f.publishPayloads(stateTopic, invalidStates...)
	driver.waitForOutput(0, "skipped a message on "+stateTopic, len(invalidStates))

	// The trip goes to another driver, which leaves ann free.
	f.publishPayloads(stateTopic, `{"status": "assigned", "driver": "bob"}`)
	driver.waitForOutput(0, "trip 42: assigned", 1)
	expectAnswer("43", "accept")
	if route := f.readPayloads(locationTopic); len(route) > 0 {
		t.Errorf("ann published %d locations for the trip of bob, expected none", len(route))
	}
}
