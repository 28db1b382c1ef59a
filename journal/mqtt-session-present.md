# When a session is present

Session Present = 0 is the only notice that every MQTT client understands. This entry has the two decisions about it: what a session holds
while the flag is repeated, and what a client gets before the flag ends an incomplete session.

## An unconfirmed session is empty

The CONNACK with the flag can be lost, so the flag is repeated until the client's packets confirm it ([MQTT-2](bugs/bug-MQTT-2-publish-hides-gap.md)).
The previous release kept the subscriptions that the client had made meanwhile, behind the flag. The client had discarded its state and the server had not,
and each consequence got its own rule:

| Bug | Rule |
|---|---|
| [RCD-2](bugs/bug-RCD-2-absent-session-keeps-state.md) | A kept subscription counts as new, and TCP's acknowledgment confirms a session with a QoS 2 delivery |
| [RCD-2b](bugs/bug-RCD-2b-qos2-after-an-ended-session.md) | A QoS 2 delivery waits up to 5 s, and a PUBREL of an unused identifier asks the client for a packet |
| [RCD-2c](bugs/bug-RCD-2c-retained-after-a-repeated-absence.md) | A kept subscription waits up to 1 s for its SUBSCRIBE |
| [RCD-2d](bugs/bug-RCD-2d-late-subscribe-after-a-repeated-absence.md), [RCD-2e](bugs/bug-RCD-2e-qos2-before-a-late-confirmation.md) | None: after each timeout, the duplicate returned |

| Option | Result |
|---|---|
| Keep the subscriptions, with longer timeouts | Moves both bugs, and delays the messages of a client that subscribes only once |
| Keep them, and omit the repeated QoS 2 deliveries | Lost 50 of 50 messages ([XMQ-1](bugs/bug-XMQ-1-absent-session-drops-qos2.md)) |
| Confirm at the CONNECT, as MQTT does | One lost CONNACK hides a gap |
| Confirm a new session by its SUBSCRIBE, and keep nothing in an unconfirmed one. Chosen | No duplicate, no timeout and no probe |

XMQ-1 does not return, because its client's SUBSCRIBE now confirms the session. What is dropped is only a subscription that preceded the CONNACK of
an *ended* session, on a connection whose client then sent nothing at all. That client gets the flag again, which is true.

**Cost.** A program that subscribes once, before its first CONNACK, and ignores Session Present gets no more messages in that case. Its first PUBACK or PINGREQ closes the interval.

**A wrong guess.** A session that its own client had ended with an expiry of 0 first counted as "no earlier session". The simulator then showed, in 4 of 1,000 seeds, a program that
pipelines its SUBSCRIBE, loses that CONNACK and never sees the flag. Such a session now counts as ended. A session that a shard has lost with all of its replicas still cannot be told from none.

**Pending entries.** A client that resumes does not repeat its SUBSCRIBE, so a confirmed session must lack none. Waiting for an unavailable shard would leave
the session unconfirmed for as long as the outage, and a broken connection would then cost it the other topics' messages. So record format 6 stores the
entries that have no cursor yet, up to 64 KiB, and the next connection runs them as a request without an answer. If one is refused, the session ends: a close alone would
repeat the refusal at each resume. Format 5 has no place for them, so before `finalize` such a session stays unconfirmed and empty.

A record of the previous release can be unconfirmed and have subscriptions. It resumes as confirmed if it was new, and otherwise ends after its backlog.

On real processes, sessions of d4d5e483 with QoS 2 deliveries in flight, half-read retained messages and both unconfirmed states went through a rolling upgrade,
a rollback and `finalize`. Each got every message once (one run).

## An incomplete session delivers its backlog first

Three causes end a session: a gap, a record that was inherited after a loss beyond f and may lack a SUBSCRIBE ([K9](bugs/bug-K9-state-reverts-beyond-f.md)),
and a token that no longer permits a subscription. Only the first used to deliver the remaining messages. The second was silent, and the third discarded
them: a rider who returned after the trip lost the receipt on a permitted topic.

| Option | Why |
|---|---|
| Session Present = 0 at once | Loses the backlog |
| Remove only the forbidden subscription, as the SDK does | MQTT cannot tell the client, which would wait for that topic |
| A gap notice for clients with positions | It cannot name a subscription that the record lacks |
| The backlog, a close, and then Session Present = 0. Chosen | Costs one reconnect, at least 2 s later, and a reload |

MQTT makes a will due when its session ends, and the close after a gap used to publish it. With the two new causes, every phone that resumed after a re-creation
or a trip would have been reported as offline for a moment. The will now keeps its delay, and the reconnect cancels it.

A session whose connection outlasts the re-creation writes its whole state again, and continues.

The claim of such a session is stored as ended but with its subscriptions, and only the save after the CONNACK drops them. So a failed handshake
loses no backlog, and no gateway's death loses the notice. A connection that breaks during the final deliveries does lose the rest, with that notice:
keeping the session until they are complete would never tell a client whose connections are short.
