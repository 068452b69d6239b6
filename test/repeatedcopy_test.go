package test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client"
	"baton.example/baton/internal/ops/local"
)

// losesACopysAnswer is a transport that loses the answer to the first copy.
type losesACopysAnswer struct{ lost atomic.Bool }

func (l *losesACopysAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && r.Method == http.MethodPut && r.Header["X-Amz-Copy-Source"] != nil && !l.lost.Swap(true) {
		return nil, errors.Join(errors.New("the connection is reset"), response.Body.Close())
	}
	return response, err
}

func TestACopyOntoItselfNamesItsSourcesVersionThoughAnAnswerIsLost(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.enableVersioning("ink")))
	source, err := u.putVersion("ink", "k", []byte("text"))
	must(t, err)
	routing, err := client.New(client.Options{
		Endpoints: c.Endpoints(), AccessKey: c.AccessKey, SecretKey: c.SecretKey, Transport: new(losesACopysAnswer),
	})
	must(t, err)
	t.Cleanup(routing.Close)
	out, err := s3.New(s3.Options{}, routing.Configure).CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: new("ink"), Key: new("k"), CopySource: new("ink/k"), MetadataDirective: types.MetadataDirectiveReplace,
	})
	must(t, err)
	same(t, "the source's version", aws.ToString(out.CopySourceVersionId), source)
}
