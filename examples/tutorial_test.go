package examples

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/browsertest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```")
	// portPattern matches the tutorial's ports, whose last two digits differ.
	portPattern = regexp.MustCompile(`\b(74\d\d|8080)\b`)
)

type codeBlock struct{ language, text string }

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func readTutorialBlocks(t *testing.T) (blocks []codeBlock) {
	for _, match := range codeBlockPattern.FindAllStringSubmatch(readFile(t, "../docs/tutorial.md"), -1) {
		blocks = append(blocks, codeBlock{language: match[1], text: match[2]})
	}
	return blocks
}

// findFreePorts returns the first of 100 free ports. They are below the range from which other tests get theirs.
func findFreePorts(t *testing.T) int {
	isInUse := func(port int) bool {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		return err != nil || listener.Close() != nil
	}
	for _, index := range rand.Perm(100) {
		firstPort, freeCount := 20_000+100*index, 0
		for freeCount < 100 && !isInUse(firstPort+freeCount) {
			freeCount++
		}
		if freeCount == 100 {
			return firstPort
		}
	}
	t.Fatal("found no 100 consecutive free ports from 20000 to 29999")
	return 0
}

// TestTutorial gives each sh block to one shell, and waits for the lines of the text block that follows it. It changes
// only the ports, and the shard count, which would be slow with the race detector.
func TestTutorial(t *testing.T) {
	t.Parallel()
	requireLibraries(t)
	directory, firstPort := t.TempDir(), findFreePorts(t)
	if err := os.Symlink(debianPython, filepath.Join(directory, "python3")); err != nil {
		t.Fatal(err)
	}
	environment := []string{"TMPDIR=" + directory, "PATH=" + directory + ":" + os.Getenv("PATH"), "HIVELANE_SHARDS=32"}
	command := makeCommand(environment, "bash", "-e")
	input, err := command.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	shell := startProcess(t, command)

	var page riderPage
	outputOffset := 0
	for index, block := range readTutorialBlocks(t) {
		text := portPattern.ReplaceAllStringFunc(block.text, func(port string) string {
			number, _ := strconv.Atoi(port) // The pattern matches only digits.
			return strconv.Itoa(firstPort + number%100)
		})
		switch block.language {
		case "sh":
			outputOffset = len(shell.getOutput())
			endMarker := fmt.Sprintf("(end of block %d)", index)
			if _, err := fmt.Fprintf(input, "%secho '%s'\n", text, endMarker); err != nil {
				t.Fatal(err)
			}
			shell.waitForOutput(outputOffset, endMarker, 1)
		case "text":
			for line := range strings.Lines(text) {
				shell.waitForOutput(outputOffset, strings.TrimSpace(line), strings.Count(text, line))
			}
			if match := pageURLPattern.FindStringSubmatch(text); match != nil {
				page = riderPage{browsertest.OpenPage(t, match[1])}
				page.waitForText("connection", "Online")
				page.waitForText("state", "Looking for a driver")
			}
		}
	}
	page.waitForEvents(completedRideEvents...)
}

func TestTutorialQuotesTheExamples(t *testing.T) {
	pathByLanguage := map[string]string{
		"go": "dispatcher/main.go", "python": "driver/driver.py", "js": "rider/page/rider.js",
	}
	collapseSpaces := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	for _, block := range readTutorialBlocks(t) {
		if slices.Contains([]string{"sh", "text"}, block.language) {
			continue
		}
		path := pathByLanguage[block.language]
		if path == "" || !strings.Contains(collapseSpaces(readFile(t, path)), collapseSpaces(block.text)) {
			t.Errorf("the tutorial has a %q block that is not in the example %q:\n%s", block.language, path, block.text)
		}
	}
}
