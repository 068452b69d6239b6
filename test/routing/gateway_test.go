package routing

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
	frontend "baton.example/baton/internal/s3"
)

// newGateway returns a gateway whose own key may do anything. Its client has the options of the cluster's.
func (c *cluster) newGateway(memory int64) *gateway.Gateway {
	return c.newGatewayOn(sharedBy(c.newKey(true)), memory)
}

func (c *cluster) newGatewayOn(transport http.RoundTripper, memory int64) *gateway.Gateway {
	options := c.options
	options.Transport = transport
	routing, err := client.New(options)
	c.must(err)
	c.Cleanup(routing.Close)
	_, err = s3.New(s3.Options{}, routing.Configure).HeadBucket(c.Context(), &s3.HeadBucketInput{Bucket: new(bucket)})
	c.must(err)
	c.eventually("routes are fetched", func() bool { return routing.Stats().Fetches > 0 })
	g, err := gateway.New(gateway.Options{Client: routing, Memory: memory, Log: slog.New(slog.DiscardHandler)})
	c.must(err)
	return g
}

func (c *cluster) startGateway(memory int64) (_ *gateway.Gateway, url string) {
	g := c.newGateway(memory)
	return g, c.serve(g)
}

func (c *cluster) serve(g *gateway.Gateway) (url string) {
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = g.Server(), frontend.Corkable(server.Listener)
	server.Start()
	c.Cleanup(server.Close)
	return server.URL
}

// stock returns an SDK that never retries, behind a new gateway.
func (c *cluster) stock(memory int64) (sdk *s3.Client, url string) {
	_, url = c.startGateway(memory)
	return s3.New(s3.Options{
		BaseEndpoint: &url, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider("access", "secret", ""),
	}), url
}

func crc32Of(content string) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(content))))
}

func (c *cluster) putThroughGateway(memory int64, content string) error {
	sdk, _ := c.stock(memory)
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader(content)}
	_, err := sdk.PutObject(c.Context(), in)
	return err
}

func TestAGatewaysAttemptsTakeEffectOnce(t *testing.T) {
	c := startWithoutHedges(t)
	c.injectFirst(1, http.MethodPut, func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		defer func() { _ = c.put("k", strings.NewReader("second")) }()
		loseTheAnswer(id, w, r, front)
	})
	c.must(c.putThroughGateway(gateway.MaxKept, "first"))
	c.holds("k", "second")
}

func TestAGatewayWithNoRoomStreamsAndAdmitsItsDoubt(t *testing.T) {
	c := startWithoutHedges(t)
	c.injectFirst(1, http.MethodPut, loseTheAnswer)
	err := c.putThroughGateway(0, "new")
	if sent := c.arrived(http.MethodPut); !strings.Contains(fmt.Sprint(err), "StatusCode: 500") || len(sent) != 1 {
		t.Errorf("%v after %+v", err, sent)
	}
	c.holds("k", "new")
}

func TestAGatewayWritesToAServerThatCannotReserveByTheHead(t *testing.T) {
	c := startWithoutHedges(t)
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		r.Header.Del(extension.SignedAsHeader)
		front.ServeHTTP(w, r)
	})
	c.must(c.putThroughGateway(gateway.MaxKept, "new"))
	if sent := c.arrived(http.MethodPut); len(sent) != 1 || sent[0].token != "" {
		t.Errorf("the servers got %+v", sent)
	}
	c.holds("k", "new")
}

func TestAGatewaysReservationWritesNothing(t *testing.T) {
	c := startWithoutHedges(t)
	c.injectFirst(len(c.servers), http.MethodPut, answer(http.StatusServiceUnavailable))
	err := c.putThroughGateway(gateway.MaxKept, "")
	if !strings.Contains(fmt.Sprint(err), "StatusCode: 503") || c.arrived(http.MethodPut)[0].token == "" {
		t.Errorf("%v after %+v", err, c.arrived(http.MethodPut))
	}
	c.holds("k", "old")
}

