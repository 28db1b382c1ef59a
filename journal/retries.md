# Retries in consumer groups

## Problem

The retries of [group-delivery](group-delivery.md) were tuned for calls of milliseconds. Dispatch has calls of 15 to 45 s, and batch commands take 0.3 s. Independent model testers showed that a few failing messages then make valid ones wait or expire
([COG-2](bugs/bug-COG-2-serial-retries.md), [COG-5](bugs/bug-COG-5-slow-call-blocks-retries.md), [UNL-41](bugs/bug-UNL-41-failing-messages-expire.md), [UNL-13](bugs/bug-UNL-13-short-outage-makes-dead-letters.md), [UNL-10](bugs/bug-UNL-10-hot-topic-expires-in-catch-up.md)).
The common mistake: every failure was treated as a crash, which names no message. A failure that a handler returns names its call.

## Design

| Failure | Next attempts |
|---|---|
| Reported, one message | Any free call |
| Reported, a batch | Parts of half its size, apart from other messages; a quarter from a concurrency of 8, an eighth from 16 |
| A crash, or a batch of an earlier SDK | Unrestricted at first. Then one in flight, and one more per success. The last is exclusive |

| Case, on three hosts | Before | After (one run) |
|---|---|---|
| 1,000 messages/s, calls of 0.3 s, one invalid in 6,000, a window of 30 s | 1,324 to 4,508 valid ones expired | None; 9 of 9 dead letters |
| 60 third attempts of 4 s at a concurrency of 100 | 89 s | 5.3 s |
| 909 messages of an outage of 3 s, beside 2% of failures | 711 waited after 20 s | None |
| 3,000 failing topics, a window of 30 s | No dead letter | 3,000 |

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who splits a batch? | The gateway sets a limit, which is stored with the failure | The SDK alone: it loses the limit with each loan of the shard. The gateway alone: it cannot keep new messages out of a batch without stopping them |
| How do batches return after an outage, which bisects them to single messages? | Messages that failed in a series get the member's recovery limit. That grows with each success, and 16-fold if the message had failed alone | Whole batches at the first success: with 10% of invalid messages, each success would restart the bisection |
| How long must a message fail? | 20 s, with a backoff that keeps doubling: four more calls | Two minutes at the backoff of 2 s: 60 more calls, where the batch consumer above has 40 per invalid message. One late fifth attempt: the messages of a 5 s outage would wait 20 s |
| What is the age of a message? | Its timestamp, limited by the age that a reread gets from the archive of a shutdown | The timestamp alone, which was built first ([GRP7-3](bugs/bug-GRP7-3-shutdown-makes-dead-letters.md)) |
| Who goes first? | One order by the earlier of two times: the start of the wait, and the middle of the retention | Always the oldest: one backlog would delay all topics |

## What failed

- **20 s for each invalid message** let a topic with one every 4 s fall behind until half of the window. A message that has waited behind a dead letter now counts that wait too (`TestTopicWithManyInvalidMessagesKeepsUp`).
- **A stored age for giving up** was wrong after a changed rule and after a shutdown ([GRP7-2](bugs/bug-GRP7-2-rule-change-misses-failed-messages.md), GRP7-3). The failure now stores only the attempt's duration. A delayed strand wakes at the earliest time that any rule permits, reads its message, and then gives it up or waits on.
- **Rereads shared the limit of the feed,** so a backlog delayed dead letters past the expiry ([GRP7-4](bugs/bug-GRP7-4-backlog-blocks-retries.md)).

The property test `TestGroupWithSpareCapacityKeepsUp` failed 14 of its first 40 seeds with the old code. The first version of this design still failed 21 of 200, nearly all with calls of 3 s or more, because invalid messages never got evidence. Two changes together ended that:

- **Evidence was ordered by a member's sequence numbers,** which restart with each loan of the shard. A loan is shorter than a long call, so no member ever had a success "since the failure". It now also compares times.
- **Invalid messages excused each other.** Eight of their retries between two successes looked like an outage. Messages that have used up their attempts now count only in the 10 s after one of them has succeeded.
