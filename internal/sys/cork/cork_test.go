package cork

import (
	"net"
	"slices"
	"testing"
)

type recorder struct {
	net.Conn
	writes []string
}

func (r *recorder) Write(b []byte) (int, error) {
	r.writes = append(r.writes, string(b))
	return len(b), nil
}

func TestWritesGatherWhileCorked(t *testing.T) {
	under := &recorder{}
	c := NewBuffers(8).Wrap(under)
	write := func(pieces ...string) {
		for _, p := range pieces {
			if n, err := c.Write([]byte(p)); n != len(p) || err != nil {
				t.Fatalf("wrote %d of %q: %v", n, p, err)
			}
		}
	}
	write("a")
	c.Cork()
	write("head", "body", "more")
	if err := c.Uncork(); err != nil {
		t.Fatal(err)
	}
	write("z")
	if want := []string{"a", "headbody", "more", "z"}; !slices.Equal(under.writes, want) {
		t.Fatalf("got %q, want %q", under.writes, want)
	}
}
