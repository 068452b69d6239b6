package s3

import (
	"fmt"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/server/access"
)

// This file has what lets a restore or a rewind write on exactly the version that it has listed, and destroy none.

// appendSource lists a version's exact name and date, and when it was last retagged or made current.
func appendSource(b []byte, r *record.Record) []byte {
	source := r.Source()
	changed := max(int64(source.Counter()), r.Head().Restored.Date())
	return fmt.Appendf(b, "<BatonSource>%s</BatonSource><BatonWritten>%d</BatonWritten><BatonChanged>%d</BatonChanged>",
		cond.SourceOf(r), source.Origin.Date(), changed)
}

// appendTenure lists when a version has been current, and when a head's key last lost a version.
func appendTenure(b []byte, r *record.Record) []byte {
	t := r.Tenure()
	return fmt.Appendf(b, `<BatonTenure until="%d" away="%d" back="%d" born="%d" cut="%d"/>`,
		t.Until, t.Away, t.Back, t.Born, r.Head().Cut.Date())
}

// keeping takes a value that it does not know for the strictest.
func (q *request) keeping() (none access.Keeping) {
	switch keep := q.Query.Get(extension.KeepParam); {
	case keep == extension.KeepOlder, keep == "" && q.Query.Get(extension.RestoreParam) == extension.RestoreLost:
		return access.KeepsOlder
	case keep != "":
		return access.KeepsAll
	}
	return none
}

// refuseTeamDuringRestore keeps teams and strangers from the files of a bucket whose versions are being restored.
// An admin may look, as the restore itself does. Its other writes are refused as they commit.
// A key that reads every bucket may ask for versions, as a backup does.
func (q *request) refuseTeamDuringRestore(action access.Action, b *config.Bucket) error {
	switch {
	case !access.RestoresVersions(b), q.access.Admin, action == access.Route, action == access.Find:
		return nil
	case q.access.ReadsAll && q.namesVersions():
		return nil
	case q.access.ID == config.KeyID{}: // a stranger causes no message to the control plane
		return access.ErrBeingRestored
	}
	return access.CheckOpen(b, q.Backend.Latest)
}

// namesVersions reports whether a call is about a bucket's versions or one of them, and not about what is current.
func (q *request) namesVersions() bool {
	if q.Key == "" {
		return q.Query.Has("versions") || q.Query.Has("versioning")
	}
	return q.Query.Get("versionId") != ""
}

// tellTwin lets a restore know the other site's snapshots of a bucket from those of any other bucket of its name.
func (q *request) tellTwin(b *config.Bucket) {
	if cfg := q.Backend.Config(); cfg.Site.Source.Cluster != 0 {
		q.Set(extension.TwinHeader, fmt.Sprint(cfg.Site.Source.Cluster, b.Identity().Std().UnixMilli()))
	}
}
