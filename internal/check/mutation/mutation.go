// Package mutation puts many mutants into one program, so that it is compiled once.
//
// A function that a mutant edits gets the edited body as a further branch at its top, which is taken if the
// environment names that mutant. The compiler reads the result through an overlay, so no file changes and no binary
// that is shipped can hold a mutant.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Variable is the environment variable that names the active mutant. Without it the program is the product.
const Variable = "BATON_MUTANT"

// Overlay maps the absolute paths of source files to the text that the compiler is to read in their place.
type Overlay map[string]string

// Replace edits a file. The text from must occur in it exactly once.
func (o Overlay) Replace(path, from, to string) error {
	text, edited := o[path]
	if !edited {
		original, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text = string(original)
	}
	if n := strings.Count(text, from); n != 1 {
		return fmt.Errorf("the mutant no longer applies: %s has %d of %q", path, n, from)
	}
	o[path] = strings.Replace(text, from, to, 1)
	return nil
}

// Write saves the overlay in dir, and returns the file for the go command's -overlay flag.
func (o Overlay) Write(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range o {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
