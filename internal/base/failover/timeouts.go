// Package failover holds the timeouts whose sums decide how long a fault pauses delivery. Each is a
// fraction of MaxPause, and the tests state the inequalities between them. Congestion extends some of
// them at run time; see link.Manager.GetRoundTripMargin.
package failover

import "time"

// MaxPause is promise P5: a failover pauses delivery for at most this long.
const MaxPause = 2 * time.Second

// Failure detection. A link times out after a silence between its lowest and its highest timeout.
const (
	// BrokerLinkTimeout is short because a silent leader stops its shards.
	BrokerLinkTimeout = MaxPause * 3 / 20
	// JitterAllowance is the most that recent silences add to a link between brokers on a network without queues.
	JitterAllowance = BrokerLinkTimeout / 2
	// LargeClusterAllowance is added to a link between brokers when its heartbeats are less frequent.
	LargeClusterAllowance = MaxPause / 40
	// MaxBrokerLinkTimeout applies on a congested network.
	MaxBrokerLinkTimeout = MaxPause * 3 / 5
	// MaxExcusedSilence is how long a link may be silent while nearly all others are silent or slow too.
	MaxExcusedSilence = MaxPause / 2
	// GatewayLinkTimeout is longer than BrokerLinkTimeout because a broker has hundreds of these links, and
	// because gateways learn of a silent broker earlier, from the routes that its peers announce.
	GatewayLinkTimeout = MaxPause / 2
	// MaxGatewayLinkTimeout applies on a congested network and in a large cluster.
	MaxGatewayLinkTimeout = MaxPause * 13 / 20
	// IdleHeartbeatPeriod is for a link on which no client and no replica group depends. A frame's age is known to
	// within two periods, which leaves half of wire.MaxLinkAge for delays.
	IdleHeartbeatPeriod = MaxPause * 5 / 4
	// IdleLinkTimeout ends most such links to a hung broker before the catalog would replace its replicas.
	IdleLinkTimeout = IdleHeartbeatPeriod + MaxPause*3/4
	// RelayLinkTimeout is for a relay and its child. No route reports a silent relay, and a false alarm
	// only moves the child's feeds.
	RelayLinkTimeout = MaxPause * 3 / 10
	// TunnelAllowance is how long a heartbeat of a trunk's owner may be overdue before a sibling replaces it. That
	// happens before the link times out, so a hung trunk owner ends no other node's session.
	TunnelAllowance = BrokerLinkTimeout / 4
)

// Slow hosts. A host is suspected while its round trip is far longer than those of the other hosts.
// It is quarantined once it has been slow for longer than its link's timeout, which no single pause can cause.
const (
	// SlowRoundTrip is the shortest round trip that makes a host suspected.
	SlowRoundTrip = MaxPause / 20
	// SuspicionDuration is how long a host stays suspected after its last slow round trip.
	SuspicionDuration = MaxPause / 2
	// DegradationDelay is how long a machine must be an outlier before its nodes are degraded.
	DegradationDelay = MaxPause * 3 / 20
	// ChallengeInterval spaces a follower's attempts to replace a quarantined leader.
	ChallengeInterval = MaxPause / 10
)

// Elections and replication.
const (
	// RankDelay staggers campaigns in order of preference, so that votes rarely split.
	RankDelay = MaxPause / 50
	// MinCampaignTimeout doubles up to MaxCampaignTimeout, to outlast the round trip of any network.
	MinCampaignTimeout = MaxPause / 40
	// MaxCampaignTimeout ends the doubling of MinCampaignTimeout.
	MaxCampaignTimeout = MaxPause / 5
	// DeferredPreVoteLifetime covers the spread between two members' detections of one failure.
	DeferredPreVoteLifetime = MaxPause / 2
	// TransferTimeout ends a leadership transfer that the successor did not complete. Proposals wait meanwhile.
	TransferTimeout = MaxPause / 10
	// BypassDelay is the lag after which a leader takes a follower out of its chains.
	BypassDelay = MaxPause / 4
	// LeaderlessDelay outlasts a normal election. After it, a replica without a leader closes its feeds,
	// and egress asks the survivors for what they hold.
	LeaderlessDelay = MaxPause / 2
)

// Gateways.
const (
	// ResultTimeout covers a proposal's result that is lost without a route change.
	ResultTimeout = MaxPause / 2
	// ConfirmationTimeout covers a subscription's touch that is lost without a change of leader.
	ConfirmationTimeout = MaxPause / 4
	// HoldTimeout outlasts a failover. A shard that has had no leader for longer has lost its majority,
	// and its proposals are refused.
	HoldTimeout = MaxPause * 3 / 2
	// LinkCheckInterval spaces a gateway's searches for missing links. It asks for a proxy after two of them.
	LinkCheckInterval = MaxPause / 20
	// IsolationDelay is how long a gateway lacks leaders before it is isolated. It outlasts the redials after a reset.
	IsolationDelay = MaxPause / 10
	// TimedOutIsolationDelay replaces IsolationDelay after links that timed out, and so were silent for long already.
	// Ingress answers the proposals that it holds in that time.
	TimedOutIsolationDelay = MaxPause / 200
	// MoveTimeout is how long a degraded gateway waits for a service to leave, and an isolated one for any client.
	MoveTimeout = MaxPause / 20
)

// Clients.
const (
	// ClientPingDelay is the silence after which a client that can fail over sends a ping.
	ClientPingDelay = MaxPause / 10
	// ClientKeepalive is the SDK's default. A ping that is unanswered for two of these ends the connection.
	ClientKeepalive = MaxPause / 4
	// ProbePingDelay is the silence after which a client with a longer keepalive and an unanswered request pings.
	ProbePingDelay = MaxPause / 5
	// CongestedProbePingDelay replaces it while the gateway reports congestion. It outlasts two retransmissions.
	CongestedProbePingDelay = MaxPause / 2
	// ProbePingTimeout is the shortest wait for that ping's answer, after which the client dials a replacement.
	ProbePingTimeout = MaxPause * 7 / 20
	// ClientHeartbeatInterval is the longest silence of a gateway that does not read a client's pings.
	ClientHeartbeatInterval = MaxPause / 4
)
