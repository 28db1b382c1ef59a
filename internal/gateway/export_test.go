package gateway

import "github.com/hivelane/hivelane/internal/auth"

// The tests speak the native protocol, whose package imports this one, so they are external and need these names.
const (
	MaxHeartbeatInterval = maxHeartbeatInterval
	MaxAnswerQueueBytes  = maxAnswerQueueBytes
	GoAwayTimeout        = goAwayTimeout
)

func (g *Gateway) GetFirstClient() *Client            { return g.clients[0] }
func (g *Gateway) SetVerifier(verifier auth.Verifier) { g.config.Verifier = verifier }

var ComputeDeliveryLimit = computeDeliveryLimit
