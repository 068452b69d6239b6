package test

import (
	"io/fs"
	"os"
	"strings"
	"testing"
)

func TestEveryEncodedStructCanGrow(t *testing.T) {
	sources := os.DirFS("../internal")
	must(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		if strings.Contains(string(source), "\n//msgp:tuple ") {
			t.Errorf("%s fixes the number of a struct's fields: use msgp:vartuple", path)
		}
		return err
	}))
}
