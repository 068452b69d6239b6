package server

import (
	"errors"
	"fmt"
	"strings"

	"baton.example/baton/internal/proto/config"
)

var errPlain = errors.New("the cluster is encrypted, and takes no plain folder")

// encryption describes the folders for a boot. A disk that is out of use does not count: it stays so until the next.
func (s *Server) encryption(cfg *config.Config) (config.Encryption, error) {
	var plain []string
	if s.Store.Plain() {
		plain = append(plain, "the records")
	}
	for _, d := range s.Pieces.Disks() {
		if d.Plain {
			plain = append(plain, "the pieces in "+d.Name)
		}
	}
	switch {
	case len(plain) > 0 && cfg.RefusesPlain(cfg.ServerNamed(s.Name)):
		return config.Plain, fmt.Errorf("%w: %s are plain; start on empty directories, without --plain",
			errPlain, strings.Join(plain, " and "))
	case len(plain) > 0, s.KeepsPlainStore && !cfg.Encrypted:
		return config.Plain, nil
	case s.BesideSecret:
		return config.BesideSecret, nil
	}
	return config.Protected, nil
}
