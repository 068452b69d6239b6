package typed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Fields says what ReadJSON does with a field that it does not know.
type Fields bool

// The choices.
const (
	AnyFields   Fields = false
	KnownFields Fields = true
)

// ReadJSON decodes a file that holds one JSON value. It takes a byte-order mark, and the UTF-16 that PowerShell writes.
func ReadJSON(path string, into any, fields Fields) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(text), unicode.BOMOverride(transform.Nop)))
	if fields == KnownFields {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(into); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is empty", path)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s goes on after its first JSON value: was something appended to it?", path)
	}
	return nil
}
