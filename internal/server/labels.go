package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
)

// Rule D1 is checked three times, each as early as its evidence allows, since even opening a store changes it:
//
//	identity.Self.Check   before anything is opened, on the labels
//	CheckStored           before the pieces are opened, on what folders without a label record
//	Server.takeFolders    before the boot is registered, against the controller's config

// relabelEvery is how often a server looks whether its cluster has got an id, or a label can now be written.
const relabelEvery = time.Second

// CheckStored checks the folders that have no label against the config that the records hold.
func CheckStored(self identity.Self, store *records.Store, folders []identity.Folder) (err error) {
	for i, f := range folders {
		if _, labelled := f.Label(); labelled {
			continue
		}
		if self.Config, err = (&storedConfig{store: store}).load(); err != nil {
			return err
		}
		if i == 0 {
			err = self.CheckLog(f.Path, store.Continues)
		}
		return errors.Join(err, self.Check(folders))
	}
	return nil
}

// folder is one that is open.
type folder struct {
	identity.Folder
	write func(identity.Label) error
}

// readFolders returns the records' folder, and then those of the disks that work.
func (s *Server) readFolders() ([]folder, error) {
	content, err := identity.Read(s.Store.Files())
	if err != nil {
		return nil, err
	}
	folders := []folder{{
		identity.Folder{Path: s.recordsPath(), Content: content},
		func(l identity.Label) error { return identity.Write(s.Store.Files(), l) },
	}}
	for i, d := range s.Pieces.Disks() {
		if d.Err != nil {
			continue
		}
		if content, err = pieces.UseFolder(s.Pieces, i, identity.Read); err != nil {
			return nil, err
		}
		folders = append(folders, folder{identity.Folder{Path: pieces.FolderIn(d.Name), Content: content, Unused: d.Used == 0}, func(l identity.Label) error {
			_, err := pieces.UseFolder(s.Pieces, i, func(dir disk.FS) (struct{}, error) { return struct{}{}, identity.Write(dir, l) })
			return err
		}})
	}
	return folders, nil
}

func (s *Server) recordsPath() string { return filepath.Join(s.Pieces.Disks()[0].Name, records.Folder) }

// checkHistory refuses records whose config is no earlier version of the cluster's. latest answers a wire.Latest.
func (s *Server) checkHistory(stored *config.Config, latest *wire.Reply) error {
	foreign := identity.Stranger(s.recordsPath(), "holds the config of another cluster")
	switch {
	case stored.Version == 0:
		return nil
	case !stored.Cluster.IsZero() && stored.Cluster == latest.Cluster:
		return nil
	case !stored.Cluster.IsZero(), stored.Version > latest.Version:
		return foreign
	}
	reply, err := s.control.Call(&wire.Request{Watch: &wire.Watch{Have: stored.Version, Hash: stored.Hash}}, slowestWatch, controlAttempt)
	switch {
	case err != nil:
		return err
	case reply.Status == wire.Conflict:
		return foreign
	case reply.Watch == nil || reply.Version < stored.Version:
		return fmt.Errorf("a control member cannot yet confirm config %d", stored.Version)
	case len(reply.Watch.Snapshot) == 0:
		return nil
	}
	cfg, err := config.Decode(reply.Watch.Snapshot)
	if err == nil && !cfg.MayFollow(stored) {
		return foreign
	}
	return err
}

// takeFolders makes the folders this server's, unless one is a stranger's. cfg is the controller's.
func (s *Server) takeFolders(cfg *config.Config) error {
	folders, err := s.readFolders()
	if err != nil {
		return err
	}
	var all []identity.Folder
	for _, f := range folders {
		all = append(all, f.Folder)
	}
	self := identity.Self{Name: s.Name, Secret: s.SecretDigest, Cluster: &cfg.Cluster, Config: cfg}
	if err := self.Check(all); err != nil {
		return err
	}
	if err := s.checkPieces(all[1:], cfg); err != nil {
		return err
	}
	if err := s.checkOldDisks(all, cfg); err != nil {
		return err
	}
	if err := s.label(folders, cfg); err != nil {
		s.Log.Warn("cannot label a directory yet", "error", err) // a disk that is full must still start
	}
	return nil
}

// checkPieces is for folders of pieces that have no label. They record little that could tell one cluster from another,
// but a group or an era that this cluster has yet to reach does.
func (s *Server) checkPieces(folders []identity.Folder, cfg *config.Config) error {
	var unlabelled []string
	for _, f := range folders {
		if _, labelled := f.Label(); !labelled {
			unlabelled = append(unlabelled, f.Path)
		}
	}
	if len(unlabelled) == 0 {
		return nil
	}
	for _, g := range s.Pieces.Groups() {
		later, _ := s.Pieces.List(g, record.NewBlobID(g, cfg.Era()+1, 0), 1) // a disk that cannot be read shows nothing
		if g > cfg.LastGroup || len(later) > 0 && !later[0].ID.IsShard() {
			return identity.Stranger(strings.Join(unlabelled, " or "), "holds pieces of another cluster")
		}
	}
	return nil
}

// label writes the labels that are missing, damaged or out of date.
func (s *Server) label(folders []folder, cfg *config.Config) (err error) {
	// The records go last. Until the cluster has an id, their label may be all that shows whose the others are.
	for _, f := range slices.Backward(folders) {
		old, _ := f.Label()
		l := identity.Label{Server: s.Name, Cluster: cfg.Cluster, Secret: s.SecretDigest, Disk: old.Disk}
		if f.Has(l) {
			continue
		}
		if l.Disk == 0 {
			l.Disk = s.Runtime.Uint64() | 1
		}
		if f.IsDamaged() {
			s.Log.Warn("the label of a directory is damaged, and is written again", "dir", f.Path)
		}
		err = errors.Join(err, f.write(l))
	}
	return err
}

// keepLabelled ends once every folder has the cluster's id.
func (s *Server) keepLabelled() {
	for s.tasks.Sleep(relabelEvery) {
		cfg := s.follower.feed.Current()
		folders, err := s.readFolders()
		if err == nil && s.label(folders, cfg) == nil && !cfg.Cluster.IsZero() {
			return
		}
	}
}
