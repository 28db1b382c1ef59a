package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestCrashGivesNoGapForAcknowledgedShortLivedMessages(t *testing.T) {
	t.Parallel()
	const lifetime = 5 * time.Second
	for _, hasRule := range []bool{true, false} {
		for _, pubackDelay := range []time.Duration{0, 1200 * time.Millisecond} {
			t.Run(fmt.Sprintf("hasRule=%t,pubackDelay=%s", hasRule, pubackDelay), func(t *testing.T) {
				c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute, func(c *cluster) {
					rules := []wire.RetentionRule{{Filter: "offer/+", Retention: lifetime}}
					c.table.RetentionPolicy = wire.RetentionPolicy{Version: 1, Rules: rules}
				})
				topic, options := "offer/7", []connectOption{withSession(600)}
				if !hasRule {
					topic, options = "expiring", append(options, withPositions)
				}
				dispatch, phone := c.connect(1, "dispatch"), c.connect(0, findClientID(0, ""), options...)
				phone.subscribe(topic)
				dispatch.publishWithExpiry(topic, "offer", uint32(lifetime/time.Second), false)
				c.run(pubackDelay)
				phone.expectPayloads("offer")
				c.run(600 * time.Millisecond)
				c.gateways[0].Kill()
				c.run(2 * lifetime)
				phone = c.resume(1, findClientID(0, ""), options...)
				c.run(5 * time.Second)
				phone.expectPayloads()
				checkEqual(t, "the connection is closed", phone.isClosed, false)
			})
		}
	}
}

func TestDeepFilterHasExactGaps(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{strings.Repeat("a/", 6), "+/" + strings.Repeat("a/", 14)} {
		for level, isGap := range map[string]bool{"location": false, "offer": true} {
			c := newCluster(t, 1, gateway.Config{})
			phone := c.connect(0, "phone", withSession(3600))
			phone.subscribe(prefix + "+/offer")
			phone.closeSocket()
			c.connect(1, "driver").publish(strings.ReplaceAll(prefix, "+", "a")+"42/"+level, "expires")
			c.run(10 * testRetention)
			phone = c.resume(1, "phone", withSession(3600))
			c.run(10 * time.Second)
			checkEqual(t, "the session ends for "+prefix+level, phone.isClosed, isGap)
		}
	}
}
