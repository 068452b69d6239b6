package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

func TestAPlainStandbyGetsNoFileOfAnEncryptedPrimary(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3, Plain: true})
	own, ownErr := west.operator.Config()
	source, err := east.operator.Config()
	must(t, errors.Join(ownErr, err))
	must(t, west.operator.Demote(own, source)) // as 0.5.0 did
	must(t, errors.Join(east.user("s1").createBucket("ink"), east.user("s1").put("ink", "k", []byte("secret"))))
	west.eventually(func() error {
		own, err := west.operator.Config()
		if err == nil {
			err = west.inside.CreateBucket(t.Context(), "baton_standby")
		}
		if err == nil {
			pairing := fmt.Sprintf(`{"term":%d,"source":%d}`, own.Site.RoleAt, source.Cluster.Random)
			_, err = west.inside.Put(t.Context(), remote.Write{Bucket: "baton_standby", Key: "source"}, strings.NewReader(pairing), nil)
		}
		return err
	})
	worker := west.startWorker(east)
	west.eventually(func() error {
		west.expectFile("ink", "k", "")
		log, err := os.ReadFile(filepath.Clean(worker.cmd.Stderr.(*os.File).Name()))
		if err == nil && !strings.Contains(string(log), "encrypt those first") {
			err = errors.New("the worker has not refused the file")
		}
		return err
	})
}
