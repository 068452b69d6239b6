package buffer

// List is a run of bytes that lies in several Buffers, as a blob does in its shards. It is owned as a Buffer is.
type List []Buffer

// Len returns the number of bytes.
func (l List) Len() (n int) {
	for _, b := range l {
		n += b.Len()
	}
	return n
}

// Bytes returns the bytes of each Buffer, which are valid until Release.
func (l List) Bytes() [][]byte {
	parts := make([][]byte, len(l))
	for i, b := range l {
		parts[i] = b.Bytes()
	}
	return parts
}

// Share returns the bytes [from, to) under new references.
func (l List) Share(from, to int) List {
	shared := make(List, 0, len(l))
	for _, b := range l {
		if start, end := max(from, 0), min(to, b.Len()); start < end {
			shared = append(shared, b.Slice(start, end).Share())
		}
		from, to = from-b.Len(), to-b.Len()
	}
	return shared
}

// Join returns a copy of the bytes in one Buffer.
func (l List) Join(pool *Pool) Buffer {
	joined, at := pool.Get(l.Len()), 0
	for _, b := range l {
		at += copy(joined.data[at:], b.Bytes())
	}
	return joined
}

// Release releases every Buffer.
func (l List) Release() {
	for _, b := range l {
		b.Release()
	}
}
