# GRP10-3: The manual's exception for an empty directory omitted its condition

- **State:** fixed
- **Test:** None, since only a sentence of the manual was wrong.

An independent model tester cut the power of three hosts, emptied one directory and started all three. The manual said that the shards go on once most replicas are back with their files, but in 3 of 3 runs they waited for `recover`, as `status` advised and as they did before that sentence.

The exception applies only to a broker that had restarted with its directory once. The sentence now says so. No program changed.
