package cork

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"strings"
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

// socket takes at most room bytes from one call of TryWriteParts.
type socket struct {
	recorder
	room int
}

func (s *socket) TryWriteParts(parts [][]byte) int {
	all := slices.Concat(parts...)
	n, _ := s.Write(all[:min(len(all), s.room)])
	return n
}

func TestLentPartsLeaveInOrderWhateverTheSocketTakes(t *testing.T) {
	const want = "head:the first shard|x|the second shard"
	for room := range len(want) + 1 {
		under := &socket{room: room}
		c := NewBuffers(16).Wrap(under)
		above := bufio.NewWriterSize(c, 6)
		parts := [][]byte{[]byte("the first shard|"), []byte("x|"), {}, []byte("the second shard")}
		c.Cork()
		_, _ = above.WriteString("head:")
		n, err := c.WriteThrough(above, parts)
		for _, part := range parts {
			clear(part) // the loan has ended
		}
		if err := errors.Join(err, above.Flush(), c.Uncork()); err != nil || int(n) != len(want)-len("head:") {
			t.Fatalf("wrote %d: %v", n, err)
		}
		if strings.Join(under.writes, "") != want || room == len(want) && len(under.writes) != 1 {
			t.Errorf("with room for %d bytes, the writes were %q", room, under.writes)
		}
	}
}
