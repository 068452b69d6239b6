package server

import (
	"errors"
	"fmt"
	"strings"

	"baton.example/baton/internal/proto/config"
)

var errPlain = errors.New("the cluster is encrypted, and takes no plain folder")

// errRestoredPlain makes a server wait, and not end: it may have the last copies, and the config may need its receipts.
var errRestoredPlain = errors.New("the cluster is encrypted, and this server's folders are from before that, so keep them if they may have " +
	"the last copies: drain the server, or start most servers from such folders while the rest are down")

// encryption describes the folders for a boot. A disk that is out of use does not count: it stays so until the next.
func (s *Server) encryption(stored, cfg *config.Config) (config.Encryption, error) {
	var plain []string
	if s.Store.Plain() {
		plain = append(plain, "the records")
	}
	for _, d := range s.Pieces.Disks() {
		if d.Plain {
			plain = append(plain, "the pieces in "+d.Name)
		}
	}
	switch refused := len(plain) > 0 && cfg.RefusesPlain(cfg.ServerNamed(s.Name)); {
	case refused && s.Store.Plain() && stored.ServerNamed(s.Name) != nil:
		return config.Plain, errRestoredPlain
	case refused:
		return config.Plain, fmt.Errorf("%w: %s are plain; if they may have the last copy of anything, drain the server, and otherwise start on empty directories, without --plain",
			errPlain, strings.Join(plain, " and "))
	case len(plain) > 0, s.KeepsPlainStore && !cfg.Encrypted:
		return config.Plain, nil
	case s.BesideSecret:
		return config.BesideSecret, nil
	}
	return config.Protected, nil
}
