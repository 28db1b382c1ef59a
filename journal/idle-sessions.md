# Idle sessions

Every broker has a session with every node, and each session had two heartbeats per second in each direction. Every route went to every gateway at once.
With 60 brokers and 940 gateways on 32 cores, that left too little CPU time for one failover ([SAT-1](bugs/bug-SAT-1-shared-cpus-stay-saturated.md)).

Only a client or a replica group waits for the detection of a failure. So a session is now idle while neither end has a client, and the ends share no group. `peer/link/idle.go` has the protocol.
