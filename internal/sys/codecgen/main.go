// Codecgen runs msgp for go generate, and puts each type's codec beside the type's source: those of route.go go to
// route_gen.go. Changes to different source files then never collide in a generated one.
//
// Running msgp on each file would encode differently, since it cannot omit or inline a type that another file declares.
// The arguments are passed to msgp.
package main

import (
	"bytes"
	"context"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
)

const suffix = "_gen.go"

func main() {
	if err := generate(os.Getenv("GOFILE"), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

// generate replaces the generated files of the current directory. Declarations of no type go beside the source named home.
func generate(home string, args []string) error {
	sources, err := clearAndIndex()
	if err != nil {
		return err
	}
	const whole = "codec" + suffix
	args = append([]string{"tool", "msgp", "-o", whole, "-io=false", "-tests=false"}, args...)
	if out, err := exec.CommandContext(context.Background(), "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("msgp: %w\n%s", err, out)
	}
	text, err := os.ReadFile(whole)
	if err != nil {
		return err
	}
	if err := os.Remove(whole); err != nil {
		return err
	}
	file, err := parser.ParseFile(token.NewFileSet(), whole, text, parser.ParseComments)
	if err != nil {
		return err
	}
	shares := map[string][]ast.Decl{}
	for _, decl := range file.Decls[1:] { // the first has the imports
		source := home
		if f, ok := decl.(*ast.FuncDecl); ok {
			source = sources[strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")]
		}
		shares[source] = append(shares[source], decl)
	}
	for source, decls := range shares {
		if err := write(strings.TrimSuffix(source, ".go")+suffix, file, text, decls); err != nil {
			return err
		}
	}
	return nil
}

// clearAndIndex removes the generated files, and returns the source file of each type.
func clearAndIndex() (map[string]string, error) {
	names, err := filepath.Glob("*.go")
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, name := range names {
		switch {
		case strings.HasSuffix(name, suffix):
			err = os.Remove(name)
		case !strings.HasSuffix(name, "_test.go"):
			err = index(name, sources)
		}
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

func index(name string, sources map[string]string) error {
	file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
	if err != nil {
		return err
	}
	ast.Inspect(file, func(n ast.Node) bool {
		if spec, ok := n.(*ast.TypeSpec); ok {
			sources[spec.Name.Name] = name
		}
		_, inFunction := n.(*ast.FuncDecl)
		return !inFunction
	})
	return nil
}

// write makes a file of some of the declarations of whole, with the imports that they use.
func write(name string, whole *ast.File, text []byte, decls []ast.Decl) error {
	cut := func(from, to token.Pos) []byte { return text[from-whole.FileStart : to-whole.FileStart] }
	var body bytes.Buffer
	used := map[string]bool{}
	for _, decl := range decls {
		from := decl.Pos()
		for n := range ast.Preorder(decl) {
			from = min(from, n.Pos()) // takes in the comment above
			if selector, ok := n.(*ast.SelectorExpr); ok {
				used[types.ExprString(selector.X)] = true
			}
		}
		fmt.Fprintf(&body, "\n%s\n", cut(from, decl.End()))
	}
	var imports []string
	for _, spec := range whole.Imports {
		if used[path.Base(strings.Trim(spec.Path.Value, `"`))] {
			imports = append(imports, spec.Path.Value)
		}
	}
	head := cut(whole.FileStart, whole.Name.End())
	formatted, err := format.Source(fmt.Appendf(nil, "%s\n\nimport (\n%s\n)\n%s", head, strings.Join(imports, "\n"), &body))
	if err != nil {
		return err
	}
	return os.WriteFile(name, formatted, 0o666)
}
