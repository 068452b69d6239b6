package console

import (
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

func TestNoCredentialActsAsAMember(t *testing.T) {
	command := func(name string) *wire.Request { return &wire.Request{Admin: &wire.Admin{Command: name}} }
	for _, r := range []*wire.Request{
		{Commit: &wire.Commit{}}, {GetCopy: &wire.GetCopy{}}, {Drop: &wire.Drop{}}, {Watch: &wire.Watch{}}, {Register: &wire.Register{}},
		{Bucket: &wire.BucketChange{}}, command("member.fetch"), command(api.CommandCreateCredential), command(api.CommandImportKey),
	} {
		if _, role, err := screen(r); err == nil {
			t.Errorf("the role %s may send %+v", api.NameOf(role), r)
		}
	}
	for _, r := range []*wire.Request{{Ping: &wire.Ping{}}, {Tally: &wire.Tally{}}, {Audit: &wire.Audit{}}, command(api.CommandStatus)} {
		r.From.Server, r.Commit = 1, &wire.Commit{}
		if passed, _, err := screen(r); err != nil || passed.From.Server != 0 || passed.Commit != nil {
			t.Errorf("%+v passed as %+v: %v", r, passed, err)
		}
	}
}
