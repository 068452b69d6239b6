package s3

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/changes"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

const bucket = "files"

// hooked is a backend whose calls a test can replace. It sets the hooks before it starts the server.
type hooked struct {
	*s3test.Backend
	write func(object.Write) (object.Staged, error)
	read  func(object.Read) (*object.File, error)
	work  func() coord.Work // may be nil
}

// afterCommit returns a hook that lets the backend do a write, and then passes on its result as change says.
func (h *hooked) afterCommit(change func(record.Ballot, error) (record.Ballot, error)) func(object.Write) (object.Staged, error) {
	return func(w object.Write) (object.Staged, error) {
		staged, err := h.Backend.Stage(access.Caller{}, w)
		return s3test.Staged(func(meta record.Meta) (record.Ballot, error) { return change(staged.Commit(meta)) }), err
	}
}

// fileOf returns a file whose every range is the same stream.
func fileOf(r record.Record, body blob.Stream) *object.File {
	return &object.File{Record: r, Opener: s3test.Opener(func(_, _ int64) blob.Stream { return body })}
}

func (h *hooked) Stage(_ access.Caller, w object.Write) (object.Staged, error) { return h.write(w) }
func (h *hooked) Write(_ access.Caller, w object.Write) (record.Ballot, error) {
	return s3test.Write(h.write, w, record.Meta{})
}

func (h *hooked) DeleteAll(c access.Caller, writes []object.Write) ([]record.Ballot, []error) {
	origins, errs := make([]record.Ballot, len(writes)), make([]error, len(writes))
	var all sync.WaitGroup
	for i, w := range writes {
		all.Go(func() { origins[i], errs[i] = h.Write(c, w) })
	}
	all.Wait()
	return origins, errs
}

func (h *hooked) Read(_ access.Caller, r object.Read) (*object.File, error) { return h.read(r) }

func (h *hooked) FindWork(c access.Caller, bucket, key string, id record.WriteID) (coord.Work, error) {
	if h.work != nil {
		return h.work(), nil
	}
	return h.Backend.FindWork(c, bucket, key, id)
}

// fixture is a front end with one empty bucket.
type fixture struct {
	logCrowded func() bool
	testing.TB
	backend *hooked
	limits  transport.Limits
	secure  bool
	log     *slog.Logger
	region  string
	spool   *spool.Spool
	// multipart is nil unless a test brings its own.
	multipart      Multipart
	reservationKey []byte
	next           *NextSecret
	accessLog      func(any)

	server  *httptest.Server
	keyring *sigv4.Keyring
	token   string // of a session
	sdk     *sdk.Client
}

