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

// ReadText returns a file as UTF-8. It takes a byte-order mark, and the UTF-16 that PowerShell writes.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}

// ReadJSON decodes a file that holds one JSON value, in any encoding that ReadText takes.
func ReadJSON(path string, into any, fields Fields) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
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
