package mqtt_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// manualWorkerPrologue defines what the manual's worker uses, and reports its SUBACK and each PUBACK that it sends.
const manualWorkerPrologue = `
const mqtt = require('mqtt'), url = process.argv[1], options = { protocolVersion: 5 };
const client = mqtt.connect(url, options), findDriver = async () => 'ann';
client.on('packetreceive', (packet) => packet.cmd === 'suback' && console.log('subscribed'));
client.on('packetsend', (packet) => packet.cmd === 'puback' && console.log('acknowledged'));
`

func TestManualsMQTTJSWorkerCanAwaitAPublish(t *testing.T) {
	t.Parallel()
	listStockLibraries(t)
	page, err := os.ReadFile("../../../docs/groups.md")
	requireNoError(t, err)
	program := manualWorkerPrologue
	for _, block := range regexp.MustCompile("(?s)```js\n(.*?)```").FindAllSubmatch(page, -1) {
		program += string(block[1])
	}
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4})
	gateway := cluster.FindNodes(devcluster.RoleEgress)[0]
	worker := startStockProcess(t, []string{"node", "-e", program, fmt.Sprint("mqtt://", gateway.MQTTAddress)})
	worker.waitForLine(t, "subscribed")
	service := connectService(t, gateway)
	_, err = service.Publish(t.Context(), "trip/1/request", nil)
	requireNoError(t, err)
	worker.waitForLine(t, "acknowledged")
	state, err := service.GetRetained(t.Context(), "trip/1/state")
	requireNoError(t, err)
	checkEqual(t, "state", string(state.Payload), "ann")
}
