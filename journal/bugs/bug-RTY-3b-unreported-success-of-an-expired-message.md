# RTY-3b: an unreported success of an expired message gives a needless notice

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestUnreportedSuccessOfAnExpiredMessageGivesNoNotice` in `internal/gateway/group`, `TestUnsavedPubackOfARemovedMessageGivesNoNotice` in `internal/gateway/mqtt`
- **Known issue:** If a gateway fails before it has stored an acknowledgment, and the message expires or is purged before it can be repeated, a group or an MQTT session gets a gap although it has missed nothing. Only an SDK worker that survives reports its success again. Keep a topic's retention above a group's longest call. A session is saved within 10 s, or a tenth of a shorter retention.

What remains of [RTY-3](bug-RTY-3-expired-call-of-a-failed-gateway.md).

## No fix can remove every such notice

Take two runs that are equal until the end of one call, whose message has expired by then. In the first, the call succeeds, and the worker's result reaches only its gateway.
In the second, the worker dies just before it has done the work. In both, the worker and the gateway then fail, before any further write.

Every surviving process has the same state in both runs, whatever was stored before the call's end. So the next owner does the same in both.
In the second, the message is neither handled nor readable, which needs the notice. So the first gets it too. Storing each result before the next delivery does not help, since the gateway can fail before that write.
Without the expiry, the same uncertainty repeats the message. `TestExpiredMessageWithAnUnknownResultGivesANotice` has the required notice.

## A surviving worker

An SDK worker reports each success until a gateway has confirmed its storage ([RTY-3](bug-RTY-3-expired-call-of-a-failed-gateway.md#every-unconfirmed-success)). These cases remain.

| Case | Why the notice stays |
|---|---|
| An MQTT member or session | Its PUBACK reaches only the failed gateway, and the client then forgets the message. Its next connection has the same packets whether or not the message had arrived, so the two runs above are equal with a surviving client too. Only a session at QoS 2 still holds an identifier, and [no packet can ask for it](#a-pubrel-as-a-probe) |
| The member has timed out | Its unacknowledged calls have then failed by definition, and their topics have moved. It joins again only after its last call, since it may be hung |
| The group has removed the member, and a topic has several unconfirmed successes | Only the first is reported. Another member may have repeated it since, and the later ones must then be repeated too. If they are removed, that is a real gap for the repetition |
| Over 16,384 unconfirmed successes of a member, or 8,192 on one shard | A gateway can stay cut off while its worker continues, so any memory overflows |
| The broker cannot list the gap | A gap can have any number of topics, and the broker has freed their memory by definition. The list has 64 topics per shard, and up to 2,048 for a filter of few shards. A replica keeps 4 KiB of forgotten topics and a shard's last 128 redeliveries, none from before its snapshot or in the previous release's format. It searches 65,536 topics |

The case of a redelivered dead letter is [fixed](bug-RTY-3-expired-call-of-a-failed-gateway.md#redelivered-dead-letters).

## A PUBREL as a probe

A gateway sends a QoS 2 delivery, and fails before it has stored the PUBREC. The message then expires. The next gateway could send a PUBREL for
the stored identifier, and omit the notice if the client knows it. That fails for two reasons.

**MQTT has no such question.** A PUBREL is the answer to a PUBREC (MQTT-4.3.3-4), which the next gateway may never have got. In MQTT 3.1.1, a PUBCOMP has only the identifier.
MQTT 5 has the reason code 0x92 for an unknown one, but none of these libraries sends it.

**No library's answer differs.** `go run ./journal/experiments/release_probe` plays the server. It sends the PUBLISH with identifier 7 or omits it, closes the connection, and sends the PUBREL on the next one. One run each:

| Library | MQTT | The PUBCOMP's body if the message has arrived | If it has not |
|---|---|---|---|
| Paho Python 1.6.1 | 3.1.1 and 5 | `00 07` | `00 07` |
| libmosquitto 2.0.11 | 3.1.1 and 5 | `00 07` | `00 07` |
| MQTT.js 5.18.1 | 3.1.1 | `00 07` | `00 07` |
| | 5 | `00 07 00 00` | `00 07 00 00` |
| paho.mqtt.golang 1.5.2 | 3.1.1 | `00 07` | `00 07` |

Each handler got the message once in the first case, and never in the second. So a gateway that trusted a successful PUBCOMP would hide a real loss with all four.
Nor can it trust only the clients that answer 0x92 for an unused identifier: asking so [makes rumqttc fail](../mqtt-overtaking.md#options), and none of these four would gain from it.
A repeated PUBLISH is no probe either, since its content is gone, and its PUBREC is the same in both cases.
