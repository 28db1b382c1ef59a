# LEAD-4: a dead gateway's wills waited for a rolling restart

- **State:** fixed
- **Test:** `TestChangesOfTheLeaderPostponeNoWill` in `internal/gateway/mqtt`

An independent model reviewer killed a gateway and then restarted the brokers in turn. Its wills came after 56 to 58 s, when the restarts ended.

**Cause.** Each term forgot since when a gateway had been silent.

**Fix.** The leader stores the overdue gateways in a record; see [presence](../mqtt-presence.md). It takes effect at `finalize`.

**Cost.** Up to five log entries per shard in the first 2.5 s of a term, with 16 B per gateway that has not been heard yet.
