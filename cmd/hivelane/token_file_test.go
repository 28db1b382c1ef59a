package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStableTokenFileIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		var mutex sync.Mutex
		var tokens []string
		go followTokenFile(t.Context(), path, func(token string) error {
			mutex.Lock()
			defer mutex.Unlock()
			tokens = append(tokens, token)
			return nil
		})
		time.Sleep(2*tokenFilePollInterval + tokenFilePollInterval/2)
		for _, content := range []string{"", "", "renew", "\ufeffrenewed\r\n", "renewed"} {
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(tokenFilePollInterval)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if expected := []string{"renewed"}; !slices.Equal(tokens, expected) {
			t.Errorf("tokens = %q, expected %q", tokens, expected)
		}
	})
}
