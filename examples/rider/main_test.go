package main

import (
	"net/http/httptest"
	"os"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestPageResumesAfterGoingOffline(t *testing.T) {
	const libraryPath = "../../node_modules/mqtt/dist/mqtt.esm.js"
	if _, err := os.Stat(libraryPath); err != nil && os.Getenv("CI") == "" {
		t.Skipf("MQTT.js is not installed (npm ci): %v", err)
	}
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1}).FindNode("gateway-0")
	conn, err := client.Connect(t.Context(), []string{gateway.ClientAddress})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	server := httptest.NewServer(newHandler(gateway.WebSocketURL, libraryPath))
	defer server.Close()
	page := browsertest.OpenPage(t, server.URL)
	getText := func(id string) string { return "document.getElementById('" + id + "').textContent" }
	go publishLocations(t.Context(), conn)
	page.WaitUntil(getText("received") + " >= 10")

	page.Evaluate("document.getElementById('toggle').click()")
	page.WaitUntil(getText("status") + " === 'Offline'")
	observer, err := conn.Subscribe(t.Context(), topic)
	if err != nil {
		t.Fatal(err)
	}
	for message, err := range observer.ReceiveMessages(t.Context()) {
		if err != nil {
			t.Fatal(err)
		}
		if message.Position.Sequence > observer.StartPosition().Sequence+10 {
			break
		}
	}

	page.Evaluate("document.getElementById('toggle').click()")
	page.WaitUntil(getText("recovered") + " >= 10 && !document.querySelector('#route :last-child').classList.contains('recovered')")
	page.SaveScreenshot("rider")
	if missed := page.Evaluate(getText("missed")); missed != "0" {
		t.Errorf("the page missed %s locations, expected 0", missed)
	}
}
