# MOB-1: An ending session closes in the middle of its backlog

- **State:** fixed
- **Test:** `TestEndingSessionAwaitsTheAcknowledgmentsOfItsBacklog` in `internal/gateway/mqtt`

An independent model tester found it. A phone with a handler of 50 ms got 40 of its 200 stored messages before the close.

The final deliveries ended after 2 s in which no message waited, and a message in the window or in the socket did not
count as waiting. The close now also awaits the answers to those deliveries and TCP's acknowledgment of their bytes.

Cost: a client that never acknowledges learns of its gap after the whole minute, instead of after 2 to 4 s.
