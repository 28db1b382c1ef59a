# WEB-1: the example's page skipped states before its first one, and after a shutdown

- **State:** fixed
- **Test:** `TestPageMissesNoStateBeforeItsFirstOneOrAtAShutdown` in `examples`

Found by two independent model testers, by the second as ADO-6. The page took its position only from messages, so without one it subscribed anew, and got only the last retained
state. It also took the notice `restart` for a loss, and dropped the backlog behind it.

It now keeps its first SUBACK's position, and resumes from that if a later SUBACK has another one. Resuming from it at once would miss the retained state if the first connection
broke just after the SUBACK. A first attempt compared the positions in the callback of `subscribe`, which MQTT.js calls after the first message.
