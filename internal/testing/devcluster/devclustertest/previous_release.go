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

// previousReleaseCommit is the release from which this one must upgrade.
const previousReleaseCommit = "4feb3439c7bd672fa60ca5f0a665e9db48802bcd"

var errNoHistory = errors.New("the Git history lacks the previous release, commit " + previousReleaseCommit + "; run `git fetch --unshallow`")

// BuildPreviousRelease returns the path of the previous release's binary, built from the Git history.
// Without that commit it skips the test, or fails it if $CI is set.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	if buildDirectory == "" {
		t.Fatal("TestMain must call devclustertest.Main")
	}
	path, err := buildPreviousReleaseOnce()
	if errors.Is(err, errNoHistory) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildPreviousReleaseOnce = sync.OnceValues(func() (string, error) {
	// git archive exports only the working directory's subtree, so it runs at the repository's root.
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil {
		return "", fmt.Errorf("%w: %w", errNoHistory, err)
	}
	source := filepath.Join(buildDirectory, "previous-release")
	if output, err := exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "--output", source+".tar",
		"--prefix", filepath.Base(source)+"/", previousReleaseCommit).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %w: %s", errNoHistory, err, output)
	}
	if output, err := exec.Command("tar", "-xf", source+".tar", "-C", buildDirectory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("extract the previous release: %w\n%s", err, output)
	}
	// These are the release's own flags. With -trimpath, Go's build cache serves every later run.
	path := filepath.Join(source, "hivelane")
	build := exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", path, "./cmd/hivelane")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the previous release: %w\n%s", err, output)
	}
	return path, nil
})
