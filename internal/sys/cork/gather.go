package cork

import "io"

// PartsWriter is a writer that can take several slices in one system call.
type PartsWriter interface {
	// TryWriteParts writes as much as it can without waiting, and returns how much that was. Write reports any failure.
	TryWriteParts(parts [][]byte) int
}

// TryWriteParts writes nothing unless w is a PartsWriter.
func TryWriteParts(w io.Writer, parts [][]byte) int {
	if w, ok := w.(PartsWriter); ok {
		return w.TryWriteParts(parts)
	}
	return 0
}

// gatherer is a bufio.Writer that does not copy what it has been lent.
type gatherer struct {
	to      io.Writer
	failure error
	// lent stays unchanged until the next flush.
	lent []byte
	// What has yet to be written is parts, and then copies[listed:]. Each part is lent, or lies in copies.
	parts  [][]byte
	copies []byte
	listed int
}

func (g *gatherer) write(b []byte) (int, error) {
	// A buffered writer above copies the start of a large slice, and hands down the rest.
	isLent := len(b) > 0 && len(b) <= len(g.lent) && &b[len(b)-1] == &g.lent[len(g.lent)-1]
	switch {
	case isLent:
		g.list(b)
	case len(b) <= cap(g.copies)-len(g.copies):
		g.copies = append(g.copies, b...)
	default:
		g.list(b)
		_ = g.flush() // it sets failure
	}
	if g.failure != nil {
		return 0, g.failure
	}
	return len(b), nil
}

// list adds the latest copies to parts, and then b, which may be empty.
func (g *gatherer) list(b []byte) {
	for _, part := range [...][]byte{g.copies[g.listed:], b} {
		if len(part) > 0 {
			g.parts = append(g.parts, part)
		}
	}
	g.listed = len(g.copies)
}

func (g *gatherer) flush() error {
	g.list(nil)
	sent := 0
	if len(g.parts) > 1 && g.failure == nil {
		sent = TryWriteParts(g.to, g.parts)
	}
	for _, part := range g.parts {
		if sent < len(part) && g.failure == nil {
			_, g.failure = g.to.Write(part[sent:])
		}
		sent = max(sent-len(part), 0)
	}
	clear(g.parts)
	g.parts, g.copies, g.listed = g.parts[:0], g.copies[:0], 0
	return g.failure
}
