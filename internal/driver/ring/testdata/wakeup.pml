/*
 * The wake-up protocol of package ring, as the event loop uses it (ring.go in both packages).
 *
 * Two ends each send BYTES bytes through rings of CAPACITY bytes. One statement is one atomic access
 * or one system call. An end that sleeps forever with work left violates an assertion.
 * With CRASH, end 1 may die after any statement, and end 0 must still get every published
 * byte and then the end of the stream. Each FAULT_ macro removes one rule, and must make the check fail.
 */
#ifndef CAPACITY
#define CAPACITY 1
#endif
#define BYTES (CAPACITY + 1)
#define SOCKET_CAPACITY CAPACITY
#define READABLE 1
#define WRITABLE 2
#define other (1 - self)

byte writeIndex[2], readIndex[2], awaited[2];
byte socketBytes[2]; /* Wake-ups that wait in the socket of an end. */
bool hasEdge[2];     /* The poller is edge-triggered. */
bool isDead[2];

inline claimWakeUp(condition) {
	if
	:: awaited[other] & condition ->
#ifndef FAULT_CLEAR_AFTER_SEND
		awaited[other] = 0;
#endif
		atomic {
			if
			:: socketBytes[other] < SOCKET_CAPACITY -> socketBytes[other]++; hasEdge[other] = true
			:: else /* EAGAIN is ignored. */
			fi
		}
#ifdef FAULT_CLEAR_AFTER_SEND
		awaited[other] = 0;
#endif
	:: else
	fi
}

inline pollRings() {
	if
	:: !isReadable && writeIndex[other] != readIndex[self] -> isReadable = true
	:: else
	fi;
	if
	:: isBlocked && writeIndex[self] - readIndex[other] != CAPACITY -> isBlocked = false
	:: else
	fi
}

inline resume() {
	if
	:: !isPolled -> isPolled = true; awaited[self] = 0
	:: else
	fi
}

inline handleSocketEvent() {
	hasEdge[self] = false;
#ifdef FAULT_NO_DRAIN
	hasHungUp = isDead[other];
#else
	atomic { socketBytes[self] = 0; hasHungUp = isDead[other] }
#endif
	isReadable = isReadable || hasHungUp;
	resume()
}

proctype End(byte self) provided (!isDead[self]) {
	byte queuedBytes, committedBytes, count;
	bool isPolled = true, isReadable, isBlocked, hasHungUp;
	do
	:: /* The node commits a byte, for example from a timer. */
		committedBytes < BYTES -> committedBytes++; queuedBytes++
	:: hasEdge[self] -> handleSocketEvent()
	:: isPolled -> pollRings()
	:: isReadable ->
		count = writeIndex[other] - readIndex[self];
		if
		:: count > 0 ->
			readIndex[self] = readIndex[self] + count;
#ifndef FAULT_NO_WRITER_WAKE_UP
			claimWakeUp(WRITABLE);
#endif
			isReadable = hasHungUp
		:: count == 0 && hasHungUp -> break
		:: else -> isReadable = false
		fi;
		count = 0
	:: queuedBytes > 0 && !isBlocked ->
		count = CAPACITY - (writeIndex[self] - readIndex[other]);
		count = (count < queuedBytes -> count : queuedBytes);
		if
		:: count > 0 ->
			writeIndex[self] = writeIndex[self] + count;
			queuedBytes = queuedBytes - count;
			claimWakeUp(READABLE)
		:: else
		fi;
		count = 0;
		isBlocked = queuedBytes > 0;
#ifndef FAULT_NO_RESUME_WHEN_BLOCKED
		if
		:: isBlocked -> resume()
		:: else
		fi
#endif
	:: /* The loop has no work, and waits. */
		!isReadable && (queuedBytes == 0 || isBlocked) ->
		if
		:: isPolled ->
			awaited[self] = READABLE | (isBlocked -> WRITABLE : 0);
			isPolled = false;
#ifndef FAULT_NO_RECHECK
			pollRings();
#endif
			if
			:: isReadable || queuedBytes > 0 && !isBlocked -> resume()
			:: else
			fi
		:: else ->
			if
			:: hasEdge[self]
			:: committedBytes < BYTES
			:: timeout ->
				/* Both ends sleep, so nothing may be left. */
				assert(readIndex[self] == BYTES && writeIndex[self] == BYTES && !isDead[other]);
				goto finished
			fi
		fi
	od;
	assert(readIndex[self] == writeIndex[other]);
finished:
}

init {
	atomic { run End(0); run End(1) }
#ifdef CRASH
	atomic { isDead[1] = true; hasEdge[0] = true }
#endif
}
