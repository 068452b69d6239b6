package test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
)

// A gateway that was held up ends an upload with a date, and not with a newer token.
func TestACopyOrAHeldUpUploadIsNotDatedByItsReservation(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "source", []byte("text"))))
	call := func(method, path, body string, header http.Header) http.Header {
		r := c.signed("s1", method, path, strings.NewReader(body))
		for name, values := range header {
			r.Header[name] = values
		}
		must(t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(r, time.Now()))
		response, err := http.DefaultTransport.RoundTrip(r)
		must(t, err)
		must(t, response.Body.Close())
		same(t, "the status of "+path, response.StatusCode, http.StatusOK)
		return response.Header
	}
	const outlasted = 600 * time.Millisecond
	for key, header := range map[string]http.Header{"copy": {"X-Amz-Copy-Source": {"ink/source"}}, "upload": {}} {
		reserved, body := call(http.MethodPost, "ink/"+key+"?"+extension.ReserveParam, "", header), ""
		reservedAt, err := strconv.ParseInt(reserved.Get(extension.TimeHeader), 10, 64)
		must(t, err)
		time.Sleep(outlasted)
		header.Set(extension.ReservationHeader, reserved.Get(extension.ReservationHeader))
		if key == "upload" {
			header.Set(extension.SharedTailHeader, "true")
			body = fmt.Sprintf("text%-*d", extension.TailBytes, reservedAt)
		}
		call(http.MethodPut, "ink/"+key, body, header)
		var window, date int64
		_, err = fmt.Sscanf(call(http.MethodHead, "ink/"+key, "", nil).Get(extension.VersionHeader), "%x.%x.", &window, &date)
		must(t, err)
		if after := time.Duration(date - reservedAt); after < outlasted/2 {
			t.Errorf("the %s is dated %v after its reservation", key, after)
		}
	}
}
