package mqtt_test

import (
	"net/http"
	"strings"
	"testing"

	sdk "github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestStockClientsReceiveMessagesWithAnyHeader(t *testing.T) {
	libraries := listStockLibraries(t)
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1}).FindNodes("ingress")[0]
	service := connectService(t, gateway)
	var subscribers []*stockProcess
	for _, library := range libraries {
		subscribers = append(subscribers, startSubscriber(t, service, library, gateway, "trip/#", 1))
	}
	texts := append([]string{"", "\x00", "\xff", "\xed\xa0\x80", "#", "__proto__"}, rejectedCharacters...)
	for _, text := range texts {
		options := []sdk.PublishOption{sdk.WithHeader(text, "1")}
		for _, name := range []string{"note", "$content_type", "$response_topic", "$correlation_data", "$payload_format", "$message_expiry"} {
			options = append(options, sdk.WithHeader(name, text))
		}
		_, err := service.Publish(t.Context(), "trip", []byte("sdk"), options...)
		requireNoError(t, err)
	}
	for _, test := range []struct {
		path     string
		expected int
	}{{"trip", http.StatusOK}, {"trip/%C2%85", http.StatusBadRequest}, {"dead-letter/work/trip", http.StatusBadRequest}} {
		url := "http://" + strings.Split(gateway.WebSocketURL, "/")[2] + "/publish/" + test.path
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("http"))
		requireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"text/plain;\tcharset=utf-8"}, "Traceparent": {"\xff"}, "Tracestate": {"a=\u0085"}}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		checkEqual(t, "status of "+test.path, response.StatusCode, test.expected)
	}
	for _, subscriber := range subscribers {
		// Each later subscriber's start has published another "0".
		output := strings.TrimLeft(strings.Join(subscriber.waitForLine(t, "http"), " "), "0 ")
		checkEqual(t, "output of "+subscriber.name, output, strings.Repeat("sdk ", len(texts))+"http")
	}
}
