# TKN-1: a takeover notice waits for an unreachable survivor

- **State:** open
- **Test:** `TestTakeoverDoesNotWaitForAnUnreachableSurvivor` in `internal/gateway/mqtt`
- **Known issue:** For a minute after a shard with an unreachable survivor is re-created, a gateway can miss its takeover notices. A replaced MQTT connection then stays open until the gateway next writes its session or checks its will.

Found by MQTT seed 700226, in [an independent test](../independent-phone-test.md). The replaced connection closed 2.4 s
after its successor's CONNACK, and the notices arrived 59 s after the re-creation.

**Cause.** A gateway reads its notice topic from the earliest message, like any subscriber, and so waits for the archives.

**Not tried:** a new subscription at the start of each generation. It was found too shortly before a release.
