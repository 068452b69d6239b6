package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"baton.example/baton/client/shared/extension"
)

func restoreStep(step string) url.Values { return url.Values{extension.RestoreParam: {step}} }

// step confines a step of a restore to this bucket, so that it holds for no later bucket of the name.
func (b Bucket) step(step string) url.Values {
	return url.Values{extension.RestoreParam: {step}, extension.BornParam: {strconv.FormatInt(b.Born, 10)}}
}

// MirrorMark stands for a snapshot in the buckets that a mirror restores. No snapshot has this name.
const MirrorMark = "@mirror"

// BeginRestore creates a bucket that refuses deletes until EndRestore. Unless revive is set, Baton refuses with
// extension.BucketWasDeletedCode if it may have deleted a bucket of the name. snapshot may be empty.
func (s *Store) BeginRestore(ctx context.Context, bucket, snapshot string, revive bool) error {
	query := restoreStep(extension.RestoreBegin)
	if revive {
		query = restoreStep(extension.RestoreRevive)
	}
	query.Set(extension.SnapshotParam, snapshot)
	return s.createBucket(ctx, bucket, query)
}

// RestoreState is what a store says of a bucket's restore.
type RestoreState struct {
	// Known is false for a store that has no restores.
	Known bool
	// Restoring says that the bucket has refused every delete since a restore created it.
	Restoring bool
	// Snapshot is the one that BeginRestore was given, and ByMirror says that it was given MirrorMark instead.
	Snapshot string
	ByMirror bool
	// Guards says that every server heeds extension.KeepParam, and a Version's BatonSource as Write.IfVersion.
	Guards bool
	// Now is the cluster's time in Unix nanoseconds, if it has Guards.
	Now int64
	// Twin is zero unless the cluster has been a standby.
	Twin Twin
}

// Twin is what extension.TwinHeader says.
type Twin struct {
	Cluster uint64
	Born    int64
}

// ErrNoGuards refuses work that is safe only with RestoreState.Guards.
var ErrNoGuards = errors.New("older servers cannot guard the bucket's versions: " +
	"finish the upgrade, until baton status shows format 6")

// RestoreState asks about a bucket.
func (s *Store) RestoreState(ctx context.Context, bucket string) (RestoreState, error) {
	header, err := s.Ask(ctx, Call{Method: http.MethodHead, Bucket: bucket, Query: restoreStep(extension.RestoreAsk)})
	mark := header.Get(extension.RestoringHeader)
	state := RestoreState{Known: mark != "", Restoring: mark == "true", Snapshot: header.Get(extension.SnapshotHeader)}
	if state.Snapshot == MirrorMark {
		state.Snapshot, state.ByMirror = "", true
	}
	state.Guards = header.Get(extension.GuardsHeader) != ""
	if state.Guards {
		state.Now, err = strconv.ParseInt(header.Get(extension.TimeHeader), 10, 64)
	}
	if twin := header.Get(extension.TwinHeader); twin != "" && err == nil {
		_, err = fmt.Sscanf(twin, "%d %d", &state.Twin.Cluster, &state.Twin.Born)
	}
	return state, err
}

// Filling is the Write.Query of a restored file. Baton refuses the write with extension.RestoreEndedCode
// once the bucket takes deletes.
func (b Bucket) Filling() url.Values { return b.step(extension.RestoreFill) }

// EndRestore lets the bucket take deletes.
func (s *Store) EndRestore(ctx context.Context, b Bucket) error {
	return s.createBucket(ctx, b.Name, b.step(extension.RestoreEnd))
}

// ReplacingLost is the Write.Query of a file that the cluster has lost. It exempts the root's write from the quota,
// and lets it destroy no older version.
func ReplacingLost() url.Values { return restoreStep(extension.RestoreLost) }

// LostFile returns a file if Baton says that its bytes are lost, and else the zero File.
func (s *Store) LostFile(ctx context.Context, bucket, key string) (File, error) {
	present, err := s.Head(ctx, bucket, key)
	if err != nil || !present.Exists() {
		return File{}, err
	}
	download, err := s.Get(ctx, Read{Bucket: bucket, Key: key})
	if err == nil {
		defer download.Close()
		_, err = io.Copy(io.Discard, download)
	}
	switch {
	case IsLost(err):
		return present, nil
	case StatusOf(err) == http.StatusNotFound, errors.Is(err, ErrChanged):
		return File{}, nil
	}
	return File{}, err
}
