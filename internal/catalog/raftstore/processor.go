package raftstore

import (
	"runtime"
	"sync"
)

// secondProcessor counts the operations for which a process with GOMAXPROCS=1 runs with 2.
var secondProcessor struct {
	mutex     sync.Mutex
	userCount int
}

// RunWithSecondProcessor lets the other goroutines run while operation waits for the disk.
//
// A goroutine in a system call keeps its processor (the runtime's P) until the runtime's monitor takes it
// back, 10 to 20 ms later. With one processor, a broker's event loop would wait for every fdatasync.
func RunWithSecondProcessor(operation func() error) error {
	if acquireSecondProcessor() {
		defer releaseSecondProcessor()
	}
	return operation()
}

// acquireSecondProcessor returns false if the process has several processors anyway.
func acquireSecondProcessor() bool {
	secondProcessor.mutex.Lock()
	defer secondProcessor.mutex.Unlock()
	if secondProcessor.userCount == 0 {
		if runtime.GOMAXPROCS(0) > 1 {
			return false
		}
		runtime.GOMAXPROCS(2)
	}
	secondProcessor.userCount++
	return true
}

func releaseSecondProcessor() {
	secondProcessor.mutex.Lock()
	defer secondProcessor.mutex.Unlock()
	secondProcessor.userCount--
	if secondProcessor.userCount == 0 {
		runtime.GOMAXPROCS(1)
	}
}
