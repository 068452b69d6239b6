package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

func TestEveryAttemptAtADeleteObjectsFlagsANullMarker(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("inbox"), u.enableVersioning("inbox"), u.suspendVersions("inbox")))
	must(t, errors.Join(u.delete("inbox", "marker"), u.put("inbox", "file", nil)))
	const order = "<Delete><Object><Key>marker</Key><VersionId>null</VersionId></Object>" +
		"<Object><Key>file</Key><VersionId>null</VersionId></Object></Delete>"
	reserved, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodPost, "inbox?delete&"+extension.ReserveParam, strings.NewReader(order)))
	must(t, err)
	must(t, reserved.Body.Close())
	same(t, "the reservation's status", reserved.StatusCode, http.StatusOK)
	for _, server := range []string{"s2", "s3"} {
		r := c.signed(server, http.MethodPost, "inbox?delete", strings.NewReader(order))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		_, answer := send(r)
		if strings.Count(answer, "<Deleted>") != 2 || strings.Count(answer, "<DeleteMarker>true") != 1 {
			t.Errorf("%s answers %s", server, answer)
		}
	}
}
