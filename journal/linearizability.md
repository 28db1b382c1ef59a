# Checking conditional publishes and reads with Porcupine

## Problem

Tests showed that each version has one successor. None showed that reads, conflicts and writes fit one order under failovers and retries, which is what the manual promises.

## Model

A topic is a register of a value and a position. Three things kept the model deterministic and its search short:

- A write without an outcome has no position. The first read or conflict that sees it supplies one. No condition can match it earlier, since a client expects only what it has observed.
- Such a write may be placed only where it succeeds, or after an operation that marks the end of the record. As a no-op that fits anywhere, each one would double the search.
- A conflict is two operations in one interval. A retry gets the first attempt's refusal with the position of its own time, which can equal the expected one again.

The search needs memory in the square of a register's operations, so `verify` moves to a new topic every 200. At first its four clients made 1,100 operations per second,
which the checker keeps for the whole window. They now make about a seventh of that.

## What the check finds

| Mutation | Of 100 seeds of `TestSeedsWithConditionalWriters` |
|---|---|
| None | 0 fail, also of 500 |
| The leader answers a read from its own state, without a log entry | 62 fail. So does `hivelane verify` for 25 s |
| A recognized retry of a winner gets a conflict | 47 fail |
| "If absent" always succeeds | 88 fail |
