package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// heldUploads stores parts and completes uploads by way of a write to the backend.
type heldUploads struct {
	Multipart
	backend *hooked
}

func (h heldUploads) Resume(access.Caller, string, record.Upload) (upload.InProgress, error) {
	return h, nil
}

func (heldUploads) Headers() []record.Header { return nil }

func (h heldUploads) Stage(_ uint16, w object.Write) (object.Staged, error) {
	w.Bucket, w.Key = bucket, "part"
	return h.backend.Stage(access.Caller{}, w)
}

func (h heldUploads) Complete(_ access.Caller, c upload.Completion) (record.Record, error) {
	_, err := h.backend.Write(access.Caller{}, object.Write{Bucket: c.Bucket, Key: c.File, Abandoned: c.Abandoned})
	return record.Record{}, err
}

// dripping is a source that yields a byte now and then, and the rest once the client has heard from the server.
type dripping struct{ heard <-chan struct{} }

const drippingSize, drippingETag = 1000, "0123456789abcdef0123456789abcdef"

func (d dripping) SendTo(w blob.Sink) (int64, error) {
	for sent := range drippingSize {
		select {
		case <-d.heard:
			_, err := w.Write(make([]byte, drippingSize-sent))
			return drippingSize, err
		case <-time.After(transport.HeartbeatEvery / 100):
			if _, err := w.Write([]byte{0}); err != nil {
				return 0, err
			}
		}
	}
	return 0, errors.New("the client has heard nothing")
}

const completeBody = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>00</ETag></Part></CompleteMultipartUpload>"

// together runs subtests that mostly sleep, all at once even on two cores.
func together(t *testing.T) (run func(string, func(*testing.T)), wait func()) {
	var tests sync.WaitGroup
	return func(name string, test func(*testing.T)) { tests.Go(func() { t.Run(name, test) }) }, tests.Wait
}

// startDripping starts a server whose copies end with an outcome, once heard is closed.
func startDripping(t *testing.T, outcome error) (f *fixture, heard chan struct{}) {
	heard = make(chan struct{})
	return start(t, func(f *fixture) {
		f.backend.read = func(object.Read) (*object.File, error) {
			return fileOf(record.Record{Live: true, Size: drippingSize, Meta: record.Meta{ETag: drippingETag}}, dripping{heard}), nil
		}
		f.backend.write = f.backend.afterCommit(func(ballot record.Ballot, err error) (record.Ballot, error) {
			return ballot, cmp.Or(err, outcome)
		})
		f.multipart = heldUploads{backend: f.backend}
	}), heard
}

// The copy ends only once the client has heard from the server, so a silent server never finishes.
func TestALongCopyKeepsItsClientWaiting(t *testing.T) {
	run, wait := together(t)
	defer wait()
	for result, target := range map[string]string{"CopyObjectResult": "/files/copy", "CopyPartResult": "/files/copy?uploadId=id&partNumber=1"} {
		for name, outcome := range map[string]error{"stored": nil, "failed": coord.ErrFull} {
			run(result+"/"+name, func(t *testing.T) {
				f, heard := startDripping(t, outcome)
				response, err := f.server.Client().Do(f.signed(http.MethodPut, target, "", "X-Amz-Copy-Source: files/source"))
				close(heard)
				f.must(err)
				text, err := io.ReadAll(response.Body)
				f.must(response.Body.Close())
				document := strings.TrimSpace(strings.TrimPrefix(string(text), xml.Header))
				stored := err == nil && strings.HasPrefix(document, "<"+result)
				brokenOff := errors.Is(err, io.ErrUnexpectedEOF) && document == ""
				if response.StatusCode != http.StatusOK || outcome == nil && !stored || outcome != nil && !brokenOff {
					t.Errorf("got %s, %q and %v", response.Status, text, err)
				}
			})
		}
	}
}

func TestAnSDKLearnsTheOutcomeOfALongCopy(t *testing.T) {
	run, wait := together(t)
	defer wait()
	for name, outcome := range map[string]error{"stored": nil, "failed": coord.ErrFull} {
		run(name, func(t *testing.T) {
			f, heard := startDripping(t, outcome)
			client := sdk.New(f.sdk.Options(), func(o *sdk.Options) {
				o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
					defer close(heard)
					return f.server.Client().Do(r)
				})
			})
			out, err := client.CopyObject(t.Context(), &sdk.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/source")})
			if (err == nil) != (outcome == nil) || err == nil && len(*out.CopyObjectResult.ETag) < 32 {
				t.Errorf("got %+v and error %v", out, err)
			}
		})
	}
}

