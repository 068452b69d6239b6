package mutation

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
)

// ErrNeedsOwnBuild says that a mutant cannot be a branch: it edits something other than the bodies of functions, or a
// body that calls recover, which would find nothing one call deeper.
var ErrNeedsOwnBuild = errors.New("the mutant needs a build of its own")

// Program is the product with any number of mutants in it. The zero value has none.
type Program struct{ branches []branch }

// branch is the text that one mutant puts at the top of one function.
type branch struct {
	file     *source
	function int // an index into file.functions
	text     string
}

// Add puts a mutant into the program. After an error the program is unchanged.
func (p *Program) Add(name string, edited Overlay) error {
	var branches []branch
	for path, text := range edited {
		originalText, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		original, err := parse(path, string(originalText))
		if err != nil {
			return err
		}
		mutated, err := parse(path, text)
		if err != nil {
			return err
		}
		if mutated.outline() != original.outline() {
			return ErrNeedsOwnBuild
		}
		for i, f := range mutated.functions {
			body := mutated.textOf(f.Body)
			if body == original.textOf(original.functions[i].Body) {
				continue
			}
			if strings.Contains(body, "recover()") {
				return ErrNeedsOwnBuild
			}
			branches = append(branches, branch{original, i, mutated.branchTo(f, name)})
		}
	}
	if len(branches) == 0 {
		return errors.New("the mutant changes nothing")
	}
	p.branches = append(p.branches, branches...)
	return nil
}

// Overlay returns the program's source.
func (p *Program) Overlay() Overlay {
	byFile := map[string][]branch{}
	for _, b := range p.branches {
		byFile[b.file.path] = append(byFile[b.file.path], b)
	}
	o := Overlay{}
	for path, branches := range byFile {
		file := branches[0].file
		tops := make([]string, len(file.functions))
		for _, b := range branches {
			tops[b.function] += b.text
		}
		o[path] = file.withBodies(func(i int, body string) string { return "{" + tops[i] + body[1:] })
		o[filepath.Join(filepath.Dir(path), "activemutant.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar activeMutant = os.Getenv(%q)\n", file.syntax.Name, Variable)
	}
	return o
}

// source is a parsed file.
type source struct {
	path, text string
	syntax     *ast.File
	functions  []*ast.FuncDecl
}

func parse(path, text string) (*source, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{path: path, text: text, syntax: syntax}
	for _, d := range syntax.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Body != nil {
			s.functions = append(s.functions, f)
		}
	}
	return s, nil
}

func (s *source) between(from, to token.Pos) string {
	return s.text[from-s.syntax.FileStart : to-s.syntax.FileStart]
}

func (s *source) textOf(n ast.Node) string { return s.between(n.Pos(), n.End()) }

// withBodies returns the text with the body of each function, braces and all, replaced.
func (s *source) withBodies(replace func(function int, body string) string) string {
	var text strings.Builder
	done := s.syntax.FileStart
	for i, f := range s.functions {
		text.WriteString(s.between(done, f.Body.Pos()))
		text.WriteString(replace(i, s.textOf(f.Body)))
		done = f.Body.End()
	}
	return text.String() + s.between(done, s.syntax.FileEnd)
}

func (s *source) outline() string { return s.withBodies(func(int, string) string { return "{}" }) }

// branchTo returns a statement that runs the body of f and returns, if the mutant is active.
//
// The body becomes a closure with the same parameters and results. In a plain block, := would hide a parameter or a
// named result that it assigns in the function. A line directive makes the compiler's errors name the mutant.
func (s *source) branchTo(f *ast.FuncDecl, mutant string) string {
	var parameters, arguments string
	for _, field := range f.Type.Params.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			parameters += name.Name + " " + s.textOf(field.Type) + ","
			arguments += name.Name
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				arguments += "..."
			}
			arguments += ","
		}
	}
	line := 1 + strings.Count(s.between(s.syntax.FileStart, f.Body.Pos()), "\n")
	results := s.between(f.Type.Params.End(), f.Body.Pos())
	call := fmt.Sprintf("func(%s)%s/*line %s[%s]:%d*/%s(%s)",
		parameters, results, s.path, mutant, line, s.textOf(f.Body), arguments)
	if f.Type.Results.NumFields() == 0 {
		call += "; return"
	} else {
		call = "return " + call
	}
	return fmt.Sprintf("if activeMutant == %q { %s };/*line %s:%d*/", mutant, call, s.path, line)
}
