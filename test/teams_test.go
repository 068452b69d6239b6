package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// ask runs an operator's command with --json.
func ask[Result any](c *cluster, args ...string) Result {
	c.t.Helper()
	return askWith[Result](c, binary, args...)
}

func askWith[Result any](c *cluster, program string, args ...string) (result Result) {
	c.t.Helper()
	var problem bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), program, append(args, "--cluster", c.File, "--json")...)
	cmd.Stderr = &problem
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("baton %v: %v: %s", args, err, &problem)
	}
	must(c.t, json.Unmarshal(out, &result))
	return result
}

type keyPair struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// team returns the cluster as the holder of a new key sees it.
func (c *cluster) team(name string, rights ...string) *cluster {
	c.t.Helper()
	return c.as(ask[keyPair](c, append([]string{"key", "create", name}, rights...)...))
}

func (c *cluster) as(key keyPair) *cluster {
	described := *c.Cluster
	described.AccessKey, described.SecretKey = key.AccessKey, key.SecretKey
	return &cluster{Running: &local.Running{Cluster: &described}, t: c.t}
}

func (c *cluster) revoke(team *cluster) api.Revoked {
	c.t.Helper()
	return ask[api.Revoked](c, "key", "revoke", team.AccessKey)
}

func wantCode(t *testing.T, what, code string, err error) {
	t.Helper()
	if errorCode(err) != code {
		t.Errorf("%s: got %v, want %s", what, err, code)
	}
}

// send returns the status and body of the answer to a request, or 0 and the error.
func send(r *http.Request) (int, string) {
	response, err := (&http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: patience}).RoundTrip(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

// stalledPut returns once the server has let an upload in. finish sends its last byte, and returns the answer's body.
func (c *cluster) stalledPut(server, path string, size int) (finish func() string) {
	body, feed := io.Pipe()
	r := c.signed(server, http.MethodPut, path, body)
	r.ContentLength = int64(size)
	r.Header.Set("Expect", "100-continue")
	answer := make(chan string, 1)
	go func() { _, text := send(r); answer <- text }()
	_, err := feed.Write(make([]byte, size-1))
	must(c.t, err)
	return func() string {
		_, _ = feed.Write([]byte{0})
		_ = feed.Close()
		return <-answer
	}
}

func TestKeyCommands(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	root := c.user("s1")
	for _, bucket := range []string{"ink", "moss", "brand"} {
		must(t, root.createBucket(bucket))
		must(t, root.put(bucket, "file", []byte(bucket)))
	}
	ink := c.team("ink", "--write", "ink", "--read", "brand")
	for _, server := range c.serversBut() {
		must(t, ink.user(server).put("ink", server, []byte(server)))
		must(t, ink.user(server).expect("brand", "file", []byte("brand")))
		wantCode(t, "writing what it may read", "AccessDenied", ink.user(server).put("brand", "file", nil))
		wantCode(t, "reading another team's", "AccessDenied", ink.user(server).expect("moss", "file", nil))
	}
	chief := c.team("chief", "--admin")
	must(t, chief.user("s2").createBucket("more"))
	keys := ask[[]api.Key](c, "key", "list", "--bucket", "brand")
	if len(keys) != 2 || !keys[0].Admin || keys[1].AccessKey != ink.AccessKey || !slices.Equal(keys[1].Read, []string{"brand"}) {
		t.Errorf("the keys that can read brand are %+v", keys)
	}

	// The controller may get an order twice, even after the key has been revoked.
	repeat := func() string {
		key, err := c.operator.CreateKey(api.CreateKey{Token: 7, Name: "twice", Read: []string{"moss"}})
		must(t, err)
		return key.AccessKey
	}
	first, second := repeat(), repeat()
	ask[api.Revoked](c, "key", "revoke", first)
	if late := repeat(); second != first || late == first {
		t.Errorf("one order made %s and %s, and after the revocation %s", first, second, late)
	}

	link, err := s3.NewPresignClient(ink.user("s3").sdk).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("ink"), Key: aws.String("file")})
	must(t, err)
	follow, err := http.NewRequest(http.MethodGet, link.URL, nil)
	must(t, err)
	if status, body := send(follow); body != "ink" {
		t.Errorf("a presigned URL: %d %s", status, body)
	}
	finishSmall, finishLarge := ink.stalledPut("s2", "ink/small", 100), ink.stalledPut("s3", "ink/large", 3<<20)
	if r := c.revoke(ink); r.Name != "ink" || !r.Everywhere {
		t.Errorf("the revocation: %+v", r)
	}
	for _, server := range c.serversBut() {
		wantCode(t, "a revoked key", "InvalidAccessKeyId", ink.user(server).expect("ink", "file", nil))
	}
	if status, body := send(follow); status != http.StatusForbidden {
		t.Errorf("a URL that a revoked key signed: %d %s", status, body)
	}
	for key, answer := range map[string]string{"small": finishSmall(), "large": finishLarge()} {
		must(t, root.expect("ink", key, nil))
		if !strings.Contains(answer, "InvalidAccessKeyId") {
			t.Errorf("an upload that began before the revocation: %s", answer)
		}
	}

	for args, want := range map[string]string{
		"key revoke " + config.KeyID{Born: 1, Token: 1}.String(): "there is no key", "key revoke " + chief.SecretKey: "not an access key",
		"key create x": "--read", "key create x --write nones": `no bucket "nones"`, "key create x --admin --read ink": "combined",
		"quota ink --bytes 0": "or none", "quota nones --files 1": "no bucket", "usage inj": "no bucket",
	} {
		out, err := exec.Command(binary, append(strings.Fields(args), "--cluster", c.File)...).CombinedOutput()
		if text := string(out); err == nil || !strings.Contains(text, want) || strings.Count(text, "\n") != 1 || strings.Contains(text, chief.SecretKey) {
			t.Errorf("%s: %v, %q", args, err, out)
		}
	}
	c.expectNowhere(ink.SecretKey, chief.SecretKey)
	c.Stop()
	must(t, filepath.WalkDir(filepath.Dir(c.File), func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		held, err := os.ReadFile(path)
		held = append(held, c.decrypt(path, held)...)
		if bytes.Contains(held, []byte(ink.SecretKey)) || bytes.Contains(held, []byte(chief.SecretKey)) {
			t.Errorf("%s holds a secret key", path)
		}
		return err
	}))
}

