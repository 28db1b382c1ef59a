# R6: beyond f, repeats without DUP, repeated group calls, and a retained subscription without a notice

- **State:** fixed
- **Test:** `TestInheritedRetainedMessageIsFollowedByALossNotice` in `internal/testing/sim`
- **Change:** Within a window of a shard's re-creation, `WithRetained` follows a retained message of the lost generation with a `lost` notice. It needs the new SDK and `finalize`; the repeats are K14.

It is from the project's record of clients' requests. `hostcheck` ran twice, on the previous release and with this fix, and killed two of three hosts twice in each run. The records were then counted by position instead of by payload.

| Report | Previous release | With the fix | Verdict |
|---|---|---|---|
| MQTT QoS 1 repeats without DUP or an earlier notice | 300 | 320 | Each is a publish that was stored under two positions, which is K14 |
| Group calls that repeat without a fault | Not counted by position | 78 | K14 too: no position repeated later than 6 s after a kill |
| `WithRetained` passes from the lost generation to the new one without a notice | 13 | 0 of 11 | Fixed |
| The same for an MQTT subscription | 3 | 2 | No bug: the checker found no missed message from after the SUBACK, and MQTT promises no earlier ones |

**Cause.** A re-created shard inherits its retained messages, but not the messages that followed them.

**Fix.** A page with [successors](bug-SDK-8-retained-successors.md) reports them as lost, for as long as they would have been stored.
