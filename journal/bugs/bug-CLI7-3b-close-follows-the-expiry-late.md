# CLI7-3b: a throttled connection closes up to 10 s after its token's expiry

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestThrottledConnectionWithoutARefreshClosesAtItsExpiry` in `internal/gateway/mqtt`
- **Known issue:** If MQTT publishes wait for a rate limit when their token expires, the connection closes up to 10 s after `exp`. Meanwhile it gets no deliveries, and only publishes that arrived before `exp` are stored. A ban closes it at once.

What remains of [CLI7-3](bug-CLI7-3-throttled-client-outlives-its-token.md). A close at `exp` would lose the waiting QoS 0 publishes, which had a valid token, as in [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md).

## Attempts

A client with a limit of 1 publish per second sent 12 at QoS 0, and its token expired after 4 s.

| Gateway | Closed within 2 s of `exp` | Stored |
|---|---|---|
| The present one | No | 12 |
| Closes at `exp` unless a refresh waits in the input | Yes | 5 |
| Stops throttling at `exp` | Yes, with 0x97 from the rate limit | 5 |

Both pass the bug's test and drop seven publishes that had a valid token. Both fail `TestExpiredTokenPermitsOnlyThePacketsThatHadArrived`, and the second also closes a connection whose refresh is waiting.

## Why each fix is worse

Take a connection with 10 s of such publishes at `exp`. Closed then, its client returns at once with a new token, and its next publishes must follow those. The gateway has four choices.

| The waiting publishes are | Effect |
|---|---|
| Dropped | A silent loss at QoS 0 |
| Stored at once | A burst of ten times the rate limit's promise |
| Stored at the rate after the close | The takeover waits 250 ms and then abandons them, which is the same loss. If it waited for them, the client would have no CONNACK for the same 10 s, and would time out. Those at QoS 1 would lack their PUBACK, and be stored twice |
| Stored at the rate before the close | The present behavior |

The open socket grants nothing after `exp`: it gets no delivery, and no byte that arrives later takes effect.