// The front end has let the upload in, so only the coordinator can see that the name has changed hands.
func TestABucketNameDoesNotCarryRights(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root := c.user("s1")
	must(t, root.createBucket("designs"))
	former := c.team("former", "--write", "designs")
	finish := former.stalledPut("s2", "designs/cover", 100)
	must(t, root.deleteBucket("designs"))
	must(t, root.createBucket("designs"))
	must(t, root.put("designs", "cover", []byte("the new team's")))
	if answer := finish(); !strings.Contains(answer, "AccessDenied") {
		t.Errorf("the upload: %s", answer)
	}
	wantCode(t, "a read", "AccessDenied", former.user("s3").expect("designs", "cover", nil))
	must(t, root.expect("designs", "cover", []byte("the new team's")))
}

func TestRevocationReachesAServerThatWasCutOff(t *testing.T) {
	share(t)
	links := &network{t: t}
	c := startCluster(t, local.Options{Servers: 4, Adjust: links.adopt})
	must(t, c.user("s1").createBucket("ink"))
	revoked, kept := c.team("revoked", "--write", "ink"), c.team("kept", "--write", "ink")
	must(t, revoked.user("s4").put("ink", "file", []byte("text")))

	heal := links.partition(&cut{victim: "s4", pid: c.PID("s4"), deaf: true, mute: true})
	cutAt := time.Now()
	revoke := exec.Command(binary, "key", "revoke", revoked.AccessKey, "--cluster", c.File)
	out, err := revoke.CombinedOutput()
	if revoke.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), "Not confirmed by:  s4\n") {
		t.Errorf("the revocation: %s, %v", out, err)
	}
	// s4 could answer this from its own config.
	time.Sleep(time.Until(cutAt.Add(2 * time.Second)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if status, body := send(revoked.signed("s4", http.MethodGet, "ink?baton-routes", nil).WithContext(ctx)); status == http.StatusOK {
		t.Errorf("a server that is cut off honored the key: %s", body)
	}

	// Now only the other servers can tell it.
	c.kill(c.controls()...)
	heal()
	wantCode(t, "the first request after the cut", "InvalidAccessKeyId", revoked.user("s4").expect("ink", "file", nil))
	must(t, kept.user("s4").put("ink", "file", []byte("with no control plane")))
}

func TestKeysQuotasAndCORSOutliveFaults(t *testing.T) {
	share(t)
	c := startCluster(t, forgetful())
	root, body := c.user("s1"), content(1, 20<<10)
	must(t, root.createBucket("ink"))
	must(t, root.createBucket("moss"))
	_, err := root.sdk.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: aws.String("ink"), CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"https://ink.test"}, AllowedMethods: []string{"PUT"}}},
	}})
	must(t, err)
	ask[api.Quota](c, "quota", "ink", "--bytes", "100KiB")
	ink, revoked := c.team("ink", "--write", "ink"), c.team("revoked", "--write", "ink")
	c.revoke(revoked)
	for i := range 5 {
		must(t, ink.user("s1").put("ink", fmt.Sprint(i), body))
	}
	holdOn := func(when string, servers []string) {
		t.Helper()
		for _, server := range servers {
			u := ink.user(server)
			must(t, u.expect("ink", "0", body))
			wantCode(t, when+", past the quota", "QuotaExceeded", u.put("ink", "more", body))
			must(t, u.put("ink", "1", body))
			wantCode(t, when+", another team's", "AccessDenied", u.expect("moss", "0", nil))
			wantCode(t, when+", a revoked key", "InvalidAccessKeyId", revoked.user(server).expect("ink", "0", nil))
			for origin, want := range map[string]int{"https://ink.test": http.StatusOK, "https://moss.test": http.StatusForbidden} {
				preflight, err := http.NewRequest(http.MethodOptions, c.Process(server).Endpoint+"/ink/0", nil)
				must(t, err)
				preflight.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {"PUT"}}
				if status, text := send(preflight); status != want {
					t.Errorf("%s, a preflight from %s: %d %s", when, origin, status, text)
				}
			}
		}
	}

	victim := c.owners("ink")[0]
	plan := c.move(api.Move{Bucket: "ink", Replace: 3, In: 3 * time.Second})
	time.Sleep(time.Until(opening(plan).Add(-500 * time.Millisecond)))
	c.kill(victim)
	for until := plan.Start.Add(2 * time.Second); time.Now().Before(until); {
		holdOn("through a handover with an old owner dead", c.serversBut(victim))
	}
	c.wipe(victim)
	c.restart(victim)
	c.awaitComplete()
	holdOn("with an empty disk", c.serversBut())

	c.kill(c.controls()...)
	holdOn("with no control plane", c.serversBut())
	c.kill(c.serversBut()...)
	for _, name := range c.controls() {
		c.wipe(name)
	}
	c.restart(slices.Concat(c.controls(), c.serversBut())...)
	holdOn("after a restart of all, with the control plane rebuilt", c.serversBut())
	if keys := ask[[]api.Key](c, "key", "list"); len(keys) != 1 || keys[0].AccessKey != ink.AccessKey {
		t.Errorf("the keys are %+v", keys)
	}
}
