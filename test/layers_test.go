package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// layers returns how far down ARCHITECTURE.md's table each package is.
func layers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../ARCHITECTURE.md")
	must(t, err)
	depths, depth := map[string]int{}, 0
	for _, row := range regexp.MustCompile("(?m)^\\| (\\w*) ?\\| `(.+?)` \\|").FindAllStringSubmatch(string(page), -1) {
		if row[1] != "" {
			depth++
		}
		for name := range strings.SplitSeq(row[2], "`, `") {
			depths[name] = depth
		}
	}
	return depths
}

func TestImportsPointDownTheLayers(t *testing.T) {
	depths := layers(t)
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../client/...", "../internal/...").Output()
	must(t, err)
	ours := regexp.MustCompile(`baton\.example/baton/(?:internal/)?(\w+)`)
	for line := range strings.Lines(string(out)) {
		names := ours.FindAllStringSubmatch(line, -1)
		importer := names[0][1]
		if depths[importer] == 0 {
			t.Errorf("ARCHITECTURE.md does not place %s in a layer", importer)
		}
		for _, imported := range names[1:] {
			if depth := depths[imported[1]]; depth != 0 && depth < depths[importer] {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported[1])
			}
		}
	}
}
