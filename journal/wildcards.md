# Thousands of wide filters

A filter is *wide* if no shard key confines it to one shard. `phone/ID/#` is the usual way to use MQTT, and without a key each such phone has a cursor, a feed and a pin on every shard.

## Pins

A pin of d4d5e483 had its filter's text, a trie node and the offsets of its matches: 768 bytes per shard, and a match for every publish. A cluster of any size held about 1,300, and 460 filled brokers of 512 MiB.

A topic's record already knows whether a reader has missed one of its messages. So a pin only has to cover the topics that the shard has forgotten, which takes one offset.

| Option | Why |
|---|---|
| The sorted list of the checkpoints' filters, with an expiry | 32 bytes, but with two pointers, and an insertion moves half of the list on each of 1,024 shards: 147 MB per SUBSCRIBE at 9,000 filters (calculated). Not built. |
| No pins, and a sketch of the forgotten topics' prefixes | Its false notices grow with the length of the absence, which is the case that pins exist for. Not built. |
| A hash of the filter and its shape, in a pooled table | Chosen: 48 bytes with its index, no pointer, and no text. A topic that expires looks up one key per shape in use. A collision, or a filter beyond 12 levels, only adds notices. |

| Option at the limit | Why |
|---|---|
| Refuse the new pin | The live subscription loses, and the pins of unsubscribed ones stay. |
| 256 pins per subject | A fleet whose phones share a subject would replace its own live pins, with gigabytes free. |
| Sort a shard's pins, and evict a sixteenth | All shards reach the limit with the same command, so one iteration would sort hundreds of tables. |
| Sample 16 pins, and replace the oldest of the heaviest principal | Chosen. The leader writes the limit into the command, from its memory, so all replicas decide alike. |

The first sample was 16 consecutive slots. Replacements made neighbors equally young, and 9 of a subject's 50 newest pins were gone. With independent draws none is.

A pin for every persistent wildcard would have doubled the log entries of a SUBSCRIBE, and added 1,024 to each resume. So a gateway proposes one command per shard for all pins of the last 250 ms.
