package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func policyToDownload(bucket, key string) string {
	return fmt.Sprintf(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
		"Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/%s"}]}`, bucket, key)
}

func (c *cluster) changeSetting(method, path, body string) {
	c.t.Helper()
	if status, answer := send(c.signed("s1", method, path, strings.NewReader(body))); status/100 != 2 {
		c.t.Fatalf("%s %s got %d: %s", method, path, status, answer)
	}
}

func TestARestoreGivesNoBucketARemovedSettingOrAnothers(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("emptied"), u.createBucket("remade")))
	ask[api.Quota](c, "quota", "emptied", "--files", "5")
	for _, bucket := range []string{"emptied", "remade"} {
		c.changeSetting(http.MethodPut, bucket+"?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+
			"<Filter></Filter><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>")
	}
	c.changeSetting(http.MethodPut, "remade?policy", policyToDownload("remade", "*"))
	ask[keyPair](c, "key", "create", "former", "--write", "remade")
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=monday")
	c.changeSetting(http.MethodDelete, "emptied?lifecycle", "")
	must(t, errors.Join(u.deleteBucket("emptied"), u.deleteBucket("remade"), u.createBucket("remade")))
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=tuesday")
	must(t, u.deleteBucket("remade"))

	want := []api.Bucket{{Quota: api.Quota{Bucket: "emptied"}}, {Quota: api.Quota{Bucket: "remade"}}}
	after := func(c *cluster, restores ...string) {
		t.Helper()
		for _, args := range restores {
			ask[backup.Restored](c, append([]string{"backup", "restore", vault}, strings.Fields(args)...)...)
		}
		teams := ask[api.Export](c, "export")
		same(t, "the buckets", teams.Buckets, want)
		same(t, "the number of keys", len(teams.Keys), 0)
	}
	next := c.successor()
	must(t, next.user("s1").createBucket("emptied"))
	after(next, "tuesday", "monday --bucket=emptied")
	next.changeSetting(http.MethodDelete, "emptied?lifecycle", "")
	want[0].MaxFiles = 5
	after(next, "monday --teams")
	after(c, "monday --bucket=emptied", "tuesday --bucket=remade", "monday --teams")
}

func TestAPolicyThatIsNotUTF8IsRefusedAndStopsNoImport(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	policy := policyToDownload("ink", strings.Repeat("\xe9", 8000))
	export, err := json.Marshal(api.Export{
		Format: api.ExportFormat, Buckets: []api.Bucket{{Quota: api.Quota{Bucket: "ink"}, Policy: policy}},
	})
	must(t, err)
	same(t, "what the import left out", len(ask[api.Imported](c, "import", tempFile(t, export)).Left), 1)
	status, _ := send(c.signed("s1", http.MethodPut, "ink?policy", strings.NewReader(policyToDownload("ink", "\xe9"))))
	same(t, "the answer to such a policy", status, http.StatusBadRequest)
}
