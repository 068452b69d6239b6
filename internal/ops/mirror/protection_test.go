package mirror

import (
	"net/http"
	"testing"
)

// setSetting has a store answer for one of a bucket's settings. A PUT of it enables versioning.
func (s *fake) setSetting(param, document string) *string {
	s.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if !r.URL.Query().Has(param) {
			return serve()
		}
		if r.Method == http.MethodPut {
			document = versioningEnabled
		}
		return answerOf(http.StatusOK, document)
	}
	return &document
}

const (
	versioningEnabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	versioningOff     = "<VersioningConfiguration/>"
)

func TestLocksAreNamedUntilTheirLossIsAccepted(t *testing.T) {
	for name, lock := range map[string]func(*fake){
		"of the bucket": func(s *fake) {
			s.setSetting("object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		},
		"of a file": func(s *fake) { s.save("a", plain("a").with("X-Amz-Object-Lock-Legal-Hold", "ON")) },
		"in Baton": func(s *fake) {
			s.baton = true
			s.save("a", plain("a").with("X-Amz-Object-Lock-Legal-Hold", "ON"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newMove(t, "a")
			lock(v.from)
			v.run("1 copied, 0 unchanged, 0 deleted, not ")
			v.run("0 copied, 1 unchanged, 0 deleted, not ")
			v.run("0 copied, 1 unchanged, 0 deleted", acceptingLoss)
			v.run("0 copied, 1 unchanged, 0 deleted")
		})
	}
}

func TestABucketKeepsVersionsIfItsSourceDoes(t *testing.T) {
	v := newMove(t, "a")
	v.from.baton = true // whose versions need no listing
	v.from.setSetting("versioning", versioningEnabled)
	mode := v.to.setSetting("versioning", versioningOff)
	v.run("1 copied, 0 unchanged, 0 deleted")
	if *mode != versioningEnabled {
		t.Error("the new bucket keeps no versions")
	}

	v.state, *mode = t.TempDir(), versioningOff
	v.run("0 copied, 1 unchanged, 0 deleted, not ")
	v.run("0 copied, 1 unchanged, 0 deleted", acceptingLoss)
	v.run("0 copied, 1 unchanged, 0 deleted")
	if *mode != versioningOff {
		t.Error("somebody else's bucket has been changed")
	}
}
