package record

import "strings"

// Folder returns the common prefix that a listing with this prefix and delimiter rolls a name up into, or "".
func Folder(name, prefix, delimiter string) string {
	rest, ok := strings.CutPrefix(name, prefix)
	if i := strings.Index(rest, delimiter); ok && delimiter != "" && i >= 0 {
		return name[:len(prefix)+i+len(delimiter)]
	}
	return ""
}

// PastFolder returns the least name above all that are in a folder.
func PastFolder(folder string) string {
	past := []byte(folder)
	past[len(past)-1]++ // a delimiter is UTF-8, which has no byte 0xFF, so this cannot wrap
	return string(past)
}
