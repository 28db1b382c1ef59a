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
| The shipped HAProxy files with three hosts and 30 phones: the checker is paused 12 times, and killed 20 times | No close |
| A host is paused | Its phones are closed after 0.56 s |
| A host is killed while no checker runs | All of its phones return at their first attempt |

A host that the checker has reported as down stays down while no checker runs, even if it has returned.

## Changed tests

- `TestManyResumedWildcardsRepeatNoRetainedMessage` keeps its assertion, and now also asserts the count before the resume.
  It sends one SUBSCRIBE per filter, with an identifier, so it no longer covers 16 filters in one packet.
- `FuzzConnection` only gains a seed and a copy of its input. It is as strict as before.
