# DSN-1d: proxies for a slow survivor overload the others

- **State:** fixed
- **Test:** `TestSlowLeaderHasAProxyOnlyWithAFastMajority` in `internal/peer/route`

Found while tracing [DSN-1b](bug-DSN-1b-late-return-on-capped-links.md) on real processes. Its slow runs all had a survivor in quarantine before the zone's return.
To force that, one survivor's input was halved for 1.2 s. The counters of the sockets then showed its partners receiving 580 to 630 kB/s instead of about 450, which was their cap, before any broker had returned. They were quarantined in turn.

**Cause.** A gateway sends the proposals for a slow leader through a follower, in case that leader is slow for this gateway alone. The follower thus receives each entry twice.
Usually the leader is replaced soon. With a zone down it cannot be, so the proxies lasted for the whole quarantine of 30 s, and made no commit faster.

**Fix.** A linked leader gets no proxy while its shard has no fast majority (`peer/route/proxy.go`).

| Forced quarantine, 16 clusters side by side on 2 CPUs each | Runs above 2 s | Median; longest pause, s |
|---|---|---|
| Before | 10 of 23, and one incomplete | 1.7; 19 |
| After | 2 of 24 | 0.8; 2.7 |

**Failed attempt.** Omitting the proxy only while a replica has no link left 2 of 7 such runs at 3.9 and 10 s. The refill links a third replica at once, while two are still slow.
My first guess was the doubled steps of the refill, but the overload began before them.

**Cost.** If a leader is slow for one gateway alone while another replica is down or slow, that gateway's publishes now wait on the slow link until it ends. That case was not measured.
