# The heads that a generation inherits

**Problem.** After a shutdown, the next generation must know where each topic ended, to tell a reader that it has missed nothing. It created a record for each, beside the archive's. A million topics took 501 MB instead of 298 MB ([DUR-3](bugs/bug-DUR-3-start-doubles-the-topics-memory.md)).

| Option | Bytes per idle topic | Outcome |
|---|---|---|
| A record and its head, as in 9bf675b9 | 203, measured | Refuses publishes from about half of the memory |
| Ask the archive | 0 | Rejected: a pinned topic's head must outlast the archive by days |
| A sorted array of heads | 32, calculated | Not built: it needs a sort at the end of the inheritance, and tombstones |
| **A pooled table with a hash index** | 46 to 55, measured with 1.35 million topics | Chosen: it is the table of the producers and the pins |

**A head moves into the record.** The design had an entry last "while the topic has a record". Every user of a record would then have needed a second lookup. Instead, the first command that needs the record takes the head out of the table, and the state is then exactly that of version 6. A seeded test compares the two versions' answers.

**Three cases that the design had missed.**

- A subscriber's touch can create a record before the topic's entry arrives. The end of the inheritance therefore moves the heads of all existing records.
- A pin and a history look a record up without creating it. Both now restore it from the head.
- When the successors of a retained message expire, that message gets a mark, which takes the topic's name. Such a topic first kept a whole record, which overfilled the start again ([SAV7-6](bugs/bug-SAV7-6-successors-overfill-the-start.md)). The head now finds the message in the index of the retained messages' hashes.

**The hash** is 64 bits of SHA-256, since a client can construct collisions of the faster one, and would take another topic's head.
