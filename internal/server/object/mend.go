package object

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// MendVersion takes the place of Commit for a standby's copy that the Service has staged. A noncurrent version whose
// bytes are lost gets those of the copy, and keeps its place.
func (*Service) MendVersion(staged Staged, id record.Ballot) (err error) {
	c := staged.(*Content)
	w := coord.Write{Value: c.value, Reserved: c.Request.Reserved}
	w.Value.From = c.Request.Copy
	if c.upload != nil {
		w.Bytes = c.upload
	}
	c.named = true // until the outcome says otherwise, so that a panic releases nothing
	c.named, err = c.pass.Records.MendRow(c.key.Row(id), w)
	return explain(err)
}
