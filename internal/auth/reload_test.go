package auth

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestHungFileStopsNoHandshake(t *testing.T) {
	set := generateSet(t)
	credentials := loadSet(t, set, Config{})
	// Opening a FIFO without a writer blocks, as opening a file on a hung mount does.
	for _, name := range []string{serverCertificateFile, tokenKeysFile} {
		path := set.getPath(filepath.Join(NodeDirectory, name))
		requireNoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
		t.Cleanup(func() {
			if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
				writer.Close()
			}
		})
	}
	results := make(chan error)
	go func() {
		for credentials.CheckFiles() == nil {
			if _, err := credentials.ClientTLS.GetCertificate(nil); err != nil || len(credentials.keys.getKeys()) == 0 {
				results <- errors.Join(err, errors.New("the previous certificate or key is gone"))
				return
			}
			time.Sleep(reloadWaitTimeout)
		}
		results <- credentials.keys.confirmUnknownKey("new")
	}()
	select {
	case err := <-results:
		if !errors.Is(err, ErrKeysUnavailable) {
			t.Errorf("the error for an unknown key is %v, expected %v", err, ErrKeysUnavailable)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("a handshake waits for the hung file, or the file is not reported")
	}
	requireNoError(t, verifyServerCertificate(t, set, credentials, "pubsub.example.com"))
}

func TestRenewalSelectsTheCAOfItsKey(t *testing.T) {
	set, next := generateSet(t), generateSet(t)
	caPath := filepath.Join(NodeDirectory, peerCAFile)
	requireNoError(t, set.writeFile(caPath, []byte(readSetFile(t, set, caPath)+"\n"+readSetFile(t, next, caPath))))
	requireNoError(t, set.writeFile(peerCAKeyPath, []byte(readSetFile(t, next, peerCAKeyPath))))
	requireNoError(t, RenewCertificates(string(set), nil))
	ca, err := next.readKeyPair(caPath, peerCAKeyPath)
	requireNoError(t, err)
	requireNoError(t, loadSet(t, set, Config{}).PeerTLS().Certificates[0].Leaf.CheckSignatureFrom(ca.Leaf))

	requireNoError(t, set.writeFile(peerCAKeyPath, []byte(readSetFile(t, generateSet(t), peerCAKeyPath))))
	expectError(t, "key of another CA", RenewCertificates(string(set), nil), "copy its key")
}

func TestInvalidFileIsReportedUntilItIsRepaired(t *testing.T) {
	set := generateSet(t)
	credentials := loadSet(t, set, Config{})
	waitForResult := func(name string, isExpected func(error) bool) {
		t.Helper()
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
			if err := credentials.CheckFiles(); isExpected(err) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("CheckFiles still returns %v after a change of %s", err, name)
			}
		}
	}
	for _, name := range []string{tokenKeysFile, serverKeyFile, peerKeyFile, adminTokenFile} {
		path := set.getPath(filepath.Join(NodeDirectory, name))
		content, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, os.WriteFile(path, []byte("invalid\n"), 0o600)))
		waitForResult(name, func(err error) bool { return err != nil && strings.Contains(err.Error(), name) })
		requireNoError(t, os.WriteFile(path, content, 0o600))
		waitForResult(name, func(err error) bool { return err == nil })
	}
}

func TestNestedNodeDirectoryIsReportedUntilItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := generateSet(t)
		credentials, nestedPath := loadSet(t, set, Config{}), set.getPath(filepath.Join(NodeDirectory, NodeDirectory))
		requireNoError(t, os.CopyFS(nestedPath, os.DirFS(generateSet(t).getPath(NodeDirectory))))
		expectError(t, "CheckFiles", credentials.CheckFiles(), "a whole generated set")
		requireNoError(t, os.RemoveAll(nestedPath))
		requireNoError(t, credentials.CheckFiles())
	})
}
