package s3

import (
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/s3/spec"
)

func TestTheHeadersThatAReadShowsCanBeWrittenAgain(t *testing.T) {
	f := start(t)
	for name, value := range map[string]string{
		"Cache-Control": strings.Repeat("x", spec.MaxStoredBytes-len("Cache-Control")),
		"X-Amz-Meta-A":  "é" + strings.Repeat(" =?UTF-8?b?w6k=?=", 200),
	} {
		f.put("k", "", name+": "+value)
		read := f.do(http.MethodHead, "/files/k", "").header
		f.put("k", "", name+": "+read.Get(name), "Content-Type: "+read.Get("Content-Type"))
		again := f.do(http.MethodHead, "/files/k", "").header
		if again.Get(name) != read.Get(name) || again.Get("Content-Type") != read.Get("Content-Type") {
			t.Errorf("the file with %s reads differently", name)
		}
	}
}
