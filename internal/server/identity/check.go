package identity

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"path/filepath"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// askWait is how long a start waits to learn the cluster's id before it opens its disks. It cannot wait for good,
// since a control plane that is starting needs the config that is on them.
const askWait = 300 * time.Millisecond

// ErrStranger is wrapped by every refusal of a folder.
var ErrStranger = errors.New("refusing a directory")

// Stranger returns the refusal of a folder.
func Stranger(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s %s: check --name, --controls and which disk is mounted there", ErrStranger, path, fmt.Sprintf(format, args...))
}

// Self is what a server knows so far of who it is.
type Self struct {
	Name   string
	Secret uint64 // as in a Label
	// Cluster is what the controller has said, which may be zero. It is nil until then.
	Cluster *config.ClusterID
	// Config is the newest that the server has. It is nil until the records are open.
	Config *config.Config
}

// Ask fills in Cluster, if the controller answers soon.
func (s *Self) Ask(rt env.Runtime, net wire.Network, controls []string) {
	answers := env.NewMailbox[*wire.Reply](rt)
	for _, address := range controls {
		net.Send(address, &wire.Request{Latest: &wire.Latest{}}, askWait, func(r *wire.Reply, _ error) { answers.Put(r) })
	}
	for range controls {
		if r, _ := answers.Take(env.Forever); r != nil && r.Status == wire.OK {
			s.Cluster = &r.Cluster
			return
		}
	}
}

// Check refuses a folder that is known to be another server's or another cluster's. The first two folders are those of the first disk: records, then pieces.
// It passes one whose label is missing or damaged: the boot goes by what else such a folder holds.
func (s Self) Check(folders []Folder) error {
	cluster, witness := s.cluster(folders)
	records, _ := folders[0].Label()
	disks := map[uint64]string{}
	for _, f := range folders {
		l, labelled := f.Label()
		switch {
		case !labelled:
			if err := s.checkOld(f, cluster); err != nil {
				return err
			}
			continue
		case l.Server != s.Name:
			return Stranger(f.Path, "belongs to the server %q, and this is %q", l.Server, s.Name)
		case !l.Cluster.IsZero() && l.Cluster != cluster:
			return Stranger(f.Path, "belongs to another cluster than %s", witness)
		// The boot proves the records by their config. So they, and all that were labelled with them, outlive a change of the secret.
		case l.Cluster.IsZero() && (isBornWithID(cluster) || l.Secret != s.Secret && l.Secret != records.Secret):
			return Stranger(f.Path, "belongs to another cluster")
		// A further disk cannot vouch for itself, and opening it changes it. The first must start: the control plane may be waiting for it.
		case s.Cluster == nil && records.Cluster.IsZero() && l.Secret != s.Secret && !hasSecret(folders[:min(len(folders), 2)], l.Secret):
			return Stranger(f.Path, "was labelled under another secret, and no control member has answered to tell whether it is this cluster's")
		case disks[l.Disk] != "":
			return fmt.Errorf("%w: %s is a copy of %s: give only the newer of the two", ErrStranger, f.Path, disks[l.Disk])
		}
		disks[l.Disk] = f.Path
	}
	return nil
}

func hasSecret(folders []Folder, secret uint64) bool {
	return slices.ContainsFunc(folders, func(f Folder) bool {
		l, labelled := f.Label()
		return labelled && l.Secret == secret
	})
}

// cluster returns the id that every label which has one must have, and who says so.
func (s Self) cluster(folders []Folder) (_ config.ClusterID, witness string) {
	if s.Cluster != nil {
		return *s.Cluster, "that of the control members"
	}
	for _, f := range folders {
		if l, _ := f.Label(); !l.Cluster.IsZero() {
			return l.Cluster, "that of " + f.Path
		}
	}
	return config.ClusterID{}, ""
}

func isBornWithID(id config.ClusterID) bool { return !id.IsZero() && !id.Upgraded }

// checkOld goes by the name that format 2 left, which has no checksum. One that is a bit away from this server's
// is taken for damage, unless the config has such a server.
func (s Self) checkOld(f Folder, cluster config.ClusterID) error {
	switch owner := f.OldOwner(); {
	case owner == "" || f.Unused:
		return nil
	case isBornWithID(cluster):
		return Stranger(f.Path, "belongs to another cluster, of an earlier release")
	case owner == s.Name:
		return nil
	case !isOneBitApart(owner, s.Name):
		return Stranger(f.Path, "belongs to the server %q, and this is %q", owner, s.Name)
	case s.Config == nil || s.Config.ServerNamed(s.Name) != nil && s.Config.ServerNamed(owner) == nil:
		return nil
	default:
		return Stranger(f.Path, "belongs to the server %q, and this is %q (if the name has only been damaged, remove %s)",
			owner, s.Name, filepath.Join(f.Path, FileName))
	}
}

func isOneBitApart(a, b string) bool {
	differing := 0
	for i := range min(len(a), len(b)) {
		differing += bits.OnesCount8(a[i] ^ b[i])
	}
	return len(a) == len(b) && differing == 1
}

// CheckLog is for records with no label. The config that they hold says under which name their log was registered.
func (s Self) CheckLog(path string, continues func(record.Position) bool) error {
	var owner string
	for server := range s.Config.Servers() {
		if !continues(server.Log) {
			continue
		}
		if server.Name == s.Name {
			return nil
		}
		owner = cmp.Or(owner, server.Name)
	}
	if owner != "" {
		return Stranger(path, "belongs to the server %q, and this is %q", owner, s.Name)
	}
	return nil
}
