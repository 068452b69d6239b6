package s3

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// heldUploads stores parts and completes uploads by way of a write to the backend.
type heldUploads struct {
	Multipart
	backend *hooked
}

func (h heldUploads) WritePart(bucket string, _ record.Upload, _ uint16, prepare func([]record.Header) (object.Write, error)) error {
	w, err := prepare(nil)
	if err == nil {
		w.Bucket, w.Key = bucket, "part"
		_, err = h.backend.Write(w)
	}
	return err
}

func (h heldUploads) Complete(c object.Completion) (record.Record, error) {
	_, err := h.backend.Write(object.Write{Bucket: c.Bucket, Key: c.File, Abandoned: c.Abandoned})
	return record.Record{}, err
}

// The work ends only once the client has heard from the server, so a silent server never finishes.
func TestALongCopyOrCompleteKeepsItsClientWaiting(t *testing.T) {
	name, key, source, id := new(bucket), new("copy"), new(bucket+"/source"), new("id")
	calls := map[string]func(*sdk.Client) (etag *string, err error){
		"CopyObject": func(c *sdk.Client) (*string, error) {
			out, err := c.CopyObject(t.Context(), &sdk.CopyObjectInput{Bucket: name, Key: key, CopySource: source})
			if err != nil {
				return nil, err
			}
			return out.CopyObjectResult.ETag, nil
		},
		"UploadPartCopy": func(c *sdk.Client) (*string, error) {
			out, err := c.UploadPartCopy(t.Context(), &sdk.UploadPartCopyInput{Bucket: name, Key: key, CopySource: source, UploadId: id, PartNumber: new(int32(1))})
			if err != nil {
				return nil, err
			}
			return out.CopyPartResult.ETag, nil
		},
		"Complete": func(c *sdk.Client) (*string, error) {
			parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new("00")}}}
			out, err := c.CompleteMultipartUpload(t.Context(), &sdk.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: id, MultipartUpload: parts})
			if err != nil {
				return nil, err
			}
			return out.ETag, nil
		},
	}
	var tests sync.WaitGroup // they mostly sleep, so they all run at once even on two cores
	defer tests.Wait()
	for call, send := range calls {
		for code, outcome := range map[string]error{"": nil, "InsufficientStorage": coord.ErrFull} {
			tests.Go(func() {
				t.Run(call+"/"+code, func(t *testing.T) {
					heard := make(chan struct{})
					f := start(t, func(f *fixture) {
						f.backend.write = func(w object.Write) (record.Version, error) {
							if w.Key == "source" {
								return f.backend.Backend.Write(w)
							}
							select {
							case <-heard:
							case <-time.After(10 * heartbeatEvery):
								return record.Version{}, errors.New("the client has heard nothing")
							}
							if outcome != nil {
								return record.Version{}, outcome
							}
							return f.backend.Backend.Write(w)
						}
						f.multipart = heldUploads{backend: f.backend}
					})
					f.put("source", "content")
					etag, err := send(sdk.New(f.sdk.Options(), func(o *sdk.Options) {
						o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
							defer close(heard)
							return f.server.Client().Do(r)
						})
					}))
					if sdkCode(err) != code || err == nil && len(*etag) < 32 {
						t.Errorf("got ETag %v and error %v", etag, err)
					}
				})
			})
		}
	}
}

// endless is a source that is never read to its end. It reports when its reader has stopped.
type endless struct{ began, stopped chan struct{} }

func (e endless) WriteTo(w io.Writer) (int64, error) {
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
		f.backend.read = func(r object.Read) (*object.File, error) {
			file := &object.File{Record: record.Record{Live: true, Size: 30_000}, Body: source}
			r.Range(&file.Record)
			return file, nil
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
