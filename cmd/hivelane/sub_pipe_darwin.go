package main

import "os"

// countUnreadBytes is implemented only for Linux.
func countUnreadBytes(*os.File) int64 { return 0 }

// countUnsentBytes is implemented only for Linux.
func countUnsentBytes(*os.File) int64 { return 0 }
