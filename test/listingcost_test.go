package test

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// folder is a bucket of empty files under one prefix, on six servers of its own.
type folder struct {
	*local.Running
	b        *testing.B
	operator *admin.Client
	keyring  *sigv4.Keyring
	client   *http.Client
}

func fileName(i int) string { return fmt.Sprintf("dir/%07d", i) }

func newFolder(b *testing.B, files int, settings ...string) *folder {
	const servers = 6
	f := &folder{b: b, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	port, release, err := local.FreePorts(local.PortsFor(servers))
	f.must(err)
	b.Cleanup(release)
	f.Running, err = local.Start(b.Context(), local.Options{Binary: binary, Dir: b.TempDir(), Port: port, Servers: servers, Settings: settings})
	f.must(err)
	b.Cleanup(f.Stop)
	var hangUp func()
	f.operator, hangUp, err = storm.Operator(f.Cluster)
	f.must(err)
	b.Cleanup(hangUp)
	f.keyring = sigv4.NewKeyring(sigv4.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey})
	_, err = f.call(http.MethodPut, "", "")
	f.must(err)
	f.each(128, files, func(i int) error {
		_, err := f.call(http.MethodPut, "/"+fileName(i), "")
		return err
	})
	return f
}

func (f *folder) must(err error) {
	f.b.Helper()
	if err != nil {
		f.b.Fatal(err)
	}
}

func (f *folder) each(workers, n int, do func(int) error) {
	var group errgroup.Group
	group.SetLimit(workers)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	f.must(group.Wait())
}

func (f *folder) call(method, path, body string) ([]byte, error) {
	r, err := http.NewRequest(method, f.Servers[0].Endpoint+"/files"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if err := f.keyring.Sign(r, time.Now()); err != nil {
		return nil, err
	}
	response, err := f.client.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return nil, fmt.Errorf("%s: %s", response.Status, text)
	}
	return text, err
}

func (f *folder) list(query string) func() error {
	return func() error {
		_, err := f.call(http.MethodGet, "?list-type=2&prefix=dir/&"+query, "")
		return err
	}
}

func (f *folder) delete(names []string) error {
	objects := "<Object><Key>" + strings.Join(names, "</Key></Object><Object><Key>") + "</Key></Object>"
	_, err := f.call(http.MethodPost, "?delete", "<Delete><Quiet>true</Quiet>"+objects+"</Delete>")
	return err
}

func BenchmarkListingASplitBucket(b *testing.B) {
	f := newFolder(b, 100_000, "split-ops=0")
	for routes := 1; routes <= 256; routes *= 2 {
		if routes > 1 {
			_, err := f.operator.Split(api.Split{Bucket: "files"})
			f.must(err)
			_, err = f.operator.Wait(b.Context(), api.Complete, patience, nil)
			f.must(err)
		}
		if routes == 1 || routes == 64 || routes == 256 {
			timeCalls(b, fmt.Sprint("routes=", routes), f.list("delimiter=/"))
		}
	}
}

func BenchmarkListingPastDeletedFiles(b *testing.B) {
	f := newFolder(b, 1_000_000)
	f.each(4, 999, func(batch int) error {
		names := make([]string, 1000)
		for i := range names {
			names[i] = fileName(1000*batch + i)
		}
		return f.delete(names)
	})
	began := time.Now()
	f.must(f.list("max-keys=1")())
	b.Log("the first listing took", time.Since(began))
	timeCalls(b, "later", f.list("max-keys=1"))
}

// Each listing starts at the beginning, as that of a script does which deletes what it is shown.
func BenchmarkListingAndDeleting(b *testing.B) {
	for _, files := range []int{30_000, 300_000} {
		b.Run(fmt.Sprint("files=", files), func(b *testing.B) {
			f := newFolder(b, files)
			var listing time.Duration
			began := time.Now()
			for left := files; left > 0; {
				asked := time.Now()
				text, err := f.call(http.MethodGet, "?list-type=2&prefix=dir/", "")
				f.must(err)
				listing += time.Since(asked)
				var page struct {
					Names []string `xml:"Contents>Key"`
				}
				f.must(xml.Unmarshal(text, &page))
				f.must(f.delete(page.Names))
				left -= len(page.Names)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(time.Since(began).Seconds(), "s")
			b.ReportMetric(listing.Seconds(), "s-listing")
		})
	}
}
