# A session reserves the space of its deliveries

## Problem

Each QoS 2 delivery in flight adds 45 bytes to its session's record, and is sent only after that save. Full brokers refused the growth at a
moment when the gateway could only close the connection, and the next connection attempted the same save until the messages had expired
([FMQ-4](bugs/bug-FMQ-4-qos2-resume-at-full-brokers.md)).

## Options

The figures are from the deterministic harness, with three brokers of 64 MiB that refuse the sessions' principal. In the first test 32 sessions
resume with 1,000 waiting messages each. In the second, 150 sessions leave with their window in flight.

| Option | Sessions that get their messages | A light publisher after the second test |
|---|---|---|
| Let the record grow into the brokers' reserve, up to 86%, and deliver one message at a time after a refusal | 29 of 32, with up to one close each ([FMQ-4b](bugs/bug-FMQ-4b-no-room-for-one-delivery.md)) | Refused ([HMQ-1](bugs/bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md)) |
| A field of the command names the reserved size, and the shard charges it | Not built | |
| The gateway pads the value. Chosen | 32 of 32, without a close | Acknowledged |

A reserved size on the shard would keep the padding out of the log. But it changes the command, the snapshot and the inheritance, and so starts only at
`finalize`: until then the first option would have had to stay. A shard already refuses no write that does not enlarge its record, so
padding works with every broker, and what is charged is really there.

**Cost.** A save of a session with one QoS 2 topic has 1.7 KiB instead of about 0.2, and a lone delivery takes two saves. A session
without QoS 2 has padding only for a wildcard's [retained messages](retained-messages.md#the-progress-of-a-session).

On real processes, with three brokers and two gateways on three shared cores and a Python client. The builds alternated, and the later one has other changes too:

| | d4d5e483 | With the reservation |
|---|---|---|
| Brokers of 64 MiB are full, and 200 sessions leave with their window in flight: a light publish (one run) | Refused | Acknowledged |
| Then, sessions of 32 that get their 1,000 messages on one connection | 0 | 32 |
| Median time from a lone publish to its PUBREL, in ms | 0.76, 0.59, 0.65 | 0.66, 0.55, 0.59 |
| A backlog of 20,000 QoS 2 messages, in s | 0.33, 0.22, 0.23 | 0.30, 0.20, 0.38 |

The brokers' CPU time for the padding under many QoS 2 sessions was not measured.

## Design

`session_capacity.go` has the levels. What decided the details:

- **A larger window is optional growth.** Each save asks for twice the deliveries in flight, so a backlog reaches 1,024 after six saves and no timer
  is needed. Ordinary admission would let any number of light subjects take such windows from the reserve, which is HMQ-1 with a token per
  phone. So the command has a flag, and a leader refuses it above 70%.
- **A full window must not block.** It can be full of an earlier connection's deliveries whose repetitions never come, or are queued behind a
  new message of another shard. One delivery at a time therefore uses 8 spare slots. It takes more than 8 connections in a row that
  each break before any repetition to use them up.
- **A leader applies a write up to 20 ms after a follower has acknowledged it.** It would take the next write within a new reservation for growth.
  It now answers "busy" instead of a refusal if the write names a version that it has yet to apply.
- **Details give way.** If a write does not fit, it omits the QoS 1 identifiers first, and then the gap receipts and the arrivals at QoS 0.
  Before, the refusal of such a write left all cursors unsaved.
- **Format 5 has no field for padding,** and format 6 starts only at `finalize`. Empty entries in the table of identifiers were considered first. They have 13 bytes, so each write would have
  lost up to 12 bytes of the reservation for good. A list of topics takes any length, since readers ignore a truncated last element.

## What remains

A session that the previous release has stored gets its reservation at its first resume with free memory. Until then it has one delivery at a time,
which full brokers can refuse ([FMQ-4c](bugs/bug-FMQ-4c-earlier-session-has-no-reservation.md)). New receipts of a client's own publishes give way to that space ([REC9-1](bugs/bug-REC9-1-refusals-make-a-session-unsavable.md)).
