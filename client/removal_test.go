package client_test

import (
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The previous release stored retained messages under such names.
func TestRemovalPassesForANameThatIsNoLongerValid(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 1}))
	_, err := conn.Publish(t.Context(), "state/\u00e9", nil, client.WithRetain())
	check(t, err)
	_, err = conn.Publish(t.Context(), "state/\u0085", nil, client.WithRetain())
	check(t, err)
}
