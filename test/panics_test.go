package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A garbage collection during a panic can follow stale pointers: see package world's pauseCollector.
// So in the program a panic is never a way to return. The one recover that it has does for calls on shared connections
// what net/http's does for all others: it logs a handler's bug, and ends that call.
func TestTheProgramNeverRecoversFromAPanic(t *testing.T) {
	const ourFiles = `{{if and .Module (or .Module.Main .Module.Replace)}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	out, err := exec.Command("go", "list", "-deps", "-f", ourFiles, "../cmd/baton").Output()
	must(t, err)
	if !strings.Contains(string(out), "/internal/s3/request.go") {
		t.Fatalf("these are not the program's files:\n%s", out)
	}
	for path := range strings.Lines(string(out)) {
		mayRecover := strings.HasSuffix(path, "/internal/proto/mux/httpserver.go\n")
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, strings.TrimSpace(path), nil, parser.SkipObjectResolution)
		must(t, err)
		for node := range ast.Preorder(file) {
			if e, ok := node.(ast.Expr); ok && mayRecover && types.ExprString(e) == "recover()" {
				mayRecover = false
			} else if ok && slices.Contains([]string{"recover()", "http.ErrAbortHandler", "runtime.Goexit"}, types.ExprString(e)) {
				t.Errorf("%v uses %s", files.Position(e.Pos()), types.ExprString(e))
			}
		}
	}
}
