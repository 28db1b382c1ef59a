# SAV7-3b: a notice paused a small receive buffer without end

- **State:** fixed
- **Test:** `TestNoticeDoesNotPauseASmallReceiveBuffer` in `client`

Found in the simulator while testing SAV7-3, with a client that pauses at every event: it got 96 notices in 5 s and no further message. The notice of expired successors moves no
cursor. If the messages after it need a fetch, a pause at the notice discards them, and the resume starts with the notice again. The SDK would do that with a
`WithReceiveBuffer` that one notice fills; it was not run on real processes. Items other than messages now pause a subscription only from 1 MiB on.
