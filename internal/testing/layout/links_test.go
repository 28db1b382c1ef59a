package layout

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// relativeLinkPattern captures a link's path and anchor. A URL has a colon.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// walkFiles calls visit with each of the project's files whose name ends with suffix.
func walkFiles(root fs.FS, suffix string, visit func(filePath, text string)) error {
	return fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case !strings.HasSuffix(filePath, suffix):
			return nil
		}
		text, err := fs.ReadFile(root, filePath)
		visit(filePath, string(text))
		return err
	})
}

// readPages returns the text of each Markdown file without its code blocks, by path.
func readPages(t *testing.T, root fs.FS) map[string]string {
	pages := map[string]string{}
	err := walkFiles(root, ".md", func(pagePath, text string) {
		pages[pagePath] = codeBlockPattern.ReplaceAllString(text, "")
	})
	if err != nil || pages["README.md"] == "" {
		t.Fatalf("found %d pages with the error %v, expected README.md among them", len(pages), err)
	}
	return pages
}

// listAnchors derives the anchors from the headings as GitHub does.
func listAnchors(page string) (anchors []string) {
	counts := map[string]int{}
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		counts[anchor]++
		if counts[anchor] > 1 {
			anchor = fmt.Sprint(anchor, "-", counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestLinksResolveInTheRepositoryAndTheReleaseArchive(t *testing.T) {
	root := os.DirFS(moduleRoot)
	releaseFiles, err := fs.ReadFile(root, "deploy/release-files.txt")
	if err != nil {
		t.Fatal(err)
	}
	isReleased := func(filePath string) bool {
		return slices.ContainsFunc(strings.Fields(string(releaseFiles)), func(listed string) bool {
			return strings.HasPrefix(filePath+"/", listed+"/")
		})
	}
	pages := readPages(t, root)
	for pagePath, page := range pages {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(page, ""), -1) {
			target, anchor := pagePath, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(pagePath), link[1])
			}
			switch _, err := fs.Stat(root, target); {
			case err != nil:
				t.Errorf("%s links to a missing file: %v", pagePath, err)
			case isReleased(pagePath) && !isReleased(target):
				t.Errorf("%s links to %s, which is not in deploy/release-files.txt", pagePath, target)
			case anchor != "" && !slices.Contains(listAnchors(pages[target]), anchor):
				t.Errorf("%s links to %s#%s, which is no heading", pagePath, target, anchor)
			}
		}
	}
}