func TestAGatewayLendsNobodyItsKey(t *testing.T) {
	c := start(t)
	_, url := c.stock(gateway.MaxKept)
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		r, err := http.NewRequestWithContext(t.Context(), method, url+"/"+bucket+"/k", nil)
		c.must(err)
		response, err := http.DefaultClient.Do(r)
		c.must(err)
		c.must(response.Body.Close())
		if response.StatusCode != http.StatusForbidden {
			t.Errorf("an unsigned %s got %s", method, response.Status)
		}
	}
	c.holds("k", "old")
}

func TestAGatewayResumesADownloadOfTheSameContentOnly(t *testing.T) {
	content := strings.Repeat("0123456789a", smallDownload/4)
	for name, test := range map[string]struct {
		signedRange *string
		want        string // empty if the file is replaced meanwhile
	}{"whole": {nil, content}, "a signed range": {new("bytes=7-"), content[7:]}, "replaced": {}} {
		onBothPaths(t, name, func(t *testing.T, c *cluster) {
			c.must(c.put("k", strings.NewReader(content)))
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if r.Method != http.MethodGet || r.URL.Path != "/"+bucket+"/k" || len(c.arrived(r.Method)) > 1 {
					front.ServeHTTP(w, r)
					return
				}
				whole := httptest.NewRecorder()
				front.ServeHTTP(whole, r)
				if test.want == "" {
					_ = c.put("k", strings.NewReader(strings.ToUpper(content)))
				}
				c.skip(time.Hour) // so the signature has expired
				maps.Copy(w.Header(), whole.Header())
				w.WriteHeader(whole.Code)
				_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
				panic(http.ErrAbortHandler)
			})
			sdk, _ := c.stock(gateway.MaxKept)
			in := &s3.GetObjectInput{Bucket: new(bucket), Key: new("k"), Range: test.signedRange}
			out, err := sdk.GetObject(t.Context(), in)
			c.must(err)
			defer func() { _ = out.Body.Close() }()
			got, err := io.ReadAll(out.Body)
			if (err != nil) != (test.want == "") || err == nil && string(got) != test.want {
				t.Errorf("got %d bytes, %v", len(got), err)
			}
		})
	}
}

// A gateway that wakes from a pause may handle a request before net/http has noticed that its client is gone.
func TestAGatewayDropsAWriteWhoseClientHasHungUp(t *testing.T) {
	c := startWithoutHedges(t)
	g := c.newGateway(gateway.MaxKept)
	call, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	handled := make(chan error)
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = g.Server(), frontend.Corkable(server.Listener)
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
		err := c.put("k", strings.NewReader("later"))
		g.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context())))
		handled <- err
	})
	server.Start()
	defer server.Close()
	sdk, _ := c.stock(0)
	in := &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("k")}
	_, _ = sdk.DeleteObject(call, in, func(o *s3.Options) { o.BaseEndpoint = &server.URL })
	c.must(<-handled)
	c.holds("k", "later")
}

func TestOnlyTheSignatureOfAWriteReservesAndItWritesNothing(t *testing.T) {
	c := start(t)
	signer := s3.NewPresignClient(c.sdk)
	get, err := signer.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	put, err := signer.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("k")})
	c.must(err)
	const reserve = "&" + extension.ReserveParam
	for _, test := range []struct {
		method, url, signedAs string
		want                  int
	}{
		{http.MethodPost, put.URL + reserve, http.MethodPut, http.StatusOK},
		{http.MethodPost, get.URL + reserve, http.MethodGet, http.StatusBadRequest},
		{http.MethodPost, get.URL + reserve, http.MethodPut, http.StatusForbidden},
		{http.MethodDelete, put.URL, http.MethodPut, http.StatusBadRequest},
	} {
		r, err := http.NewRequestWithContext(t.Context(), test.method, test.url, nil)
		c.must(err)
		r.Header.Set(extension.SignedAsHeader, "method="+test.signedAs)
		response, err := http.DefaultClient.Do(r)
		c.must(err)
		c.must(response.Body.Close())
		if response.StatusCode != test.want {
			t.Errorf("%+v got %s", test, response.Status)
		}
	}
	c.holds("k", "old")
}
