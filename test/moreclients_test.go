//go:build awscli

package test

import (
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// toolJobs are like jobs, for the clients that are run on a cluster at rest.
func toolJobs() map[string]func(*workplace) error {
	return map[string]func(*workplace) error{
		"minio-client": func(w *workplace) error {
			at := "baton/" + w.bucket
			return w.runAll(
				[]string{"mc", "mb", at},
				[]string{"mc", "mirror", "-a", w.tree, at + "/tree"},
				[]string{"mc", "mirror", "-a", at + "/tree", at + "/copy"},
				[]string{"mc", "stat", at},
				[]string{"mc", "mirror", "-a", at + "/copy", w.restored},
				[]string{"mc", "rb", "--force", at},
			)
		},
		"s3cmd": func(w *workplace) error {
			endpoint, err := url.Parse(w.endpoint)
			if err != nil {
				return err
			}
			s3cmd := func(args ...string) []string {
				if endpoint.Scheme == "http" {
					args = append(args, "--no-ssl")
				} else {
					args = append(args, "--ca-certs", w.c.CAFile)
				}
				return append([]string{"s3cmd", "--host", endpoint.Host, "--host-bucket", endpoint.Host}, args...)
			}
			at := "s3://" + w.bucket
			return w.runAll(
				s3cmd("mb", at),
				s3cmd("sync", w.tree+"/", at+"/tree/"),
				s3cmd("modify", "--recursive", "--add-header", "Cache-Control: max-age=60", at+"/tree/"),
				s3cmd("mv", "--recursive", at+"/tree/", at+"/moved/"),
				s3cmd("info", at),
				s3cmd("info", at+"/moved/films/final cut.mov"),
				s3cmd("sync", at+"/moved/", w.restored+"/"),
				s3cmd("rb", "--recursive", "--force", at),
			)
		},
		"s5cmd": func(w *workplace) error {
			s5cmd := func(args ...string) []string { return append([]string{"s5cmd", "--endpoint-url", w.endpoint}, args...) }
			at := "s3://" + w.bucket
			return w.runAll(
				s5cmd("mb", at),
				s5cmd("sync", w.tree+"/", at+"/tree/"),
				s5cmd("mv", at+"/tree/*", at+"/moved/"),
				s5cmd("cp", at+"/moved/*", w.restored+"/"),
				s5cmd("rm", at+"/*"),
				s5cmd("rb", at),
			)
		},
	}
}

func TestMoreClients(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"http": false, "https": true} {
		t.Run(name, func(t *testing.T) { testMoreClients(t, secure) })
	}
}

func testMoreClients(t *testing.T, secure bool) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: secure})
	tree, files := writeTree(t)
	run := func(bucket string, job func(*testing.T, *workplace)) {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			job(t, &workplace{ctx: t.Context(), c: c, endpoint: c.Endpoints()[0], bucket: bucket, tree: tree, restored: t.TempDir(), home: t.TempDir()})
		})
	}
	for bucket, job := range toolJobs() {
		run(bucket, func(t *testing.T, w *workplace) {
			must(t, job(w))
			must(t, sameTree(w.restored, files))
		})
	}
	// The Python that has pyarrow is installed beside s5cmd.
	s5cmd, err := exec.LookPath("s5cmd")
	must(t, err)
	python := filepath.Join(filepath.Dir(s5cmd), "python3")
	for bucket, command := range map[string][]string{
		"pyarrow": {python, "clients/tables.py"}, "forms": {"python3", "clients/forms.py"},
	} {
		must(t, c.user("s1").createBucket(bucket))
		run(bucket, func(t *testing.T, w *workplace) { must(t, w.runAll(append(command, bucket))) })
	}
}
