package spec

import (
	"strings"
	"testing"
)

func TestADocumentIsReadInTheEncodingThatItDeclares(t *testing.T) {
	for _, c := range []struct{ mark, encoding, sent, want string }{
		{"", "UTF-8", "é", "é"},
		{"", "utf8", "é", "é"},
		{"", "us-ascii", "&#233;", "é"},
		{"", "ASCII", "e", "e"},
		{"", "ISO-8859-1", "\xe9\x80", "é\u0080"},
		{"", "latin-1", "\xe9", "é"},
		{"\uFEFF", "ISO-8859-1", "é", "é"},
		{"", "US-ASCII", "\xe9", "invalid UTF-8"},
		{"", "Shift_JIS", "e", "must be UTF-8, US-ASCII or ISO-8859-1"},
	} {
		var got struct{ Key string }
		text := c.mark + `<?xml version="1.0" encoding="` + c.encoding + `"?><Object><Key>` + c.sent + "</Key></Object>"
		err := UnmarshalStrictly([]byte(text), &got)
		if err == nil && got.Key != c.want || err != nil && (len(c.want) < 5 || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%q: got %q and %v, want %q", text, got.Key, err, c.want)
		}
	}
}
