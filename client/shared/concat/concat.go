// Package concat builds text in a caller's buffer, for paths that must not allocate.
package concat

// Append appends each part to b.
func Append(b []byte, parts ...string) []byte {
	for _, p := range parts {
		b = append(b, p...)
	}
	return b
}
