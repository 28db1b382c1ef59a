# CLI-2: an MQTT member's gap is acknowledged for its group before anyone is told

- **State:** fixed
- **Test:** `TestGroupKeepsItsGapUntilTheMembersSessionHasEnded` in `internal/gateway/mqtt`
- **Change:** A group passes a gap only once the session of its MQTT member without `positions` is stored as ended, so a gateway's death cannot hide the gap. It needs no `finalize`.

Found by an independent model tester. The gateway was killed before the close that reports the gap. The member resumed with Session Present = 1, and nobody learned of 20 expired messages.

**Cause.** The notice counted as acknowledged at once, and the leases committed cursors beyond it. The session's end is stored on another shard, and a shared subscription has no cursor that would meet the gap again.

**Fix.** The member refuses the notice until the ended session is saved. If that fails, the next member gets it. The same holds for a notice above the Maximum Packet Size.

**Scripts.** `shared_gap_lost_with_gateway.py` and its control hold.
