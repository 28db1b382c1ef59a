package mqtt_test

import (
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
)

// permissiveVerifier permits everything to the subject that its token names.
type permissiveVerifier struct{}

func (permissiveVerifier) VerifyToken(subject string) (*auth.Identity, error) {
	patterns := []string{"#"}
	return auth.NewIdentity(subject, time.Unix(1<<33, 0), auth.Permissions{Publish: patterns, Subscribe: patterns, Filter: patterns, Group: []string{"+"}})
}

func TestSharedFilterAboveTheLimitOfPatternsIsNotSaved(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: permissiveVerifier{}})
	holder, worker := c.connect(1, "holder", withToken("service")), c.connect(0, "worker", withToken("service"), withSession(600))
	holder.subscribe("+" + strings.Repeat("/", 1000))
	worker.subscribe("$share/admitted/+" + strings.Repeat("/", 999))
	worker.subscribe("trip")
	worker.send(&packets.Subscribe{PacketID: 9, Subscriptions: []packets.SubOptions{{Topic: "$share/refused/+" + strings.Repeat("/", 998), QoS: 1}}})
	worker.expectDisconnect(packets.DisconnectQuotaExceeded)

	worker = c.resume(1, "worker", withToken("service"), withSession(600))
	c.run(time.Second)
	holder.publish("trip", "topic")
	worker.expectPayloads("topic")
	holder.publish("job"+strings.Repeat("/", 999), "shared")
	worker.expectPayloads("shared")
}