// Some clients take any 200 for success, and then delete the source.
func TestAStuckCopyOrCompleteGetsItsOwnStatus(t *testing.T) {
	run, wait := together(t)
	defer wait()
	for name, send := range map[string]func(*fixture) reply{
		"CopyObject": func(f *fixture) reply {
			return f.do(http.MethodPut, "/files/copy", "", "X-Amz-Copy-Source: files/source")
		},
		"UploadPartCopy": func(f *fixture) reply {
			return f.do(http.MethodPut, "/files/copy?uploadId=id&partNumber=1", "", "X-Amz-Copy-Source: files/source")
		},
		"Complete": func(f *fixture) reply { return f.do(http.MethodPost, "/files/copy?uploadId=id", completeBody) },
	} {
		run(name, func(t *testing.T) {
			f := start(t, func(f *fixture) {
				f.backend.write = func(w object.Write) (object.Staged, error) {
					if w.Key == "source" {
						return f.backend.Backend.Stage(access.Caller{}, w)
					}
					if w.Body != nil {
						_, _ = io.Copy(io.Discard, w.Body)
					}
					time.Sleep(transport.HeartbeatEvery * 3 / 2)
					return nil, coord.ErrUnavailable
				}
				f.multipart = heldUploads{backend: f.backend}
			})
			f.put("source", "content")
			if got := send(f); got.status != http.StatusServiceUnavailable {
				t.Errorf("got %d %s", got.status, got.body)
			}
		})
	}
}

// endless is a source that is never read to its end. It reports when its reader has stopped.
type endless struct{ began, stopped chan struct{} }

func (e endless) SendTo(w blob.Sink) (int64, error) {
	defer close(e.stopped)
	close(e.began)
	for {
		if _, err := io.WriteString(w, "x"); err != nil {
			return 0, err
		}
		time.Sleep(time.Millisecond)
	}
}

func TestACopyStopsWhenItsClientHasGone(t *testing.T) {
	source := endless{make(chan struct{}), make(chan struct{})}
	f := start(t, func(f *fixture) {
		f.backend.read = func(object.Read) (*object.File, error) {
			return fileOf(record.Record{Live: true, Size: 30_000}, source), nil
		}
	})
	conn := f.open(f.signed(http.MethodPut, "/files/copy", "", "X-Amz-Copy-Source: files/source"), 0)
	<-source.began
	f.must(conn.Close())
	select {
	case <-source.stopped:
	case <-time.After(20 * time.Second):
		t.Error("the source is still being read")
	}
}

// versionOfLongCopy copies into a bucket with versions for longer than a heartbeat takes. It returns what the answer says of
// the new version, and whether that has begun early.
func versionOfLongCopy(t *testing.T, silence time.Duration, headers ...string) (header, trailer string, early bool) {
	ends := make(chan struct{})
	end := sync.OnceFunc(func() { close(ends) })
	f := start(t, func(f *fixture) {
		f.limits.Silence = silence
		f.backend.read = func(object.Read) (*object.File, error) {
			if silence > transport.HeartbeatEvery && headers == nil { // any other client hears early, which ends the copy
				time.AfterFunc(2*transport.HeartbeatEvery, end)
			}
			return fileOf(record.Record{Live: true, Size: drippingSize, Meta: record.Meta{ETag: drippingETag}}, dripping{ends}), nil
		}
		f.backend.write = func(w object.Write) (object.Staged, error) {
			w.Made.ID = record.Ballot{Window: 1}
			return f.backend.Backend.Stage(access.Caller{}, w)
		}
	})
	f.backend.Change(func(c *config.Config) (d config.Delta) {
		d.ChangeOptions(c.BucketNamed(bucket), config.NotExported, func(o *config.Options) { o.Versioning = record.Enabled })
		return d
	})
	response, err := f.server.Client().Do(f.signed(http.MethodPut, "/files/copy", "", append(headers, "X-Amz-Copy-Source: files/source")...))
	end()
	if got := f.reply(response, err); !strings.Contains(got.body, "<CopyObjectResult") {
		t.Fatalf("got %d %s", got.status, got.body)
	}
	return response.Header.Get(versionHeader), response.Trailer.Get(versionHeader), response.ContentLength < 0
}

func TestALongCopyNamesItsVersion(t *testing.T) {
	run, wait := together(t)
	defer wait()
	run("in the header for a stock client", func(t *testing.T) {
		if header, _, _ := versionOfLongCopy(t, time.Minute); header == "" {
			t.Error("it names none")
		}
	})
	run("in a trailer for the Go client", func(t *testing.T) {
		if _, trailer, early := versionOfLongCopy(t, time.Minute, extension.ClusterHeader+": 1"); trailer == "" || !early {
			t.Errorf("it names %q, and has begun early: %t", trailer, early)
		}
	})
}
