# STR-10: one MQTT client's reconnect loop took a gateway above its memory limit

- **State:** fixed
- **Test:** `TestNoTimerKeepsAReleasedConnection` in `internal/gateway/mqtt`
- **Change:** A closed MQTT connection's memory is freed once its session is released. It works before `finalize`.

Found by an independent model tester: 255 and 267 MiB at a limit of 128, from a SUBSCRIBE with 10,000 topics on each of 13 connections per second.

## Cause

The timer of the periodic save kept a closed connection for up to 10 s, after its charge had ended. Those of the will's renewal and of a publish's timeout
did the same, the latter for 30 s.

## Fix

Those timers find their connection by its token, which the release removes. A closed connection also drops its unanswered requests at once, because its
release can take as long as an outage. The package's other timers last at most 2 s, or belong to a request in flight.

## Results

`reconnect_loop_exceeds_gateway_memory.py` exits with 0 at a peak of 33 MiB, and its control at 29 MiB.
