# SIM-LAT: a latest-only wildcard gets its expired state twice

- **State:** fixed
- **Test:** `TestRepeatedSubscribeSendsExpiredStateOnce` and `TestRepeatedSubscribeSendsNoHeldMessageAfterExpiredState` in `internal/gateway/mqtt`

Seeds 200354 and 201314 of `TestMQTTSeedsWithLatestOnly` showed it at a17e376f, 2 of 1,500. A client resumed a latest-only wildcard and repeated its SUBSCRIBE. A retained message that it had missed, and that had left the window, arrived twice.

**Cause.** The retained page omits a message that follows the cursor only while its stream still has it. The scan returns the same message as expired state, and neither knew of the other.

**Fix.** The subscription remembers the positions of a shard's pages until its cursor has reached the head of that time (`gateway/filterfeed/listed_state.go`), and skips such expired state.

**Failed attempt.** That alone caused a worse bug. The duplicate had also replaced an older message that waited for a PUBACK, which now followed the newer one. So a page's message discards an older held one.

**Cost.** One map entry for each such message during the catch-up. A node keeps 1,048,576 at most, and above that the duplicate is possible, as at any resume at QoS 1.
