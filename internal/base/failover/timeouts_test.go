package failover

import (
	"testing"
	"time"
)

const (
	// tickInterval is the coarsest resolution of the timers that detect a fault.
	tickInterval = 100 * time.Millisecond
	// electionTime allows for the two preferred successors to be skipped, and for one split vote.
	electionTime = 2*RankDelay + 2*MinCampaignTimeout
	// resumeTime allows for a client's handshake on another gateway, or for a feed's move, and the catch-up.
	resumeTime = 100 * time.Millisecond

	brokerDetectionTime = BrokerLinkTimeout + JitterAllowance
	brokerFailoverTime  = brokerDetectionTime + electionTime
	clientFailoverTime  = ClientPingDelay + 2*ClientKeepalive + resumeTime
	// slowDetectionTime starts when the delay does. A heartbeat and its echo each wait for a tick.
	slowDetectionTime = 2*tickInterval + SlowRoundTrip + brokerDetectionTime + LargeClusterAllowance + tickInterval
	// degradationTime allows for the two heartbeat periods of a gateway's link, which are shorter than its timeout.
	degradationTime = GatewayLinkTimeout + 2*SlowRoundTrip + DegradationDelay + tickInterval
	isolationTime   = MaxGatewayLinkTimeout + tickInterval + IsolationDelay
)

func TestFailoversEndWithinMaxPause(t *testing.T) {
	for name, pause := range map[string]time.Duration{
		"silent leader in a large cluster":     brokerFailoverTime + LargeClusterAllowance + resumeTime,
		"silent leader on a congested network": MaxBrokerLinkTimeout + 2*RankDelay + MaxCampaignTimeout + resumeTime,
		"silent leader, then its successor":    2*brokerFailoverTime + resumeTime,
		"silent gateway, then a silent leader": clientFailoverTime + brokerFailoverTime,
		"silent gateway, long keepalive":       ProbePingDelay + ProbePingTimeout + resumeTime,
		"silent gateway that was congested":    CongestedProbePingDelay + ProbePingTimeout + resumeTime,
		"isolated gateway":                     isolationTime + MoveTimeout + resumeTime,
		"degraded gateway":                     degradationTime + MoveTimeout + resumeTime,
		"broken link from gateway to leader":   MaxGatewayLinkTimeout + tickInterval + 2*LinkCheckInterval + resumeTime,
		"silent relay, then a silent leader":   RelayLinkTimeout + tickInterval + resumeTime + brokerFailoverTime,
		"slow leader, one failed challenge":    slowDetectionTime + ChallengeInterval + electionTime + resumeTime,
		"failed transfer to a slow successor":  TransferTimeout + slowDetectionTime + electionTime + resumeTime,
		"lost result after a failover":         brokerFailoverTime + ResultTimeout + tickInterval + resumeTime,
		"lost touch after a failover":          brokerFailoverTime + ConfirmationTimeout + BypassDelay + resumeTime,
	} {
		if pause > MaxPause {
			t.Errorf("%s: the timeouts add up to %s, expected at most %s", name, pause, MaxPause)
		}
	}
}

func TestTimeoutsOutlastWhatTheyCover(t *testing.T) {
	for _, test := range []struct {
		name            string
		longer, shorter time.Duration
	}{
		{"publishes are held through any failover", HoldTimeout, MaxPause},
		{"feeds stay open through an election", LeaderlessDelay, electionTime + MaxCampaignTimeout},
		{"new routes arrive before a gateway's link times out", GatewayLinkTimeout, brokerFailoverTime + LargeClusterAllowance},
		{"new routes arrive before a result times out", ResultTimeout, brokerFailoverTime + LargeClusterAllowance},
		{"a deferred pre-vote outlasts the spread of the detections", DeferredPreVoteLifetime, MaxBrokerLinkTimeout - BrokerLinkTimeout},
		{"a voter still suspects the leader when the challenge arrives", SuspicionDuration, 2*ChallengeInterval + RankDelay},
		{"a gateway under backpressure is not suspected", ProbePingDelay + ProbePingTimeout, ClientHeartbeatInterval + tickInterval},
		{"a transfer completes unless the successor is suspected", TransferTimeout, SlowRoundTrip},
	} {
		if test.longer <= test.shorter {
			t.Errorf("%s: %s does not exceed %s", test.name, test.longer, test.shorter)
		}
	}
}
