# Reads across a restart

**Problem.** A clean stop ends a generation, and moves its messages to an archive. Topic reads and scans follow archives, but a page of retained messages and the start of a new consumer came from the current generation alone ([API-1](bugs/bug-API-1-successors-after-a-shutdown-or-a-repair.md), [REL-1](bugs/bug-REL-1-false-notices-after-a-shutdown.md)).

## The successors of a retained message

| Option | Outcome |
|---|---|
| The page reads its broker's archives | Rejected: it does nothing for a repair, and repeats the rules for loading, purges and losses |
| A scan of one topic, as a group uses | Rejected: it has no start at a position, so each resume would read the topic from its beginning |
| A fetch up to a position that the page names | Rejected: a subscription from before the stop has its cursor inside an archive, whose offsets the new generation does not know |
| **A fetch with the cursor as its end** | Chosen: the broker that has the messages also has their offsets |

Pages still contain the successors that their replica stores, so the usual case costs nothing more.

A topic read reports the end of an epoch as a gap, since it cannot know what followed. A retained message does know, by its mark. So the first fetch says that nothing was forgotten, and the broker then omits that gap.
This needed an exact mark: version 6 set it for archived successors too. From version 7 on, the heir sets it when it forgets the topic's head.

## The comparison

`TestEveryReadIsEqualWithAndWithoutShutdowns` runs one seeded history twice, and skips its shutdowns in one run. It compares topic reads, histories, latest-only reads, filters, retained state, checkpoints, groups and MQTT sessions.

It avoids reads near an expiry, since a shutdown takes log time. In the seeds with purges or a retention rule, it compares only whether a filter is told of a removal: a message that has expired before a purge can have either reason ([REL-1b](bugs/bug-REL-1b-second-notice-after-a-shutdown.md)).
