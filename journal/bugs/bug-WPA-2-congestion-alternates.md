# WPA-2: an overload with one slightly slower host alternates with "not congested"

- **State:** no bug
- **Test:** None

Found by an independent model tester, who also judged that it breaks no promise. On nine overloaded hosts, each node's congestion state changed 13 to 18 times instead of twice,
gateways became degraded in four of five runs, and the goodput was usually 6 to 9% below that of 8b2de0e. Nothing was lost, and no pause exceeded 1 s.
The longest latencies were 2.3 and 2.8 s, against 0.7 to 1.1 s on 8b2de0e. A model reviewer agreed with the verdict, since no promise bounds the latency in an overload.

It is a cost of the change for [K35](bug-K35-slow-host-passes-for-overload.md), which doubles the goodput beside a host of half the speed.
