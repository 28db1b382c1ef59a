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

// replayingWorkerPrologue reconnects with a publish from its time offline, whose replay never ends. The first call
// fails, and the connection breaks after its PUBACK.
const replayingWorkerPrologue = `
const mqtt = require('mqtt'), url = process.argv[1], options = { protocolVersion: Number(process.argv[2]) };
const client = mqtt.connect(url, {
  ...options, clientId: 'worker', clean: false, properties: { sessionExpiryInterval: 600 }, reconnectPeriod: 50,
});
let callCount = 0;
async function findDriver() {
  console.log('call', ++callCount);
  if (callCount === 1) throw new Error('the first call fails');
  return 'ann';
}
client.outgoingStore.del = () => {};
client.once('close', () => client.publish('metric', '', { qos: 1 }));
client.on('packetreceive', (packet) => packet.cmd === 'suback' && client.stream.destroy());
client.on('packetreceive', (packet) => packet.cmd === 'puback' && console.log('replaying'));
client.on('packetsend', (packet) => packet.cmd === 'puback' && setImmediate(() => client.stream.end()));
`

// startManualWorker runs the JavaScript of docs/groups.md after prologue, against a new cluster.
func startManualWorker(t *testing.T, prologue string, arguments ...string) (*stockProcess, *devcluster.Node) {
	listStockLibraries(t)
	page, err := os.ReadFile("../../../docs/groups.md")
	requireNoError(t, err)
	program := prologue
	for _, block := range regexp.MustCompile("(?s)```js\n(.*?)```").FindAllSubmatch(page, -1) {
		program += string(block[1])
	}
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4})
	gateway := cluster.FindNodes(devcluster.RoleEgress)[0]
	command := []string{"node", "-e", program, fmt.Sprint("mqtt://", gateway.MQTTAddress)}
	return startStockProcess(t, append(command, arguments...)), gateway
}

func TestManualsMQTTJSWorkerLosesNoRetryRequestInAReplay(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"4", "5"} {
		worker, gateway := startManualWorker(t, replayingWorkerPrologue, version)
		worker.waitForLine(t, "replaying")
		_, err := connectService(t, gateway).Publish(t.Context(), "trip/1/request", nil)
		requireNoError(t, err)
		worker.waitForLine(t, "call 2")
	}
}

func TestManualsMQTTJSWorkerCanAwaitAPublish(t *testing.T) {
	t.Parallel()
	worker, gateway := startManualWorker(t, manualWorkerPrologue)
	worker.waitForLine(t, "subscribed")
	service := connectService(t, gateway)
	_, err := service.Publish(t.Context(), "trip/1/request", nil)
	requireNoError(t, err)
	worker.waitForLine(t, "acknowledged")
	state, err := service.GetRetained(t.Context(), "trip/1/state")
	requireNoError(t, err)
	checkEqual(t, "state", string(state.Payload), "ann")
}
