package form

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"baton.example/baton/internal/s3/spec"
)

func FuzzPolicy(f *testing.F) {
	f.Add(`{"expiration": "2100-01-01T00:00:00Z", "conditions": [{"a": "b"}, ["eq", "$key", "k"], ["content-length-range", 1, "9"]]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := parsePolicy(base64.StdEncoding.EncodeToString([]byte(text))); err == nil && (p.least < 0 || p.most > spec.MaxObjectBytes) {
			t.Errorf("%s allows %d to %d bytes", text, p.least, p.most)
		}
	})
}

func TestAPolicyMayBeAsLaxAsS3Allows(t *testing.T) {
	var got map[string][]string
	if err := json.Unmarshal(strictJSON([]byte(`{"a": ["\$1", "\\$", ",]", ], }`)), &got); err != nil {
		t.Fatal(err)
	}
	if joined := strings.Join(got["a"], " "); joined != `$1 \$ ,]` {
		t.Errorf("a lax policy reads as %s", joined)
	}
}
