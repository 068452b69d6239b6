package access

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestWhatAKeyMayDo(t *testing.T) {
	const now = 100
	own, shown, other := &config.Bucket{ID: 1}, &config.Bucket{ID: 2}, &config.Bucket{ID: 3}
	grants := []config.Grant{{Bucket: own.ID, Right: config.Write}, {Bucket: shown.ID, Right: config.Read}}
	wide, narrow := config.Key{Grants: grants, Expires: now + 1}, config.Key{Grants: grants, Prefix: "ann/"}
	admin, gateway := config.Key{Admin: true}, config.Key{ReadsRoutes: true}
	for name, c := range map[string]struct {
		key  config.Key
		ask  Ask
		want error
	}{
		"no action":                    {admin, Ask{0, own, "a"}, ErrDenied},
		"an admin":                     {admin, Ask{Administer, nil, ""}, nil},
		"a writer administers":         {wide, Ask{Administer, own, ""}, ErrDenied},
		"a writer":                     {wide, Ask{Write, own, "a"}, nil},
		"a reader writes":              {wide, Ask{Write, shown, "a"}, ErrDenied},
		"a reader deletes many":        {wide, Ask{WriteSome, shown, ""}, ErrDenied},
		"another's bucket":             {wide, Ask{Find, other, ""}, ErrDenied},
		"another's routes":             {wide, Ask{Route, other, ""}, ErrDenied},
		"every bucket":                 {wide, Ask{Read, nil, ""}, ErrDenied},
		"a gateway routes":             {gateway, Ask{Route, own, ""}, nil},
		"a gateway reads":              {gateway, Ask{Read, own, "a"}, ErrDenied},
		"at its expiry":                {config.Key{Admin: true, Expires: now}, Ask{SignIn, nil, ""}, ErrExpired},
		"a write under the prefix":     {narrow, Ask{Write, own, "ann/a"}, nil},
		"a write beside it":            {narrow, Ask{Write, own, "anna/a"}, ErrOutsidePrefix},
		"a read in another case":       {narrow, Ask{Read, shown, "Ann/a"}, ErrOutsidePrefix},
		"a listing of the prefix":      {narrow, Ask{List, own, "ann/"}, nil},
		"a listing of more":            {narrow, Ask{List, own, "ann"}, ErrOutsidePrefix},
		"the bucket's settings":        {narrow, Ask{Read, own, ""}, ErrOutsidePrefix},
		"that the bucket exists":       {narrow, Ask{Find, own, ""}, nil},
		"the prefix in another bucket": {narrow, Ask{Read, other, "ann/a"}, ErrDenied},
	} {
		if got := Decide(&c.key, now, c.ask); !errors.Is(got, c.want) || !errors.Is(c.want, got) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
