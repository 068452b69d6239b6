package spec

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/text/encoding/charmap"

	"baton.example/baton/internal/s3/s3err"
)

// UnmarshalStrictly decodes a request's document into a struct, and refuses whatever encoding/xml would drop in
// UnmarshalStrictly What is left of a half-read document can mean far more: a rule without its prefix expires a whole bucket.
//
// The struct is the schema. Only a slice may repeat. A field of type xml.Name takes an element with any content, which
// its caller refuses by name, or ignores on purpose.
func UnmarshalStrictly(text []byte, into any) error {
	err := newDecoder(text).Decode(into)
	if err == nil {
		err = checkDocument(text, reflect.TypeOf(into))
	}
	if err != nil {
		return s3err.BadRequest("MalformedXML", "The XML cannot be read: "+err.Error()+".")
	}
	return nil
}

// newDecoder also takes US-ASCII, which Python's ElementTree declares, and Latin-1. It is not charset.NewReaderLabel, which reads
// both as Windows-1252, as browsers do: a DeleteObjects could then delete another key than it names.
func newDecoder(text []byte) *xml.Decoder {
	text, markedUTF8 := bytes.CutPrefix(text, []byte("\uFEFF"))
	d := xml.NewDecoder(bytes.NewReader(text))
	d.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		switch name := strings.ToLower(strings.NewReplacer("-", "", "_", "").Replace(label)); {
		case markedUTF8, name == "usascii", name == "ascii", name == "utf8":
			return input, nil
		case name == "iso88591", name == "latin1":
			return charmap.ISO8859_1.NewDecoder().Reader(input), nil
		}
		return nil, errors.New("it must be UTF-8, US-ASCII or ISO-8859-1")
	}
	return d
}

func checkDocument(text []byte, root reflect.Type) error {
	d := newDecoder(text)
	for rooted := false; ; {
		token, err := d.Token()
		switch t := token.(type) {
		case xml.CharData:
			if !isBlank(t) {
				return errors.New("there is text outside the root element")
			}
		case xml.StartElement:
			if rooted {
				return fmt.Errorf("the element %.80s follows the root element", t.Name.Local)
			}
			rooted = true
			err = checkElement(d, t, root)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// checkElement reads an element to its end, and tests that a value of this type holds all of it.
func checkElement(d *xml.Decoder, start xml.StartElement, shape reflect.Type) error {
	for shape.Kind() == reflect.Pointer || shape.Kind() == reflect.Slice {
		shape = shape.Elem()
	}
	if shape == reflect.TypeFor[xml.Name]() {
		return d.Skip()
	}
	name := start.Name.Local
	if i := slices.IndexFunc(start.Attr, carriesData); i >= 0 {
		return fmt.Errorf("the element %.80s takes no attribute %.80s", name, start.Attr[i].Name.Local)
	}
	children, takesText := contentOf(shape)
	seen, blank := map[string]bool{}, true
	for {
		token, err := d.Token()
		switch t := token.(type) {
		case xml.CharData:
			blank = blank && isBlank(t)
		case xml.StartElement:
			child := cmp.Or(children[t.Name.Local], children[anyElement])
			if child == nil {
				return fmt.Errorf("the element %.80s does not belong in %.80s", t.Name.Local, name)
			}
			if seen[t.Name.Local] && child.Kind() != reflect.Slice && children[t.Name.Local] != nil {
				return fmt.Errorf("the element %s is repeated in %s", t.Name.Local, name)
			}
			seen[t.Name.Local] = true
			err = checkElement(d, t, child)
		case xml.EndElement:
			if !blank && !takesText {
				return fmt.Errorf("the element %s may hold no text", name)
			}
			if blank && shape.Kind() != reflect.Struct && shape.Kind() != reflect.String {
				return fmt.Errorf("the element %s is empty", name)
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// anyElement names the field that takes the elements which no other field does.
const anyElement = "*"

// contentOf returns what encoding/xml decodes into a type. It knows no paths such as "A>B".
func contentOf(shape reflect.Type) (children map[string]reflect.Type, takesText bool) {
	if shape.Kind() != reflect.Struct {
		return nil, true
	}
	children = map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(shape) {
		switch name, option, _ := strings.Cut(field.Tag.Get("xml"), ","); {
		case field.Anonymous, !field.IsExported(), field.Name == "XMLName", name == "-", option == "attr":
		case option == "chardata":
			takesText = true
		case option == "any":
			children[anyElement] = field.Type
		default:
			children[cmp.Or(name, field.Name)] = field.Type
		}
	}
	return children, takesText
}

// carriesData is false of an attribute that only says which schema the document follows.
func carriesData(a xml.Attr) bool {
	ofSchema := []string{"xmlns", "xsi", "http://www.w3.org/2001/XMLSchema-instance"}
	return a.Name.Local != "xmlns" && !slices.Contains(ofSchema, a.Name.Space)
}

func isBlank(text xml.CharData) bool { return len(bytes.TrimSpace(text)) == 0 }
