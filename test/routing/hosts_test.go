package routing

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
)

func TestAClientOutlastsTheHostOfItsFirstEndpoint(t *testing.T) {
	c := start(t)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, c.servers[0].Listener.Addr().String())
	}}
	defer transport.CloseIdleConnections()
	for _, forgotten := range []string{"http://m1.example.test", "http://m2.localhost"} {
		routing, err := client.New(client.Options{Endpoints: []string{forgotten}, AccessKey: "access", SecretKey: "secret", Transport: transport})
		c.must(err)
		c.Cleanup(routing.Close)
		sdk, in := s3.New(s3.Options{}, routing.Configure), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("k")}
		_, err = sdk.HeadObject(t.Context(), in)
		c.must(err)
		c.eventually("routes are fetched", func() bool { return routing.Stats().Fetches > 0 })
		if link, err := s3.NewPresignClient(sdk).PresignHeadObject(t.Context(), in); err != nil || len(link.SignedHeader) != 1 {
			t.Errorf("a presigned URL is %+v, %v", link, err)
		}
	}
}

func TestAPublicFileMayBeNamedLikeAHealthCheck(t *testing.T) {
	c := start(t)
	_, viaGateway := c.stock(gateway.MaxKept)
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::files/*"}}`
	c.answers(c.signed(http.MethodPut, c.servers[0].URL+"/files?policy", strings.NewReader(policy)), http.StatusNoContent)
	c.must(c.put("-/ready", strings.NewReader("a file")))
	for _, url := range []string{c.servers[0].URL, viaGateway} {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+extension.ReadyPath, nil)
		c.must(err)
		r.Host = bucket + ".localhost"
		r.Header.Set(extension.PathStyleHeader, "true") // which counts only if it is signed
		if status, body := send(r); body != "a file" {
			t.Errorf("got %d %q", status, body)
		}
	}
}
