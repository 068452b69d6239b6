package server

import (
	"fmt"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
)

// unlessOlder shows nothing to a server whose program is older than the records here may be, and takes nothing from it:
// it would drop fields from the records that it passes on. Only a drained server that missed a rise of the format can be one.
// The answer is withdrawn if a newer record may have arrived by the time that it is ready.
func unlessOlder(p *peers.Peers, from wire.Sender, answer func() *wire.Reply) *wire.Reply {
	err := checkFormat(p, from)
	if err == nil {
		reply := answer()
		if err = checkFormat(p, from); err == nil {
			return reply
		}
	}
	return wire.Fail(err)
}

func checkFormat(p *peers.Peers, from wire.Sender) error {
	cfg, level := p.Newest.Current(), p.Format()
	s := cfg.Server(from.Server)
	// A boot that came after the rise speaks the format.
	if s == nil || s.Formats.Newest >= level || from.Boot > s.Boot && cfg.Format >= level {
		return nil
	}
	return fmt.Errorf("the cluster has format %d, and %s speaks %v", level, s.Name, s.Formats)
}
