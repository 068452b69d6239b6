// App is an application of the Go client. It makes the calls that the kit's workers ask for over a Unix socket,
// each as one call of aws-sdk-go-v2 or of an http.Client, and reports what its caller would learn.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/client"
)

// An order and a report are each a line of JSON, and then Size bytes.
type order struct {
	Method, Bucket, Key   string
	Query, Headers        map[string]string
	Size                  int
	Timeout, Trickle, Sip float64 // seconds
	Body                  string  // "file", "seeker" or "stream"
	Checksum              string
	Bare                  bool // as an http.RoundTripper, with no SDK
}

type report struct {
	Status        int // of the last response, or 0
	Headers       http.Header
	Size          int
	Error         string
	Indeterminate bool
	Torn          bool
	body          bytes.Buffer
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() { // SOCKET ACCESS SECRET ENDPOINTS [CA]
	options := client.Options{AccessKey: os.Args[2], SecretKey: os.Args[3], Endpoints: strings.Split(os.Args[4], ",")}
	if len(os.Args) > 5 {
		pem, err := os.ReadFile(os.Args[5])
		must(err)
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLS.RootCAs.AppendCertsFromPEM(pem)
	}
	c, err := client.New(options)
	must(err)
	files := s3.New(s3.Options{}, c.Configure)
	listener, err := net.Listen("unix", os.Args[1])
	must(err)
	for {
		conn, err := listener.Accept()
		must(err)
		go serve(conn, c, files)
	}
}

func serve(conn net.Conn, c *client.Client, files *s3.Client) {
	defer conn.Close()
	in := bufio.NewReader(conn)
	for {
		line, err := in.ReadBytes('\n')
		if err != nil {
			return
		}
		var o order
		must(json.Unmarshal(line, &o))
		content := make([]byte, o.Size)
		_, err = io.ReadFull(in, content)
		must(err)
		var r report
		ctx, cancel := context.WithTimeout(context.Background(), seconds(o.Timeout))
		if o.Bare {
			err = o.bare(ctx, c, content, &r)
		} else {
			err = o.sdk(ctx, files, content, &r)
			clear(content) // a caller may reuse its buffer
		}
		cancel()
		if err != nil {
			r.Error, r.Indeterminate = err.Error(), errors.Is(err, client.ErrIndeterminate)
		}
		r.Size = r.body.Len()
		_ = json.NewEncoder(conn).Encode(&r)
		_, _ = r.body.WriteTo(conn)
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// slow yields a tenth of its bytes after each pause.
type slow struct {
	io.ReadSeeker
	pause      time.Duration
	step, left int
}

func (s *slow) Read(p []byte) (int, error) {
	if s.left == 0 {
		time.Sleep(s.pause)
		s.left = s.step
	}
	n, err := s.ReadSeeker.Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

func (o *order) reader(content []byte) io.Reader {
	var body io.ReadSeeker = bytes.NewReader(content)
	if o.Trickle > 0 {
		body = &slow{ReadSeeker: body, pause: seconds(o.Trickle / 10), step: len(content)/10 + 1}
	}
	switch {
	case len(content) == 0:
	case o.Body == "seeker":
		return struct{ io.ReadSeeker }{body}
	case o.Body == "stream":
		return struct{ io.Reader }{body}
	}
	return body
}

func (o *order) query() string {
	values := url.Values{}
	for name, value := range o.Query {
		values.Set(name, value)
	}
	return strings.ReplaceAll(values.Encode(), "+", "%20")
}

func (o *order) download(body io.ReadCloser, size int64, to io.Writer, r *report) error {
	defer body.Close()
	for {
		time.Sleep(seconds(o.Sip / 20))
		if _, err := io.CopyN(to, body, max(size/20+1, 4096)); err == io.EOF {
			return nil
		} else if err != nil {
			r.Torn = true
			return err
		}
	}
}

func (o *order) bare(ctx context.Context, c *client.Client, content []byte, r *report) error {
	target := url.URL{Scheme: "http", Host: "baton", Path: strings.TrimSuffix("/"+o.Bucket+"/"+o.Key, "/"), RawQuery: o.query()}
	request, err := http.NewRequestWithContext(ctx, o.Method, target.String(), o.reader(content))
	must(err)
	request.ContentLength = int64(len(content))
	for name, value := range o.Headers {
		request.Header.Set(name, value)
	}
	response, err := (&http.Client{Transport: c}).Do(request)
	if err != nil {
		return err
	}
	r.Status, r.Headers = response.StatusCode, response.Header
	return o.download(response.Body, response.ContentLength, &r.body, r)
}

// sdk runs the SDK's own operation, with its signing, checksums and retries. The worker's query, headers and XML replace
// the serialized ones, and the last response is copied as the SDK reads it.
func (o *order) sdk(ctx context.Context, files *s3.Client, content []byte, r *report) (err error) {
	has := func(name string) bool { _, ok := o.Query[name]; return ok }
	source, copies := o.Headers["x-amz-copy-source"]
	uploads := o.Method == "PUT" && o.Key != "" && !copies && !has("tagging")
	fill := middleware.SerializeMiddlewareFunc("KitFill", func(ctx context.Context, in middleware.SerializeInput, next middleware.SerializeHandler) (middleware.SerializeOutput, middleware.Metadata, error) {
		request := in.Request.(*smithyhttp.Request)
		request.URL.RawQuery = o.query()
		for name, value := range o.Headers {
			request.Header.Set(name, value)
		}
		if !uploads && len(content) > 0 {
			in.Request, _ = request.SetStream(bytes.NewReader(content))
		}
		return next.HandleSerialize(ctx, in)
	})
	watch := func(options *s3.Options) {
		inner := options.HTTPClient
		options.APIOptions = append(options.APIOptions, func(s *middleware.Stack) error { return s.Serialize.Add(fill, middleware.After) })
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			*r = report{}
			response, err := inner.Do(request)
			if err == nil {
				r.Status, r.Headers = response.StatusCode, response.Header
				response.Body = struct {
					io.Reader
					io.Closer
				}{io.TeeReader(response.Body, &r.body), response.Body}
			}
			return response, err
		})
	}
	b, k, upload, part, sum := &o.Bucket, &o.Key, new(o.Query["uploadId"]), new(int32(1)), types.ChecksumAlgorithm(o.Checksum)
	kind := o.Method
	if o.Key == "" {
		kind += " bucket"
	}
	for _, name := range []string{"tagging", "uploads", "uploadId", "delete", "versioning", "versions", "list-type"} {
		if has(name) {
			kind += " " + name
		}
	}
	if copies {
		kind += " copy"
	}
	switch kind {
	case "GET":
		var out *s3.GetObjectOutput
		if out, err = files.GetObject(ctx, &s3.GetObjectInput{Bucket: b, Key: k, ChecksumMode: types.ChecksumModeEnabled}, watch); err == nil {
			err = o.download(out.Body, *out.ContentLength, io.Discard, r)
		}
	case "HEAD":
		_, err = files.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b, Key: k}, watch)
	case "PUT":
		_, err = files.PutObject(ctx, &s3.PutObjectInput{Bucket: b, Key: k, Body: o.reader(content), ContentLength: new(int64(o.Size)), ChecksumAlgorithm: sum}, watch)
	case "PUT copy":
		_, err = files.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b, Key: k, CopySource: &source}, watch)
	case "DELETE":
		_, err = files.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b, Key: k}, watch)
	case "GET tagging":
		_, err = files.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: b, Key: k}, watch)
	case "PUT tagging":
		_, err = files.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: b, Key: k, Tagging: &types.Tagging{TagSet: []types.Tag{}}}, watch)
	case "DELETE tagging":
		_, err = files.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: b, Key: k}, watch)
	case "POST uploads":
		_, err = files.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b, Key: k}, watch)
	case "PUT uploadId":
		_, err = files.UploadPart(ctx, &s3.UploadPartInput{Bucket: b, Key: k, UploadId: upload, PartNumber: part, Body: o.reader(content), ContentLength: new(int64(o.Size))}, watch)
	case "PUT uploadId copy":
		_, err = files.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: b, Key: k, UploadId: upload, PartNumber: part, CopySource: &source}, watch)
	case "POST uploadId":
		_, err = files.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: b, Key: k, UploadId: upload}, watch)
	case "DELETE uploadId":
		_, err = files.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: b, Key: k, UploadId: upload}, watch)
	case "GET uploadId":
		_, err = files.ListParts(ctx, &s3.ListPartsInput{Bucket: b, Key: k, UploadId: upload}, watch)
	case "GET bucket uploads":
		_, err = files.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: b}, watch)
	case "GET bucket":
		_, err = files.ListObjects(ctx, &s3.ListObjectsInput{Bucket: b}, watch)
	case "GET bucket list-type":
		_, err = files.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: b}, watch)
	case "GET bucket versions":
		_, err = files.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: b}, watch)
	case "POST bucket delete":
		_, err = files.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: b, Delete: &types.Delete{Objects: []types.ObjectIdentifier{}}}, watch)
	case "PUT bucket versioning":
		_, err = files.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: b, VersioningConfiguration: &types.VersioningConfiguration{}}, watch)
	case "PUT bucket":
		_, err = files.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: b}, watch)
	case "DELETE bucket":
		_, err = files.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: b}, watch)
	case "HEAD bucket":
		_, err = files.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: b}, watch)
	default:
		log.Fatal("no operation for ", kind)
	}
	return err
}
