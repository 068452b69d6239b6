package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestAKeyExpiresWithItsURLsAndUploadsAndIsKept(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, gateway := c.user("s1"), c.addGateway()
	must(t, root.createBucket("ink"))
	must(t, root.put("ink", "ann/a", []byte("first")))
	lasting := c.team("lasting", "--read", "ink", "--prefix", "ann/", "--expires", "30d")
	brief := c.team("brief", "--write", "ink", "--expires", "10s")
	finish := brief.stalledPut("s2", "ink/ann/a", 100)
	url, err := s3.NewPresignClient(brief.user(gateway).sdk).PresignGetObject(t.Context(),
		&s3.GetObjectInput{Bucket: new("ink"), Key: new("ann/a")})
	must(t, err)
	download, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url.URL, nil)
	must(t, err)
	if _, answer := send(download); answer != "first" {
		t.Fatalf("before its key expires, a URL gets %s", answer)
	}

	exported := ask[api.Export](c, "export")
	time.Sleep(time.Until(exported.Keys[0].Expires))
	for _, server := range c.serversBut() {
		c.eventually(func() error {
			if _, answer := send(brief.signed(server, http.MethodGet, "", nil)); !strings.Contains(answer, "expired") {
				return fmt.Errorf("%s answers %s", server, answer)
			}
			return nil
		})
	}
	_, downloaded := send(download)
	for what, answer := range map[string]string{"a URL": downloaded, "an upload that had begun": finish()} {
		if !strings.Contains(answer, "The access key has expired") {
			t.Errorf("%s gets %q", what, answer)
		}
	}
	must(t, lasting.user("s3").expect("ink", "ann/a", []byte("first")))

	// Under other ids, the import makes the keys as it would in a new cluster.
	for i := range exported.Keys {
		exported.Keys[i].AccessKey = config.KeyID{Born: 1, Token: uint64(1 + i)}.String()
		exported.Keys[i].Name = "imported"
	}
	text, err := json.Marshal(exported)
	must(t, err)
	ask[api.Imported](c, "import", tempFile(t, text))
	if got := ask[[]api.Key](c, "key", "list", "--name", "imported"); !reflect.DeepEqual(got, exported.Keys) ||
		got[2].Prefix != "ann/" {
		t.Errorf("the imported keys are %+v, want %+v", got, exported.Keys)
	}

	revoked, left := ask[[]api.Key](c, "key", "revoke", "--expired"), ask[[]api.Key](c, "key", "list")
	if len(revoked) != 2 || len(left) != 4 || len(revoked[0].Write)+len(revoked[1].Write) != 2 {
		t.Errorf("revoked are %+v, and left are %+v", revoked, left)
	}
}
