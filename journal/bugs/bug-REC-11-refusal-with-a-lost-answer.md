# REC-11: a refusal whose answer was lost blocked or reordered a publisher

- **State:** fixed
- **Test:** `TestRepetitionOfARefusedPublishIsRefusedAgain` in `internal/gateway/mqtt`
- **Change:** An MQTT 5 client that repeats a refused publish with the DUP flag, after a later one was stored, gets a refusal instead of a close at every reconnect (with `counter`) or a reordered message (at QoS 2). The latter needs `finalize`, and a refusal at QoS 2 costs one more save.

Found by an independent model tester. The shard refused the first of two publishes and stored the second, and the client did not read the answers.

## With a counter

The shard can never accept the lower counter, and the gateway closed with 0x83, so the client repeated it for ever. A repetition with the DUP flag now gets that code in its
PUBACK. Within the 2 minutes of M7 it is certain that the message was not stored. An unknown outcome after a retry, as in a re-created shard, now closes without a code.

## At QoS 2

The refusal removed the receipt, so the repetition was a new publish. The receipt now keeps the refusal, and is saved before any later attempt. Without the DUP flag, the same
packet is a new publish, because its identifier is free once the client has read the refusal.

## Results

`repeated_counter_blocks_publisher.py` exits with 0 in both cases, as do their controls.

## Elsewhere

At QoS 1 without a counter, the client repeats both publishes, and both are stored in order. The second then has two copies, which is [K13](bug-K13-repeated-publish-stored-twice.md).
