package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPurgeOfAWillClosesItsConnectionAndKeepsItsSession(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	dispatch, phones := c.subscribeToWills(), c.connectPhones(2, 5)
	phones[0].subscribe("offer/0")
	c.purgeAllShards("status/0")
	c.run(2*wire.HolderKeepaliveInterval + 500*time.Millisecond)
	checkEqual(t, "isClosed with the purged will", phones[0].isClosed, true)
	checkEqual(t, "isClosed with another will", phones[1].isClosed, false)
	c.run(time.Minute)
	checkEqual(t, "number of wills", len(dispatch.received), 0)
	c.resume(1, "phone-0", withSession(600), withWill("status/0", 0)).closeSocket()
	checkEqual(t, "topic of the next connection's will", expect[*packets.Publish](dispatch).Topic, "status/0")
}
