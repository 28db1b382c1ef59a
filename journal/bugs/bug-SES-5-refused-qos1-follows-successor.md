# SES-5: a refused QoS 1 publish was stored after its QoS 2 successor

- **State:** fixed
- **Test:** `TestRefusedQoS1PublishIsNotStoredAfterASuccessor` in `internal/gateway/mqtt`
- **Change:** A persistent session also repeats the refusal of a QoS 1 publish, if one at QoS 2 or with a `counter` has followed it. It needs `finalize`, and costs such a client one more save.

Found by an independent model tester. The connection broke before both answers. The repetition of the refused publish was stored, and its successor was answered from its receipt.

**Cause.** [REC-11](bug-REC-11-refusal-with-a-lost-answer.md) remembered only refusals at QoS 2.

**Fix** (`refusals.go`). The connection keeps those at QoS 1 too, and saves them before any attempt at QoS 2 or with a `counter`. A client that uses only QoS 1 repeats the successors as well, and pays no save.

**Scripts.** `refused_qos1_reordered.py` and its control hold.
