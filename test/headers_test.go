package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
)

// header splits an if, for or switch into the statement before its semicolon, and the parts that test something.
func header(node ast.Node) (statement ast.Stmt, conditions []ast.Node) {
	switch s := node.(type) {
	case *ast.IfStmt:
		return s.Init, []ast.Node{s.Cond}
	case *ast.ForStmt:
		if assignment, ok := s.Init.(*ast.AssignStmt); ok && assignment.Tok == token.DEFINE {
			return nil, nil // a loop may declare any variables of its own
		}
		return s.Init, []ast.Node{s.Cond, s.Post}
	case *ast.TypeSwitchStmt:
		return s.Init, []ast.Node{s.Assign}
	case *ast.SwitchStmt:
		conditions = []ast.Node{s.Tag}
		for _, clause := range s.Body.List {
			for _, value := range clause.(*ast.CaseClause).List {
				conditions = append(conditions, value)
			}
		}
		return s.Init, conditions
	}
	return nil, nil
}

// hidesAStatement reports whether a header has a statement that does not define or assign a name which its condition uses.
func hidesAStatement(node ast.Node) bool {
	statement, conditions := header(node)
	if statement == nil {
		return false
	}
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok || assignment.Tok != token.DEFINE && assignment.Tok != token.ASSIGN {
		return true
	}
	used := map[string]bool{}
	for _, condition := range conditions {
		if condition == nil {
			continue
		}
		for part := range ast.Preorder(condition) {
			if name, ok := part.(*ast.Ident); ok {
				used[name.Name] = true
			}
		}
	}
	return !slices.ContainsFunc(assignment.Lhs, func(target ast.Expr) bool {
		name, ok := target.(*ast.Ident)
		return ok && used[name.Name]
	})
}

func TestWhichHeadersHideAStatement(t *testing.T) {
	for text, want := range map[string]bool{
		"if err := f(); err != nil": false, "if a.b, err = f(); err != nil": false, "switch x := f(); x": false,
		"for end := f(); g();": false, "if mu.Unlock(); done": true, "if n++; n > 1": true, "if n += 2; n > 1": true,
		"if x := f(); done": true, "if a.b = f(); a.b": true, "switch x := f(); y": true, "for f(); i < 1; i++": true,
	} {
		function, err := parser.ParseExpr("func() { " + text + " {} }")
		must(t, err)
		if got := hidesAStatement(function.(*ast.FuncLit).Body.List[0]); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}

func TestNoHeaderHidesAStatement(t *testing.T) {
	files := token.NewFileSet()
	must(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for node := range ast.Preorder(file) {
			if hidesAStatement(node) {
				t.Errorf("%s: put the statement before the semicolon on a line of its own", files.Position(node.Pos()))
			}
		}
		return nil
	}))
}
