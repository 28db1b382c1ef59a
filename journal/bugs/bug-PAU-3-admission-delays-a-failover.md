# PAU-3: admission delays the backlog of a failover

- **State:** fixed
- **Test:** `TestFailoverOfAHostThrottlesNoClient` in `internal/testing/sim`
- **Change:** For 2 s after a leader's loss, a gateway admits its clients' backlog and the clients that move to it, unless it was overloaded already.

Found by 200 seeds of `TestZoneIsLostAndReturnsOnACongestedNetwork`. With 100 ms of jitter, five paused for 2.0 to 2.2 s. None did on 8b2de0e; the change that exposed it was not identified.

**Cause.** The elections ended within about 0.9 s. But jitter counts as a queue, so the windows applied, and only a gateway's usual rate could pass them. The lost gateway's clients and the backlog exceeded that rate,
although the cluster's demand had not risen.

**Fix.** When a node stops leading its last shard, the bucket in `ingress/usual_rate.go` is suspended for 2 s. The limit of a 500 ms queue plus 1,024 publishes still applies, and a gateway whose clients have waited for 2 s suspends nothing.

All 200 seeds then pass. **Cost:** an overload that starts with a failover can build a longer queue in those 2 s.
