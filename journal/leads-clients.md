# Leads about groups, the SDK, HTTP and dependencies

Independent model testers left these suspicions unconfirmed. Notes that a bug's own file covers under "Elsewhere" are not repeated.

| Lead | Result |
|---|---|
| `seek --to latest` keeps over 100 ms of backlog after its wait | Real, and fixed: [GRP-L1](bugs/bug-GRP-L1-seek-keeps-backlog.md) |
| A lost group gets messages before its notice | Real, and fixed: [GRP-L2](bugs/bug-GRP-L2-messages-before-the-notice.md) |
| `group seek d --to latest` once exited with 1 beside stopped groups | Not reproduced in five rounds on real processes, with four groups whose workers were stopped or killed |
| A second dead letter is dropped after `group delete` or `group redeliver` | Not since [GRP-2](bugs/bug-GRP-2-dead-letter-after-seek.md): its test passed with each in place of the seek |
| A group's own dead letters show as lag | [CLI-14](bugs/bug-CLI-14-own-dead-letter-pending.md) |
| An interrupted MQTT creation makes an SDK member skip messages | [CLI-3](bugs/bug-CLI-3-interrupted-creation.md) |
| `RetryPublish` stays unknown; `ErrEndOfRetained` never comes; `SaveCheckpoint` fails in an outage | [SDK-L1](bugs/bug-SDK-L1-retry-ignores-acknowledgment.md), [SDK-L2](bugs/bug-SDK-L2-retained-end-never-arrives.md), [SDK-L3](bugs/bug-SDK-L3-save-fails-in-an-outage.md) |
| `sub` with a blocked stdout ignores SIGTERM | [CLI-10](bugs/bug-CLI-10-sub-ignores-sigterm.md) |
| An idle HTTP connection keeps a banned token | No bug: `TestTokensApplyToEachRequest` has that case, and the connection closes |
| An idempotency key is repeated across `finalize` | It cannot occur in this upgrade, since both releases use fingerprints. Not run |
| A gateway that pauses after admitting a keyed request publishes it once the key has expired | Not reproduced on real processes. After a pause of 230 s, a forwarded request got 504 and a held one 503, and the topic had one message each time |
| HTTP fields carry tabs or invalid UTF-8 to MQTT | The test of [FLD-1](bugs/bug-FLD-1-line-feed-in-header.md) has an HTTP publisher |
| `POST /publish/a?` publishes to `a` | True, and the response names `a`. Left as it is: the query is empty, and a `?` in a topic must be encoded |
| The catalog keeps uncommitted entries below an installed snapshot | Real in the store, and fixed: [FLD-L1](bugs/bug-FLD-L1-stale-catalog-entries.md) |
| Idle TLS connections hold more than they are charged | Real, and fixed with [APP-4](bugs/bug-APP-4-unfinished-handshakes.md). A tester's 9,728 clients took 587 MiB against a bound of 576, and now take 389 |
| A token source's late result replaces a newer token | Real, and fixed with [APP-9](bugs/bug-APP-9-refresh-changes-subject.md) |
| In an overload, a group had 399 second attempts without a fault | Not run again. The clients logged 34 lost connections just before the first, and a broken connection counts an attempt, as documented |
| Beyond f, a checkpoint got message 0 after 77 | Not run again. In the trace, the next subscription read surviving messages that the first had skipped, which fits OPS-7b |
| Two rare PROXY forms are closed, an `exp` of 2^63-1 counts as expired, and accept waits for the next client after ENOBUFS | Not tried. Each refuses or delays a connection, and loses nothing |
