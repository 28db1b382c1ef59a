# XMQ-3: a retained message that was repeated behind a QoS 2 delivery lacked the DUP flag

- **State:** fixed
- **Test:** `TestRetainedMessageRepeatedBehindAnUnreleasedOneHasDUP` in `internal/gateway/mqtt`
- **Change:** Every retained QoS 1 message that a resume may repeat has the DUP flag.

Found by an independent model tester.

**Cause.** An unreleased QoS 2 delivery holds the saved progress before later QoS 1 ones, as it holds a live cursor. Their PUBACKs have freed their identifiers, so nothing marked them as repetitions.

**Fix.** A resumed retained message has the flag by the rule for live ones: its timestamp is not after the newest that the session has sent. Its identifier is new, since its PUBACK has ended the first exchange.

**Scripts.** `acknowledged_retained_lacks_dup.py` and its control hold.
