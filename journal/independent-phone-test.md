# An independent test of the changes for phones

A model that wrote none of the code tested real processes on 4 CPUs of a busy machine, so no pause is a measurement.
[mqtt-overtaking](mqtt-overtaking.md#the-second-version) has its two regressions of held counters, and the runs.
5,000 new MQTT seeds found [LCC-1](bugs/bug-LCC-1-late-clean-start-leaves-a-session.md) and
[TKN-1](bugs/bug-TKN-1-takeover-notice-waits-for-a-survivor.md).

## What held

Each row is one run.

| Case | Result |
|---|---|
| 8,000 TLS phones of Paho Go 1.5.2 get 40 fan-outs at QoS 1. 2,992 times, one disconnects at a delivery and resumes | No gap, will or lost connection |
| The same with 40,276 resumes, on one processor, and with a pause of the gateway of 0.12 s each second | No gap. The collector's percentage reached 600, and the resident memory 418 MiB of the 576 allowed. So the heap's limit was not reached |
| 900 phones with a will send a DISCONNECT and close or reset, while their gateway is paused and a fan-out waits | No will |
| The shipped HAProxy files with three hosts and 30 phones: the checker is paused 12 times, and killed 20 times | No close |
| A host is paused | Its phones are closed after 0.56 s |
| A host is killed while no checker runs | All of its phones return at their first attempt |

A host that the checker has reported as down stays down while no checker runs, even if it has returned.

**In the overload of the second row, 37 to 150 wills were published for about 40,000 disconnects** (four runs; 74 at
098370e4; 504 in a run with four processors). In one instrumented run with 65 wills, 68 connections ended with a reset before any DISCONNECT was read, and
TCP retransmitted 10,651 segments. Paho Go closes its socket right after that packet, which is a reset if deliveries are
unread. That probably discards an unsent DISCONNECT; no packet trace confirms it.

## Changed tests

- `TestManyResumedWildcardsRepeatNoRetainedMessage` keeps its assertion, and now also asserts the count before the resume.
  It sends one SUBSCRIBE per filter, with an identifier, so it no longer covers 16 filters in one packet.
- `FuzzConnection` only gains a seed and a copy of its input. It is as strict as before.
