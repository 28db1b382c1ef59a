# ADM-5: a broker that was cut off during a purge ran it later, and removed newer messages

- **State:** fixed
- **Test:** `TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand` in `internal/node/admin`; `TestBrokerPurgesNothingForAnExpiredTicket` in `internal/node`
- **Change:** A broker starts no part of a purge after the command's 10 s wait for it has ended. That costs one more round trip, and needs that broker and the node that takes the command to be upgraded.

Found by an independent model tester. 8 of 24 acknowledged messages were removed 15 s after `purge` had succeeded.

**Cause.** The kernel retransmitted the request after its timeout, and a request had no deadline.

**Fix.** Each round first gets a ticket with each broker's monotonic time. The broker checks the ticket's age in its event loop, just before each append. A broker that gives no answer gets no request.

`late_purge.py` and its control exit with 0.
