// Package browsertest drives headless Chromium in tests.
package browsertest

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const timeout = time.Minute

// Page is an open browser tab.
type Page struct {
	t testing.TB
	// Context runs chromedp actions in the tab.
	Context context.Context
}

// OpenPage starts Chromium from the PATH and opens url. Without Chromium it skips the test, except in CI.
func OpenPage(t testing.TB, url string, extraOptions ...chromedp.ExecAllocatorOption) *Page {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		if os.Getenv("CI") != "" {
			t.Fatal(err)
		}
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(timeout), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(options, extraOptions...)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1400, 900), chromedp.Navigate(url)); err != nil {
		t.Fatalf("open %s: %v", url, err)
	}
	return &Page{t: t, Context: ctx}
}

// Reload loads the page again in the same tab.
func (p *Page) Reload() {
	p.t.Helper()
	if err := chromedp.Do(p.Context, chromedp.Reload()); err != nil {
		p.t.Fatalf("reload: %v", err)
	}
}

// WaitUntil fails the test unless the JavaScript expression becomes truthy.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.Context, timeout)
	defer cancel()
	// chromedp.Poll compiles its expression inside the page, which a content security policy forbids.
	for {
		isTrue, err := chromedp.Run(p.Context, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if err != nil {
			p.t.Fatalf("evaluate %s: %v", expression, err)
		}
		if isTrue {
			return
		}
		select {
		case <-ctx.Done():
			p.t.Fatalf("%s is still false after %s; the page shows:\n%s", expression, timeout, p.Evaluate("document.body.innerText"))
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// Evaluate returns the value of a JavaScript expression as a string.
func (p *Page) Evaluate(expression string) string {
	p.t.Helper()
	value, err := chromedp.Run(p.Context, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		p.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

// SaveScreenshot writes a PNG to the test's artifact directory, which `go test -artifacts` keeps.
func (p *Page) SaveScreenshot(name string) {
	p.t.Helper()
	image, err := chromedp.Run(p.Context, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644)
	}
	if err != nil {
		p.t.Fatalf("save screenshot %s: %v", name, err)
	}
}

// SetViewport changes the size of the window, in CSS pixels.
func (p *Page) SetViewport(width, height int64) {
	p.t.Helper()
	if err := chromedp.Do(p.Context, chromedp.EmulateViewport(width, height)); err != nil {
		p.t.Fatalf("set the viewport to %dx%d: %v", width, height, err)
	}
}

// ExpectValues evaluates each key of expectedByExpression, and compares the result with its value.
func (p *Page) ExpectValues(expectedByExpression map[string]string) {
	p.t.Helper()
	for expression, expected := range expectedByExpression {
		if actual := p.Evaluate(expression); actual != expected {
			p.t.Errorf("%s = %q, expected %q", expression, actual, expected)
		}
	}
}

// TrustServerKey makes Chromium accept the key of the certificate at address, and no other.
func TrustServerKey(t *testing.T, address, authorityPath string) chromedp.ExecAllocatorOption {
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	digest := sha256.Sum256(conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	return chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(digest[:]))
}
