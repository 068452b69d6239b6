package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	front "baton.example/baton/internal/s3"
)

// policyAllowing returns one that has some actions on a pattern of BUCKET/KEY.
func policyAllowing(resource string, actions ...string) string {
	return fmt.Sprintf(`{"Statement": {"Effect": "Allow", "Action": ["%s"], "Resource": %q}}`, strings.Join(actions, `", "`), "arn:aws:s3:::"+resource)
}

// assumeRole calls the user's own endpoint. The policy may be empty.
func (u user) assumeRole(policy string) (aws.Credentials, error) {
	o := u.sdk.Options()
	out, err := sts.New(sts.Options{
		BaseEndpoint: o.BaseEndpoint, Region: o.Region, Credentials: o.Credentials, HTTPClient: o.HTTPClient, Retryer: aws.NopRetryer{},
	}).AssumeRole(u.ctx, &sts.AssumeRoleInput{RoleArn: new("arn:aws:iam::000000000000:role/app"), RoleSessionName: new("ann"), Policy: optional(policy)})
	if err != nil {
		return aws.Credentials{}, err
	}
	c := out.Credentials
	return aws.Credentials{AccessKeyID: *c.AccessKeyId, SecretAccessKey: *c.SecretAccessKey, SessionToken: *c.SessionToken, Expires: *c.Expiration}, nil
}

func (c *cluster) beginSession(server, policy string) aws.Credentials {
	c.t.Helper()
	session, err := c.user(server).assumeRole(policy)
	must(c.t, err)
	return session
}

// in returns a user of the same endpoint who has a session. The SDK believes that it never expires.
func (u user) in(session aws.Credentials) user {
	return user{ctx: u.ctx, sdk: s3.New(u.sdk.Options(), func(o *s3.Options) {
		o.Credentials = credentials.NewStaticCredentialsProvider(session.AccessKeyID, session.SecretAccessKey, session.SessionToken)
	})}
}

// routedIn returns the Go client of a session. The transport may be nil.
func (c *cluster) routedIn(session aws.Credentials, transport http.RoundTripper) (user, *client.Client) {
	routing, err := client.New(client.Options{
		Endpoints: c.Endpoints(), Transport: transport,
		AccessKey: session.AccessKeyID, SecretKey: session.SecretAccessKey, SessionToken: session.SessionToken,
	})
	must(c.t, err)
	c.t.Cleanup(routing.Close)
	return user{ctx: c.t.Context(), sdk: s3.New(s3.Options{}, routing.Configure)}, routing
}

// putInSignedChunks uploads as the SDK for Java does without TLS.
func (c *cluster) putInSignedChunks(session aws.Credentials, server, path string, body []byte, chunkBytes int) (int, string) {
	const form, line = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "%x;chunk-signature=%064x\r\n%s\r\n"
	ctx, now, chunks := c.t.Context(), time.Now(), append(slices.Collect(slices.Chunk(body, chunkBytes)), nil)
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, c.Process(server).Endpoint+"/"+path, nil)
	must(c.t, err)
	for _, chunk := range chunks {
		r.ContentLength += int64(len(fmt.Sprintf(line, len(chunk), 0, chunk)))
	}
	r.Header.Set("X-Amz-Content-Sha256", form)
	r.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(len(body)))
	must(c.t, v4.NewSigner().SignHTTP(ctx, session, r, form, "s3", "us-east-1", now))
	seed, err := v4.GetSignedRequestSignature(r)
	must(c.t, err)
	signer, encoded := v4.NewStreamSigner(session, "s3", "us-east-1", seed), new(bytes.Buffer)
	for _, chunk := range chunks {
		signature, err := signer.GetSignature(ctx, nil, chunk, now)
		must(c.t, err)
		fmt.Fprintf(encoded, line, len(chunk), signature, chunk)
	}
	r.Body = io.NopCloser(encoded)
	return send(r)
}

