package owner

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/record"
)

func TestNoNumberOfOtherKeysSharesAFilesSecond(t *testing.T) {
	var s spilledFiles
	for subject := range uint64(maxSpilled) {
		s.add(subject, record.Ballot{Counter: 1, Write: 1})
	}
	var broken error
	if s.rival(maxSpilled, 2) != 0 {
		broken = errors.New("a key that nobody else has written has a rival")
	}
	known.Bug(t, broken)
}
