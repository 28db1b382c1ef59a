# MQTT-14b: a quiet topic waits for the busy subscriptions of its connection

- **State:** fixed
- **Test:** `TestQuietTopicWaitsOneTurnOfEachBusyTopic` in `internal/gateway/mqtt`

An independent model tester saw delays of 6 to 8 s beside twelve busy topics and twelve wildcards, on a client that did not keep up.

That is the bound of the turns. In each round every wildcard queues 32 KiB, and the topics together another 32 KiB, which they take in turn. So a topic waits for at most one round per busy topic.
In the simulator, a client that stayed 480 messages behind got the quiet message after 27, 365 and 156 deliveries. Delivery in the order of the publishes would have taken 480.

That verdict held only for the test's seed. With 3 of 20 seeds the bound failed, because a topic went first again after every fetch. A topic now keeps its turn through a fetch, and loses it after one page.
