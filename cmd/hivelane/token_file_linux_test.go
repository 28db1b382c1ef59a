package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBlockedTokenFileDoesNotStopADial(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "token"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	// A write lease blocks other opens for 45 s.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Fatal(err)
	}
	tokens := make(chan string, 1)
	go func() { tokens <- reloadTokenFile(t.Context(), file.Name(), "current") }()
	select {
	case token := <-tokens:
		if token != "current" {
			t.Errorf("reloadTokenFile() = %q, expected the current token", token)
		}
	case <-time.After(10 * time.Second):
		t.Error("reloadTokenFile has not returned after 10 s, expected the current token")
	}
}
