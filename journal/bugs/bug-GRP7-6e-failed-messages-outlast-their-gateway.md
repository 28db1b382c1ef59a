# GRP7-6e: failed messages expired after a gateway's restart, in an MQTT client's queue, or in large numbers

- **State:** fixed
- **Test:** `TestFailedMessageOfAGroupWithoutMembersOutlastsItsGateway`, `TestVacancyCheckOutlastsAnOutageOfTheHomeDuringAPlaceholder`, `TestRetryThatExpiresInAWorkerWithoutRecallBecomesADeadLetter`, `TestFailedMessagesBeyondTheRoomOfAShardBecomeDeadLettersBeforeTheyExpire` and `TestMessageWithAnOldTimestampUnderARuleIsGivenUpByTheTimeOfItsFirstFailure` in `internal/gateway/group`, and `TestFailedMessageBecomesADeadLetterIfNoWorkerReturnsAfterAShutdown` in `internal/testing/sim`
- **Change:** Peer protocol 7 adds the frame `IdleGroup` and the flag `GroupIsPlaceholder`.

Most of [GRP7-6d](bug-GRP7-6d-failed-messages-still-expire.md). An independent model reviewer suspected the second case, and 16 of 44 durations of the outage then showed it.

| Case | Cause | Fix |
|---|---|---|
| No member, and its gateway has restarted | The time of the check was only in that gateway's memory. | The home's leader finds the failures in the stored progress, and announces the idle group to one gateway every 2 s. That starts the checks at half of the retention. |
| An outage of the home during a placeholder | The next check found the placeholder, whose leave was lost, and took it for a worker. | The same. A check that finds a member lets the next announcement start another. |
| An MQTT client's queue | MQTT has no recall, and the reread after the result found nothing. | The delivery of a retry keeps a copy, which becomes the dead letter. |
| Over 2,048 on a shard in 20 s | They waited for room in the list of recent dead letters. Of 4,000, 2,064 were stored. | One that cannot wait is not listed. Only a power cut within 20 s can lose it, where the wait lost it for certain. |
| A timestamp older than a rule | No limit applied. | The age counts from the first failure. |

**The announcements end** 1.25 windows after the last command of a worker. A placeholder no longer counts as a use of the group, or each would prolong them, and prevent its eviction.

**Rejected.** Storing the time of the check in the coordinator needs a snapshot section, and a member whose gateway dies never sends it.

**Cost.** A group that has failed messages and no member gets a placeholder once at half of the retention. An MQTT member holds its retries in the gateway until their results.
A retry that has expired in the client also gives a gap notice, although it is a dead letter. Before `finalize`, the first two cases remain.
