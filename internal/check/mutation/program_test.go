package mutation_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/check/mutation"
)

const product = `package main

const limit = 3

type counter struct{ n int }

func (c *counter) add(_ string, amounts ...int) {
next:
	for _, n := range amounts {
		if n > limit {
			continue next
		}
		c.n += n
	}
}

func (counter) unit(bool) string { return "kg" }

func first[T any](a, b T) T { return a }

func doubled() (n int) {
	defer func() { n *= 2 }()
	n, more := 5, 1
	n += more
	return
}

func calm() { _ = recover() }

func main() {
	var c counter
	c.add("", 1, 2, 7)
	println(c.n, c.unit(true), first("a", "b"), doubled())
}
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeProduct(t *testing.T) string {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module product\ngo 1.26\n"), 0o600))
	path := filepath.Join(dir, "main.go")
	must(t, os.WriteFile(path, []byte(product), 0o600))
	return path
}

// add takes the edits as pairs of old and new text.
func add(p *mutation.Program, path, name string, edits ...string) error {
	edited := mutation.Overlay{}
	for i := 0; i < len(edits); i += 2 {
		if err := edited.Replace(path, edits[i], edits[i+1]); err != nil {
			return err
		}
	}
	return p.Add(name, edited)
}

func build(t *testing.T, p *mutation.Program, path string) (binary string, out []byte, err error) {
	overlay, err := p.Overlay().Write(t.TempDir())
	must(t, err)
	binary = filepath.Join(t.TempDir(), "program")
	out, err = exec.Command("go", "build", "-C", filepath.Dir(path), "-overlay", overlay, "-o", binary).CombinedOutput()
	return binary, out, err
}

func TestOnlyTheNamedMutantIsActive(t *testing.T) {
	mutants := []struct {
		name, prints string
		edits        []string
	}{
		{"", "3 kg a 12", nil},
		{"variadic-with-a-label", "10 kg a 12", []string{"n > limit", "false"}},
		{"in-the-same-function", "-3 kg a 12", []string{"c.n += n", "c.n -= n"}},
		{"unnamed-receiver", "3 g a 12", []string{`"kg"`, `"g"`}},
		{"generic", "3 kg b 12", []string{"return a", "return b"}},
		{"named-result", "3 kg a 14", []string{"5, 1", "5, 2"}},
		{"two-functions", "3 g b 12", []string{`"kg"`, `"g"`, "return a", "return b"}},
	}
	path := writeProduct(t)
	var p mutation.Program
	for _, m := range mutants[1:] {
		must(t, add(&p, path, m.name, m.edits...))
	}
	binary, out, err := build(t, &p, path)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, m := range mutants {
		t.Setenv(mutation.Variable, m.name)
		out, err := exec.Command(binary).CombinedOutput()
		if got := strings.TrimSpace(string(out)); err != nil || got != m.prints {
			t.Errorf("as %q the program printed %q (%v), want %q", m.name, got, err, m.prints)
		}
	}
}

func TestAMutantThatCannotBeABranchIsLeftOutWhole(t *testing.T) {
	path := writeProduct(t)
	for name, edits := range map[string][]string{
		"a constant":            {"limit = 3", "limit = 4"},
		"a signature":           {"(a, b T)", "(b, a T)"},
		"a new function":        {"return a }", "return a }\nfunc other() {}"},
		"a body and a constant": {"return a", "return b", "limit = 3", "limit = 4"},
		"a body that recovers":  {"return a", "return b", "_ = recover()", "println(recover())"},
	} {
		var p mutation.Program
		if err := add(&p, path, name, edits...); !errors.Is(err, mutation.ErrNeedsOwnBuild) || len(p.Overlay()) > 0 {
			t.Errorf("%s: got %v, and %d files in the program", name, err, len(p.Overlay()))
		}
	}
}

func TestABrokenMutantIsRefused(t *testing.T) {
	path := writeProduct(t)
	for says, edits := range map[string][]string{
		"has 0 of":        {"absent", ""},
		"has 2 of":        {"limit", ""},
		"changes nothing": {"return a", "return a"},
		"expected":        {"return a", "return ("},
	} {
		if err := add(&mutation.Program{}, path, "m", edits...); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: got %v, want %q", edits, err, says)
		}
	}
}

func TestTheCompilerNamesAMutantThatItRefuses(t *testing.T) {
	path := writeProduct(t)
	var p mutation.Program
	must(t, add(&p, path, "outdated", "return a", "return c"))
	if _, out, _ := build(t, &p, path); !strings.Contains(string(out), "main.go[outdated]:19") {
		t.Errorf("the compiler said %q", out)
	}
}
