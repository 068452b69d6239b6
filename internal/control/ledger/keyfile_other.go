//go:build !linux

package ledger

import (
	"errors"
	"os"
)

// hideInFile returns a path from which this process can read the content. The file is outside the member's directory.
func hideInFile(content []byte) (path string, remove func(), err error) {
	f, err := os.CreateTemp("", "baton-key-")
	if err != nil {
		return "", nil, err
	}
	_, err = f.Write(content)
	return f.Name(), func() { _ = os.Remove(f.Name()) }, errors.Join(err, f.Close())
}
