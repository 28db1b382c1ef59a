package main

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
		go followTokenFile(t.Context(), path, slog.New(slog.DiscardHandler), func(token string) error {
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

func TestRefusedTokenFileIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		if err := os.WriteFile(path, []byte("refused"), 0o600); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		go followTokenFile(t.Context(), path, slog.New(slog.NewTextHandler(&output, nil)), func(string) error { return errors.New("wrong subject") })
		time.Sleep(10 * tokenFilePollInterval)
		synctest.Wait()
		if strings.Count(output.String(), "wrong subject") != 1 {
			t.Errorf("the log is %q, expected the error once", &output)
		}
	})
}
