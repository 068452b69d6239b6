package test

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// allowedImports returns, for each folder in ARCHITECTURE.md's table, the folders that it may import.
func allowedImports(t *testing.T) map[string][]string {
	page, err := os.ReadFile("../ARCHITECTURE.md")
	must(t, err)
	allowed := map[string][]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([\\w/]+)` \\|.*\\|(.*)\\|$").FindAllStringSubmatch(string(page), -1) {
		allowed[row[1]] = regexp.MustCompile(`[\w/]+`).FindAllString(strings.ReplaceAll(row[2], "nothing", ""), -1)
	}
	return allowed
}

// rowOf returns the closest folder around a package that has a row of its own, or ".".
func rowOf(allowed map[string][]string, pkg string) string {
	for ; pkg != "."; pkg = path.Dir(pkg) {
		if _, ok := allowed[pkg]; ok {
			break
		}
	}
	return pkg
}

// layers orders the top folders. No row of the table may name a folder that comes before its own.
var layers = []string{"check", "ops", "gateway", "s3", "server", "control", "store", "proto", "sys", "client"}

func TestTheArchitectureAllowsImportsOnlyDownwards(t *testing.T) {
	depth := func(folder string) int { return slices.Index(layers, strings.Split(folder, "/")[0]) }
	for row, imports := range allowedImports(t) {
		for _, imported := range imports {
			if depth(row) < 0 || depth(imported) < depth(row) {
				t.Errorf("ARCHITECTURE.md lets %s import %s, which is above it", row, imported)
			}
		}
	}
}

func TestEachPackageImportsOnlyWhatTheArchitectureAllows(t *testing.T) {
	allowed := allowedImports(t)
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../internal/...").Output()
	must(t, err)
	ours := regexp.MustCompile(`baton\.example/baton/(?:internal/)?([\w/]+)`)
	for line := range strings.Lines(string(out)) {
		names := ours.FindAllStringSubmatch(line, -1)
		importer := names[0][1]
		row := rowOf(allowed, importer)
		if row == "." {
			t.Errorf("ARCHITECTURE.md has no row for %s", importer)
		}
		for _, name := range names[1:] {
			imported := name[1]
			within := func(folder string) bool { return strings.HasPrefix(imported+"/", folder+"/") }
			if !within(row) && !slices.ContainsFunc(allowed[row], within) {
				t.Errorf("%s imports %s, which ARCHITECTURE.md does not allow", importer, imported)
			}
		}
	}
}
