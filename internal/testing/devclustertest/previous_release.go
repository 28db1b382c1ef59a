package devclustertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var errNoHistory = errors.New("the Git history lacks an earlier release; run `git fetch --unshallow`")

var (
	buildPreviousReleaseOnce = sync.OnceValues(func() (string, error) {
		return buildCommit("9bf675b94a5ca4cef1ccbcebc0b403a984373808")
	})
	buildThirdReleaseOnce = sync.OnceValues(func() (string, error) {
		return buildCommit("4feb3439c7bd672fa60ca5f0a665e9db48802bcd")
	})
)

// BuildPreviousRelease returns the path of the binary from which this release must upgrade, built from the Git
// history. Without that commit it skips the test, or fails it if $CI is set.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	return buildRelease(t, buildPreviousReleaseOnce)
}

// BuildThirdRelease is BuildPreviousRelease for 4feb343, whose SDK and records can outlive two upgrades.
func BuildThirdRelease(t testing.TB) string {
	t.Helper()
	return buildRelease(t, buildThirdReleaseOnce)
}

func buildRelease(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if buildDirectory == "" {
		t.Fatal("TestMain must call devclustertest.Main")
	}
	path, err := build()
	if errors.Is(err, errNoHistory) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildCommit(commit string) (string, error) {
	// git archive exports only the working directory's subtree, so it runs at the repository's root.
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil {
		return "", fmt.Errorf("%w: %w", errNoHistory, err)
	}
	source := filepath.Join(buildDirectory, "release-"+commit)
	if output, err := exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "--output", source+".tar",
		"--prefix", filepath.Base(source)+"/", commit).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %w: %s", errNoHistory, err, output)
	}
	if output, err := exec.Command("tar", "-xf", source+".tar", "-C", buildDirectory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("extract commit %s: %w\n%s", commit, err, output)
	}
	// These are the release's own flags. With -trimpath, Go's build cache serves every later run.
	path := filepath.Join(source, "hivelane")
	build := exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", path, "./cmd/hivelane")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
	}
	return path, nil
}
