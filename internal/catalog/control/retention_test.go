package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestRuleThatTheShardsCannotStoreIsRefused(t *testing.T) {
	state := &State{Cluster: wire.Cluster{Retention: time.Minute}, FinalizedVersion: wire.PeerProtocolVersion}
	setRule := func(filter string, retention time.Duration, unixSeconds int64) (isAccepted bool) {
		change, err := state.SetRetention(wire.RetentionRule{Filter: filter, Retention: retention}, unixSeconds)
		if err != nil {
			return false
		}
		state, err = state.Apply(change)
		return err == nil
	}
	for index := range wire.MaxStoredRuleCount {
		filter := fmt.Sprint("topic/", index)
		checkEqual(t, "the rule is set and unset", setRule(filter, time.Minute, 1) && setRule(filter, 0, 1), true)
	}
	checkEqual(t, "a further rule is accepted", setRule("new", time.Minute, 61), false)
	checkEqual(t, "a stored rule is accepted", setRule("topic/0", time.Minute, 61), true)
	checkEqual(t, "a further rule is accepted later", setRule("new", time.Minute, 76), true)
}
