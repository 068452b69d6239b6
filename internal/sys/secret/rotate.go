package secret

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Digest names a secret, and reveals nothing of it.
func (s Secret) Digest() uint64 { return binary.BigEndian.Uint64(s.Key("cluster id")) }

// All returns each secret of the file by itself, oldest first.
func (s Secret) All() []Secret { return s.each(func(line) bool { return true }) }

// Active returns those of All that are not retired. There are two during a rotation, and otherwise one.
func (s Secret) Active() []Secret { return s.each(func(l line) bool { return !l.retired }) }

// Retired returns the rest of All.
func (s Secret) Retired() []Secret { return s.each(func(l line) bool { return l.retired }) }

func (s Secret) each(wanted func(line) bool) (secrets []Secret) {
	for _, l := range s.lines {
		if wanted(l) {
			secrets = append(secrets, Secret{[]line{{text: l.text}}})
		}
	}
	return secrets
}

// Newest returns the secret that will be left when a rotation is over.
func (s Secret) Newest() Secret {
	active := s.Active()
	return active[len(active)-1]
}

// ByDigest returns the secrets from which access keys may derive. A key from before the first rotation may name none,
// so zero stands for the oldest.
func (s Secret) ByDigest() map[uint64]Secret {
	all := s.All()
	secrets := map[uint64]Secret{0: all[0]}
	for _, one := range all {
		secrets[one.Digest()] = one
	}
	return secrets
}

// Extended begins a rotation: it returns s with a new secret beside the present one.
func (s Secret) Extended() (Secret, error) {
	if len(s.Active()) > 1 {
		return Secret{}, errors.New("a rotation is under way: end it first, with baton secret retire")
	}
	next := Secret{slices.Concat(s.lines, Generate().lines)}
	if size := len(next.Narrowed().Reveal()); size > maxFileSize {
		return Secret{}, fmt.Errorf("the file would be longer than %d bytes: remove the retired secrets that no key needs", maxFileSize)
	}
	return next, nil
}

// Narrowed ends a rotation: it returns s with every secret but the newest retired.
func (s Secret) Narrowed() Secret {
	lines, newest := slices.Clone(s.lines), s.Newest().lines[0].text()
	for i := range lines {
		lines[i].retired = lines[i].text() != newest
	}
	return Secret{lines}
}
