package layout

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// Each of these captures the ID of an open bug.
	openJournalPattern     = regexp.MustCompile(`^# (\S+): .*\n\n- \*\*State:\*\* open\n`)
	openIndexRowPattern    = regexp.MustCompile(`(?m)^\| \[([^]]+)\]\(\S+\) \| open \|`)
	knownIssuePattern      = regexp.MustCompile(`(?m)^\| \[([^]]+)\]\(\.\./journal/bugs/`)
	expectedFailurePattern = regexp.MustCompile(`(?:knownbug\.Expect|expectKnownPause)\(t, "([^"]+)"`)

	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testReferencePattern   = regexp.MustCompile("`(Test\\w+)`")
)

// findCaptures returns the distinct values of pattern's first group in texts, sorted.
func findCaptures(pattern *regexp.Regexp, texts ...string) (captures []string) {
	for _, text := range texts {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			captures = append(captures, match[1])
		}
	}
	slices.Sort(captures)
	return slices.Compact(captures)
}

func readTestSources(t *testing.T, root fs.FS) (sources []string) {
	err := walkFiles(root, "_test.go", func(_, text string) { sources = append(sources, text) })
	if err != nil {
		t.Fatal(err)
	}
	return sources
}

func TestKnownIssuesAreTheOpenBugsAndTheExpectedFailures(t *testing.T) {
	root := os.DirFS(moduleRoot)
	pages, sources := readPages(t, root), readTestSources(t, root)
	index := pages["journal/bugs.md"]
	var journals []string
	for pagePath, page := range pages {
		if name, isBug := strings.CutPrefix(pagePath, "journal/bugs/"); isBug {
			journals = append(journals, page)
			if !strings.Contains(index, "(bugs/"+name+")") {
				t.Errorf("journal/bugs.md omits %s", pagePath)
			}
		}
	}

	openIDs := findCaptures(openJournalPattern, journals...)
	for list, ids := range map[string][]string{
		"open bugs of journal/bugs.md": findCaptures(openIndexRowPattern, index),
		"rows of docs/known-issues.md": findCaptures(knownIssuePattern, pages["docs/known-issues.md"]),
		"expected failures":            findCaptures(expectedFailurePattern, sources...),
	} {
		if !slices.Equal(ids, openIDs) {
			t.Errorf("the %s are %v, but the open journal files are %v", list, ids, openIDs)
		}
	}

	for _, id := range openIDs {
		if !regexp.MustCompile(`\b` + regexp.QuoteMeta(id) + `[,)]`).MatchString(pages["README.md"]) {
			t.Errorf("the known issues of README.md omit %s", id)
		}
	}

	declaredTests := findCaptures(testDeclarationPattern, sources...)
	for _, name := range findCaptures(testReferencePattern, index, pages["docs/known-issues.md"]) {
		if !slices.Contains(declaredTests, name) {
			t.Errorf("docs/known-issues.md or journal/bugs.md names %s, which does not exist", name)
		}
	}
}
