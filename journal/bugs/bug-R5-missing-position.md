# R5: an MQTT acknowledgment lacked its position

- **State:** fixed
- **Test:** `TestRepeatedPubrecHasThePosition` in `internal/gateway/mqtt`
- **Change:** Every successful PUBACK and PUBREC has its position; see HIST-5.

Found by an independent model tester's checker. It is [HIST-5](bug-HIST-5-pubrec-without-position.md): the answer from a receipt was the only
acknowledgment of a stored message without a position.