func start(t testing.TB, adjust ...func(*fixture)) *fixture {
	backend := s3test.NewBackend("http://s1.test", "http://s2.test", "http://s3.test")
	f := &fixture{TB: t, backend: &hooked{Backend: backend}, limits: transport.DefaultLimits(nil), log: slog.New(slog.DiscardHandler)}
	f.backend.write = func(w object.Write) (object.Staged, error) { return backend.Stage(access.Caller{}, w) }
	f.backend.read = func(r object.Read) (*object.File, error) { return backend.Read(access.Caller{}, r) }
	f.reservationKey = []byte("key")
	f.must(backend.CreateBucket(access.Caller{}, bucket))
	var err error
	f.spool, err = spool.Open(t.TempDir())
	f.must(err)
	opened := f.spool
	t.Cleanup(func() { _ = opened.Close() })
	for _, a := range adjust {
		a(f)
	}
	keys := sigv4.Credentials{AccessKey: "access", SecretKey: "secret"}
	f.keyring, f.server = sigv4.NewKeyring(keys), httptest.NewUnstartedServer(nil)
	f.server.Config = newServer(Options{
		Backend: f.backend, Multipart: f.multipart, Credentials: keys, ReservationKey: f.reservationKey, Next: f.next, Now: time.Now, Log: f.log,
		Region: f.region, LogCrowded: f.logCrowded, Spool: f.spool, SecretOf: secrets, AccessLog: f.accessLog,
		Delays: func(time.Duration) string { return "s2 1s reading records" },
		// With no cluster behind it, the change feed gets only as far as refusing a key.
		Changes: changes.New(coord.New(coord.Options{Now: time.Now}), nil),
	}, f.limits)
	f.server.Listener = Corkable(f.server.Listener)
	if f.secure {
		f.server.StartTLS()
	} else {
		f.server.Start()
	}
	t.Cleanup(f.server.Close)
	f.server.Client().Transport.(*http.Transport).DisableCompression = true
	f.sdk = sdk.New(sdk.Options{
		BaseEndpoint: &f.server.URL, UsePathStyle: true, Region: sigv4.Region, HTTPClient: f.server.Client(), Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(keys.AccessKey, keys.SecretKey, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	return f
}

// secrets are those of a cluster that has been rotated once.
var secrets = map[uint64]func(string) string{0: secretOf, newerSecret: func(accessKey string) string { return "newer " + secretOf(accessKey) }}

const newerSecret = 7

func secretOf(accessKey string) string { return "secret of " + accessKey }

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func sdkCode(err error) string {
	if e, ok := errors.AsType[smithy.APIError](err); ok {
		return e.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// signed builds a request. Each header is "Name: value".
func (f *fixture) signed(method, target, body string, headers ...string) *http.Request {
	f.Helper()
	r, err := http.NewRequest(method, f.server.URL+target, strings.NewReader(body))
	f.must(err)
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		r.Header.Add(name, value)
	}
	if f.token != "" {
		r.Header.Set(sigv4.TokenHeader, f.token)
	}
	f.must(f.keyring.Sign(r, time.Now()))
	return r
}

type reply struct {
	status     int
	header     http.Header
	body, code string
}

func (f *fixture) reply(response *http.Response, err error) reply {
	f.Helper()
	f.must(err)
	body, err := io.ReadAll(response.Body)
	f.must(errors.Join(err, response.Body.Close()))
	var document struct{ Code string }
	if response.StatusCode >= 400 && len(body) > 0 {
		f.must(xml.Unmarshal(body, &document))
	}
	return reply{response.StatusCode, response.Header, string(body), document.Code}
}

func (f *fixture) do(method, target, body string, headers ...string) reply {
	f.Helper()
	return f.reply(f.server.Client().Do(f.signed(method, target, body, headers...)))
}

func (f *fixture) put(key, body string, headers ...string) reply {
	f.Helper()
	r := f.do(http.MethodPut, "/"+bucket+"/"+sigv4.EscapePath(key), body, headers...)
	if r.status != http.StatusOK {
		f.Fatalf("PUT %q: %d %s", key, r.status, r.body)
	}
	return r
}

// holds checks a file's content. An empty want means that there is no file.
func (f *fixture) holds(key, want string) {
	f.Helper()
	if r := f.do(http.MethodGet, "/"+bucket+"/"+key, ""); want == "" && r.code != "NoSuchKey" || want != "" && r.body != want {
		f.Errorf("%s holds %d %.60q, want %.60q", key, r.status, r.body, want)
	}
}

// socket is a connection on which a test sends a request at its own pace.
type socket struct {
	*net.TCPConn
	f         *fixture
	responses *bufio.Reader
}

// open sends all of a request but its last withheld bytes.
func (f *fixture) open(r *http.Request, withheld int) *socket {
	f.Helper()
	conn, err := net.Dial("tcp", f.server.Listener.Addr().String())
	f.must(err)
	f.Cleanup(func() { _ = conn.Close() })
	f.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	var wire bytes.Buffer
	f.must(r.Write(&wire))
	_, err = conn.Write(wire.Bytes()[:wire.Len()-withheld])
	f.must(err)
	return &socket{conn.(*net.TCPConn), f, bufio.NewReader(conn)}
}

func (s *socket) reply() reply {
	s.f.Helper()
	return s.f.reply(http.ReadResponse(s.responses, nil))
}

// occupy takes so many places of a budget, for as many teams.
func (f *fixture) occupy(b *budget.Budget, places int64) {
	for team := range places {
		_, err := b.Await(f.Context(), fmt.Sprint("team", team), 1)
		f.must(err)
	}
}
