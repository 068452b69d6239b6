// Package manual holds the manual to the repository: its links, and the tests, settings and alerts that it names.
package manual

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
)

var repository = os.DirFS("../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns the text of each file whose path matches. It looks only in the project's own folders, and not in users' data.
func files(t *testing.T, pattern string) map[string]string {
	t.Helper()
	wanted, folders := regexp.MustCompile(pattern), regexp.MustCompile(`^(\.|(\.ci|client|cmd|deploy|docs|internal|journal|test)(/.*)?)$`)
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (!folders.MatchString(name) || entry.Name() == "node_modules"):
			return fs.SkipDir
		case !entry.IsDir() && wanted.MatchString(name):
			texts[name] = read(t, name)
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("%d files match %s: %v", len(texts), pattern, err)
	}
	return texts
}

// captures returns the first group of each match.
func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// links returns the relative links of a page, outside its code.
func links(page string) []string {
	prose := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`").ReplaceAllString(page, "")
	return captures(`\]\(([^):\s]+)\)`, prose)
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (names []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range captures(`(?m)^#+ (.*)$`, page) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	pages := files(t, `\.md$`)
	for name, page := range pages {
		for _, link := range links(page) {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, link)
			} else if anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, link)
			}
		}
	}
}

func TestTheManualHasThePagesThatOtherFilesName(t *testing.T) {
	for name, text := range files(t, `\.(go|md|yml|conf|service)$|^Dockerfile$|^\.ci/`) {
		for _, page := range captures(`(?:^|[\s"`+"`"+`(]|\.\./)((?:docs|journal)/[\w/.-]+\.md)`, text) {
			if _, err := fs.Stat(repository, page); err != nil {
				t.Errorf("%s names %s, which does not exist: README.md lists the pages", name, page)
			}
		}
	}
}

func TestTheManualAndTheJournalHaveEveryPageInTheirIndex(t *testing.T) {
	indexes := map[string]string{"README.md": `^docs/.*\.md$`, "journal/README.md": `^journal/([^/]+|[^/]+/README)\.md$`}
	for index := range files(t, `^journal/[^/]+/README\.md$`) {
		indexes[index] = "^" + path.Dir(index) + `/.*\.(md|patch)$`
	}
	for index, pages := range indexes {
		listed := []string{index}
		for _, link := range links(read(t, index)) {
			listed = append(listed, path.Join(path.Dir(index), link))
		}
		for name := range files(t, pages) {
			if !slices.Contains(listed, name) {
				t.Errorf("add a link to %s in %s", name, index)
			}
		}
	}
}

func TestTheManualNamesOnlyTestsThatExist(t *testing.T) {
	tests := captures(`(?m)^func (Test\w+)\(`, strings.Join(slices.Collect(maps.Values(files(t, `_test\.go$`))), "\n"))
	for name, page := range files(t, `^(docs/.*|README)\.md$`) {
		for _, test := range captures(`\b(Test[A-Z]\w+)`, page) {
			if !slices.Contains(tests, test) {
				t.Errorf("%s names %s, which does not exist", name, test)
			}
		}
	}
}

func TestTheManualGivesEverySettingItsDefault(t *testing.T) {
	const page = "docs/reference/settings.md"
	defaults := config.DefaultSettings().Named()
	for _, row := range regexp.MustCompile("(?m)^\\| `([\\w-]+)` \\| (\\S+) \\|").FindAllStringSubmatch(read(t, page), -1) {
		name, stated := row[1], row[2]
		// Two values for one setting are refused unless they are equal, however they are written.
		if _, err := config.ParseOverrides([]string{name + "=" + defaults[name], name + "=" + stated}); err != nil {
			t.Errorf("%s gives %s the default %s: %v", page, name, stated, err)
		}
		delete(defaults, name)
	}
	for name, value := range defaults {
		t.Errorf("add this row to %s: | `%s` | %s | its meaning |", page, name, value)
	}
}

func TestTheManualSaysWhatToDoAboutEveryAlert(t *testing.T) {
	const page = "docs/operate/troubleshooting.md"
	alerts, explained := captures(`alert: (\w+)`, read(t, "deploy/alerts.yml")), captures(`\b(Baton[A-Z]\w+)`, read(t, page))
	for _, alert := range alerts {
		if !slices.Contains(explained, alert) {
			t.Errorf("add %s to the row of its symptom in %s", alert, page)
		}
	}
	for _, alert := range explained {
		if !slices.Contains(alerts, alert) {
			t.Errorf("%s names %s, which deploy/alerts.yml does not have", page, alert)
		}
	}
}
