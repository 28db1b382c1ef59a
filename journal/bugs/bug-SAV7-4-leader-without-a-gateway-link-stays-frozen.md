# SAV7-4: after a shutdown, a broker without a link to any gateway led with frozen time

- **State:** fixed
- **Test:** `TestTimeRunsAfterAStartOnALeaderWithoutAGatewayLink` in `internal/testing/sim`
- **Change:** frame 196 of peer protocol 7

The fix for OPS7-1 caused it, and an independent model tester of that fix found it. A started broker froze its time until its own first session with a gateway. Behind a wrong
firewall rule, one served its shards through their followers without such a session. 17 of 48 wills never came, nothing expired, and `status` said healthy.

A broker with a gateway now tells the other brokers. Ending the wait at a proxied request would have left out a shard that has only a delayed will.
