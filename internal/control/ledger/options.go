package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/secret"
)

// Options describe one control member.
type Options struct {
	Dir    string
	Listen string // HOST:PORT; etcd takes the next port
	// Members are the addresses of all members, and Self is this one's.
	Members []string
	Self    string
	// Witnesses are the peer addresses of some servers. They are how members with empty disks find the config.
	Witnesses []string
	Secret    secret.Secret
	// Plain leaves a new archive unencrypted.
	Plain bool
	Log   *slog.Logger
	// Serve starts what runs on the ledger, each time that the member enters an epoch. stop is called as it leaves.
	Serve func(control.Ledger) (handler wire.Handler, stop func())
}

// CheckMembers reports whether the addresses can be those of a control plane.
func CheckMembers(members []string) error {
	if n := len(members); n != 3 && n != 5 || len(slices.Compact(slices.Sorted(slices.Values(members)))) != n {
		return errors.New("--controls needs 3 or 5 different addresses")
	}
	for _, member := range members {
		raft, err := raftAddress(member)
		if err != nil {
			return fmt.Errorf("--controls: %w", err)
		}
		if strings.ContainsAny(member, " \t\r\n=") || strings.HasPrefix(member, ":") {
			return fmt.Errorf("--controls: %q is not HOST:PORT", member)
		}
		if slices.Contains(members, raft) {
			return fmt.Errorf("--controls: %s also uses the next port, so no member can be at %s", member, raft)
		}
	}
	return nil
}

func (o *Options) check() error {
	o.Members = slices.Sorted(slices.Values(o.Members))
	switch err := CheckMembers(o.Members); {
	case err != nil:
		return err
	case o.Dir == "":
		return errors.New("--dir must not be empty")
	case !slices.Contains(o.Members, o.Self):
		return fmt.Errorf("this member's address %s is not in --controls: set --advertise to its host there", o.Self)
	case len(o.Witnesses) == 0:
		return errors.New("--witnesses needs the peer address of at least one server")
	}
	for _, witness := range o.Witnesses {
		if _, _, err := net.SplitHostPort(witness); err != nil {
			return fmt.Errorf("--witnesses: %w", err)
		}
		if slices.Contains(o.Members, witness) {
			return fmt.Errorf("--witnesses: %s is a control member, not a server", witness)
		}
	}
	return nil
}

func majority(members []string) int { return len(members)/2 + 1 }