func TestASessionWorksAtEveryDoorWithNoControlPlane(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, AccessLog: true})
	root, gateway, large := c.user("s1"), c.addGateway(), content(1, 1_500_000)
	must(t, errors.Join(root.createBucket("ink"), root.enableVersioning("ink"), root.put("ink", "bob/a", []byte("text"))))
	app := c.team("app", "--write", "ink", "--no-destroy")
	var secrets []string
	use := func(door string) {
		session := app.beginSession(door, policyAllowing("ink/ann/*", "s3:GetObject", "s3:PutObject", "s3:Delete*"))
		secrets = append(secrets, session.SecretAccessKey, session.SessionToken)
		routed, routing := c.routedIn(session, nil)
		for _, u := range []user{c.user(door).in(session), routed} {
			id, err := u.putVersion("ink", "ann/a", large)
			must(t, errors.Join(err, u.expect("ink", "ann/a", large), u.delete("ink", "ann/a")))
			wantCode(t, "removing a version against the parent's --no-destroy", "AccessDenied", u.removeVersion("ink", "ann/a", id))
			wantCode(t, "a write outside the policy", "AccessDenied", u.put("ink", "bob/a", large))
			wantCode(t, "a read outside the policy", "AccessDenied", u.expect("ink", "bob/a", []byte("text")))
		}
		c.eventually(func() error {
			if err := routed.put("ink", "ann/b", []byte("text")); err != nil || routing.Stats().Routed > 0 {
				return err
			}
			return errors.New("the Go client has got no routes")
		})
		status, answer := c.putInSignedChunks(session, door, "ink/ann/chunks", large, 64<<10)
		same(t, "the status of signed chunks, with "+answer, status, http.StatusOK)
		must(t, root.expect("ink", "ann/chunks", large))
		_, err := c.user(door).in(session).assumeRole("")
		wantCode(t, "a session's session", "AccessDenied", err)
	}
	use("s2")
	if calls := ask[[]api.TracedCall](c, "trace"); !slices.ContainsFunc(calls, func(call api.TracedCall) bool { return call.Session == "ann" }) {
		t.Errorf("no call names the session: %+v", calls)
	}
	c.kill(c.controls()...)
	use(gateway)
	for _, operation := range []string{"AssumeRole", "PutObject"} {
		c.eventually(func() error {
			if !slices.ContainsFunc(c.accessLog(), func(l front.Access) bool {
				return l.Operation == operation && l.Session == "ann" && l.AccessKey == app.AccessKey && l.Gateway != "" && l.Status == http.StatusOK
			}) {
				return errors.New("the access log lacks the session's " + operation)
			}
			return nil
		})
	}
	lines, err := json.Marshal(c.accessLog())
	must(t, err)
	for _, p := range c.Servers {
		same(t, "logs with a session's secrets", len(c.filesWith(p.Log, secrets...)), 0)
	}
	same(t, "whether the access log has them", slices.ContainsFunc(secrets, func(s string) bool { return bytes.Contains(lines, []byte(s)) }), false)

	must(t, c.Pause("s1"))
	for range 6 {
		app.beginSession(gateway, "")
	}
	must(t, c.Resume("s1"))
}

func TestASessionsDownloadGoesOnThoughItMayNameNoVersion(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, first := c.user("s1"), content(1, 1_500_000)
	must(t, errors.Join(root.createBucket("ink"), root.enableVersioning("ink"), root.put("ink", "a", first)))
	link := severable{make(chan struct{})}
	u, _ := c.routedIn(c.team("app", "--read", "ink").beginSession("s1", policyAllowing("ink/a", "s3:GetObject")), link)
	file, err := u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: new("ink"), Key: new("a")})
	must(t, errors.Join(err, root.put("ink", "a", []byte("later"))))
	close(link.severed)
	if got, err := io.ReadAll(file.Body); err != nil || !bytes.Equal(got, first) {
		t.Errorf("%d bytes came, and %v", len(got), err)
	}
	must(t, file.Body.Close())
	_, err = u.sdk.GetObject(u.ctx, &s3.GetObjectInput{Bucket: new("ink"), Key: new("a"), VersionId: file.VersionId})
	wantCode(t, "a read of that version", "AccessDenied", err)
}

func TestASessionEndsWithItsParentWhateverOneClockSays(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, gateway := c.user("s1"), c.addGateway()
	must(t, errors.Join(root.createBucket("ink"), root.put("ink", "a", []byte("text"))))
	c.restartWithClock("s2", "-1h")
	c.restartWithClock("s3", "+1h")
	app := c.team("app", "--read", "ink")
	asked := time.Now()
	ofRevoked := app.beginSession("s3", "")
	wantDuring(t, "an hour before the session's end", ofRevoked.Expires.Add(-time.Hour), asked)
	must(t, c.user("s2").in(ofRevoked).expect("ink", "a", []byte("text")))
	c.revoke(app)
	c.team("app", "--read", "ink")

	brief := c.team("brief", "--write", "ink", "--expires", "10s").beginSession("s3", "")
	time.Sleep(time.Until(brief.Expires))
	for _, door := range []string{"s1", "s2", "s3", gateway} {
		wantCode(t, "a session of a revoked key", "InvalidAccessKeyId", c.user(door).in(ofRevoked).expect("ink", "a", []byte("text")))
		u := c.user(door).in(brief)
		c.eventually(func() error { return outcome(u.expect("ink", "a", []byte("text")), "ExpiredToken") })
	}
	for _, door := range []string{"s2", gateway} {
		wantCode(t, "an expired session's upload", "ExpiredToken", c.user(door).in(brief).put("ink", "a", content(1, 3<<20)))
	}
}

func TestASessionFollowsItsKeyToTheStandbyAndThroughARestore(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	root := east.user("s1")
	must(t, errors.Join(root.createBucket("ink"), root.put("ink", "a", []byte("text")), root.put("ink", "b", []byte("text"))))
	app := east.team("app", "--write", "ink")
	session := app.beginSession("s1", policyAllowing("ink/a", "s3:GetObject"))
	worker := west.startWorker(east)
	west.awaitCurrent()
	wantCode(t, "a read at the standby", extension.StandbyCode, west.user("s1").in(session).expect("ink", "a", []byte("text")))
	_, err := west.as(keyPair{app.AccessKey, app.SecretKey}).user("s1").assumeRole("")
	wantCode(t, "AssumeRole at the standby", extension.StandbyCode, err)

	east.handOverTo(west, worker)
	vault := startVault(t)
	snapshot, next := west.backUpTo(vault).Snapshot, west.successor()
	ask[backup.Restored](next, "backup", "restore", snapshot, vault)
	for _, c := range []*cluster{west.cluster, next} {
		u := c.user("s2").in(session)
		must(t, u.expect("ink", "a", []byte("text")))
		wantCode(t, "a read outside the policy", "AccessDenied", u.expect("ink", "b", []byte("text")))
	}
}
