# MQTT-3: an ended session returned after its gateway's death

- **State:** fixed
- **Test:** `TestEndedSessionDoesNotReturnAfterAGatewaysDeath` in `internal/gateway/mqtt`
- **Change:** A session that a gap has ended stays ended if its gateway dies, so no QoS 2 publish is lost and no QoS 2 delivery repeats. It works before `finalize`. QoS 2 costs its usual saves in the last minute of such a connection.

Found by an independent model tester. A gateway died between a gap and the close that reports it. The client got Session Present = 1 and five
completed QoS 2 deliveries again, and a publish with a reused packet identifier was acknowledged and not stored.

## Cause

`endSession` set the expiry to 0 in memory only. From then on the connection answered without saving, while the stored record stayed resumable.

## Fix

`endSession` saves at once, and an ended session goes on saving before each answer that needs it. That covers PUBCOMP, QoS 2 deliveries, SUBACK and
UNSUBACK. Until the first save, the stored cursors precede the gap.

## Results

`qos2_repeats_after_gap.py` and its control exit with 0.
