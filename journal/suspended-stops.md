# A host that waits after its drain withdraws its claim

**Problem.** The catalog counts a host with a claim to stop as gone. The wait after the drain kept the claim, so hosts that reached it together refused each other for 30 days (ARC7-3, in 7 of 8 runs).

**Options.** The first and the last were built.

| Option | Result |
|---|---|
| Make a starting host take a turn before its drain | Kept, but it closes only one way into the tie. A load that hangs now blocks a stop. |
| Give stopping brokers no generation, and nothing else | Brokers with archives of an earlier shutdown still refuse each other, and the shards stay down. |
| Order the waiting hosts by name, and let the first ignore the others | It would also ignore a host that stops without asking, after a timeout. |
| Report "waiting" and "exiting" separately | It needs a new report field, which an older leader ignores. |
| Withdraw the claim at a refusal, and ask for an admission again | Chosen. The admission already has turns, and no message changes. |

With both, three such hosts that were each started again had all exited after 3.6 to 4.9 s, in 8 starts. Hosts of a settled cluster took 3.0 to 3.5 s, in 3. Without the first, and with this entry's rules, they took 2.1 to 5.7 s, in 4.

**What a claim must guarantee.** A broker that has reported its claim gets nothing that its last check has not covered. That needed two more rules (ARC7-4): it does not count as a founder, and the check waits for a change that was planned before the claim arrived.
