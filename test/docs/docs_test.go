// Package docs checks the references of the Markdown pages.
package docs

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

// readFiles returns the text of each source file whose path ends with suffix, by path.
func readFiles(t *testing.T, suffix string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".cache", ".venv", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case !strings.HasSuffix(filePath, suffix):
			return nil
		}
		text, err := fs.ReadFile(repository, filePath)
		texts[filePath] = string(text)
		return err
	})
	require.NoError(t, err)
	require.NotEmpty(t, texts)
	return texts
}

func joinFiles(t *testing.T, suffix string) string {
	return strings.Join(slices.Collect(maps.Values(readFiles(t, suffix))), "\n")
}

// listCaptures returns the distinct values of the first group of pattern.
func listCaptures(pattern, text string) (captures []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	slices.Sort(captures)
	return slices.Compact(captures)
}

func listAnchors(page string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range listCaptures(`(?m)^#+ (.*)`, strings.ToLower(page)) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(heading, ""), " ", "-"))
	}
	return anchors
}

func TestEachLinkHasATarget(t *testing.T) {
	pages := readFiles(t, ".md")
	for pagePath, page := range pages {
		for _, link := range listCaptures(`\]\(([\w./#-]+)\)`, page) {
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := pagePath
			if relativePath != "" {
				target = path.Join(path.Dir(pagePath), relativePath)
			}
			_, err := fs.Stat(repository, target)
			if assert.NoError(t, err, pagePath) && hasAnchor {
				assert.Contains(t, listAnchors(pages[target]), anchor, "%s links to %s", pagePath, link)
			}
		}
	}
}

func TestEachAddOnIsTheFileThatTheClientTestsRun(t *testing.T) {
	page := readFiles(t, ".md")["docs/guide/idempotency-keys.md"]
	blocks := regexp.MustCompile("(?s)<!-- (\\S+) -->\n```\\w+\n(.*?)```").FindAllStringSubmatch(page, -1)
	require.Len(t, blocks, strings.Count(page, "```")/2, "each code block names its file in a comment")
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		source, err := fs.ReadFile(repository, block[1])
		require.NoError(t, err)
		assert.Equal(t, string(source), block[2], block[1])
	}
}

func TestEachTestThatTheTestGuideNamesExists(t *testing.T) {
	testNames := listCaptures(`(?m)^func (Test\w+)`, joinFiles(t, "_test.go"))
	for _, name := range listCaptures("`(Test\\w+)`", joinFiles(t, "test/README.md")) {
		assert.True(t, slices.Contains(testNames, name), name)
	}
}

func TestKnownIssuesAndSDKDefectsAreThoseWithAnExpectedFailure(t *testing.T) {
	const rowPattern = `(?m)^\| (BUG-\d+) \|`
	pages := readFiles(t, ".md")
	// An ID that two tables list occurs twice, and so fails the comparison.
	var listedIDs []string
	for _, pagePath := range []string{"README.md", "docs/guide/clients.md"} {
		listedIDs = append(listedIDs, listCaptures(rowPattern, pages[pagePath])...)
	}
	slices.Sort(listedIDs)
	tests := joinFiles(t, "_test.go") + joinFiles(t, ".py")
	require.Equal(t, listedIDs, listCaptures(`(?m)(?:ExpectFailure\(\w+, |^    \()"(BUG-\d+)"`, tests))
}
