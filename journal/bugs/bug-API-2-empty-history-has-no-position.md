# API-2: the history of an unknown topic had no position

- **State:** fixed
- **Test:** `TestReadHistory` in `client`
- **Change:** `head` and `position` of a topic without messages have the sequence 0, and are no longer absent.

Found by an independent model tester. A page continued the history of a new trip with an event stream, and skipped the message in between. API-12 has the same cause: a poll of a
forgotten topic got an `expired` gap each time, since it had no position to move to.

A gateway now touches the topic before it reads the bounds, as a subscription does. So the topic has a record, and a real position, for a window after each read. No frame
changes, so released SDKs get it too. The cost is a second log entry per history, and a topic record for each unknown topic that is read, charged to the reader.
`TestReadHistory` used to assert that such reads create no record; it now asserts the resume.

| Rejected option | Why |
|---|---|
| A position that stands for "the earliest message" | A reader that returns after the window would get no gap |
| A position with the stream's offset, which needs no record | Every path that compares positions, in brokers, caches and MQTT, would need another case |
| A position in the read's result frame | Released SDKs then decode the bounds as a retained message |
