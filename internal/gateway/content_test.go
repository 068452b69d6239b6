package gateway

import (
	"slices"
	"strings"
	"testing"
)

func TestContentIsFoundHoweverTheBodyIsCut(t *testing.T) {
	const want = "ab\r\n0\r\ncdefghijklmnopq"
	signature := ";chunk-signature=" + strings.Repeat("f", 64)
	for body, chunked := range map[string]bool{
		want: false,
		"7\r\nab\r\n0\r\n\r\nf\r\ncdefghijklmnopq\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n":                        true,
		"7" + signature + "\r\nab\r\n0\r\n\r\nF" + signature + "\r\ncdefghijklmnopq\r\n0" + signature + "\r\n\r\nabc\n": true,
	} {
		for step := 1; step <= len(body); step++ {
			c, got := content{chunked: chunked}, ""
			for part := range slices.Chunk([]byte(body), step) {
				c.scan(part)
				for c.found >= 11 {
					for _, s := range c.take(11) {
						got += body[s.from:s.to]
					}
				}
			}
			if got != want || c.found != 0 {
				t.Fatalf("%q in steps of %d has given %q, and %d bytes more", body, step, got, c.found)
			}
		}
	}
}

func TestTinyChunksTakeBoundedMemory(t *testing.T) {
	c := content{chunked: true}
	c.scan([]byte(strings.Repeat("1\r\nx\r\n", 10*mostSpans)))
	if len(c.spans) > mostSpans || c.found != 10*mostSpans || c.take(10) != nil {
		t.Errorf("there are %d spans, of %d bytes", len(c.spans), c.found)
	}
}
