package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

const (
	defaultRegion = "us-east-1"
	// silence is how long a connection may move no byte in either direction.
	silence = time.Minute
	// attempts of one call, which together outlast the restart of a server.
	attempts = 8
)

// Store is an S3 store, and the key with which it is used.
type Store struct {
	*s3.Client
	region    string
	endpoints *inTurn
	// isBaton is set by buckets, if the store has said so. It dates each file by its arrival.
	isBaton bool
	// These are set by followHistory, for a source that is Baton.
	rollbacks int
	datesRise bool // a key's date never goes back there
}

// NewStore returns a client that takes the endpoints in turn, for retries too.
func NewStore(c *local.Cluster) (*Store, error) {
	trust, err := certs.Trust(c.CAFile)
	if err != nil {
		return nil, err
	}
	endpoints := &inTurn{resolver: s3.NewDefaultEndpointResolverV2()}
	for _, text := range c.Endpoints() {
		u, err := url.Parse(strings.TrimSpace(text))
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("the endpoint %q is not like https://s3.example.com", text)
		}
		endpoints.urls = append(endpoints.urls, u.String())
	}
	region := cmp.Or(c.Region, defaultRegion)
	return &Store{region: region, endpoints: endpoints, Client: s3.New(s3.Options{
		Region: region, UsePathStyle: true, EndpointResolverV2: endpoints, Logger: logging.Nop{},
		APIOptions:  []func(*middleware.Stack) error{endpoints.addTo},
		Credentials: credentials.NewStaticCredentialsProvider(strings.TrimSpace(c.AccessKey), strings.TrimSpace(c.SecretKey), ""),
		HTTPClient: &http.Client{
			Transport:     &http.Transport{TLSClientConfig: trust, DialContext: dial, MaxIdleConnsPerHost: 2 * transfers, DisableCompression: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = attempts, 5*time.Second, ratelimit.None
			o.Retryables = append([]retry.IsErrorRetryable{retry.IsErrorRetryableFunc(lostForGood)}, o.Retryables...)
		}),
		// A copy has the checksum of its source, and no other.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}, nil
}

func lostForGood(err error) aws.Ternary {
	if isLost(err) {
		return aws.FalseTernary
	}
	return aws.UnknownTernary
}

// isLost reports whether Baton has said that the file's bytes are on no disk.
func isLost(err error) bool { return hasCode(err, "DataLost") }

func hasCode(err error, code string) bool {
	refusal, ok := errors.AsType[smithy.APIError](err)
	return ok && refusal.ErrorCode() == code
}

// statusOf returns zero unless a store has answered.
func statusOf(err error) int {
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return answer.HTTPStatusCode()
	}
	return 0
}

type inTurn struct {
	resolver s3.EndpointResolverV2
	urls     []string
	next     atomic.Uint64
}

// endpointKey marks an attempt's index into the endpoints, in its context. A caller may set it, to choose where the attempts begin.
type endpointKey struct{}

// addTo gives a call its own count of attempts. With a shared one, every retry could come back to the same dead server.
func (t *inTurn) addTo(stack *middleware.Stack) error {
	index, chosen := t.next.Add(1), false
	step := middleware.FinalizeMiddlewareFunc("NextEndpoint",
		func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
			if first, ok := ctx.Value(endpointKey{}).(uint64); ok && !chosen {
				index, chosen = first, true
			}
			index++
			return next.HandleFinalize(context.WithValue(ctx, endpointKey{}, index), in)
		})
	return stack.Finalize.Insert(step, "Retry", middleware.After)
}

func (t *inTurn) ResolveEndpoint(ctx context.Context, p s3.EndpointParameters) (smithyendpoints.Endpoint, error) {
	index, _ := ctx.Value(endpointKey{}).(uint64)
	p.Endpoint = &t.urls[index%uint64(len(t.urls))]
	return t.resolver.ResolveEndpoint(ctx, p)
}

// watched is a connection that fails once it is silent. The SDK's own timeout watches one direction, and would cut a long upload.
type watched struct{ net.Conn }

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watched{conn}, nil
}

func (c watched) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silence)) // if this fails, so does the read
	return c.Conn.Read(p)
}

func (c watched) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silence))
	return c.Conn.Write(p)
}

// birth tells a bucket from an earlier one of its name, in this cluster or in one that it has replaced.
type birth int64

// salvages is a value of extension.SalvagedHeader, and the count of rollbacks if there were any.
type salvages string

func (s *Store) salvagesIn(h http.Header) salvages {
	if s.rollbacks > 0 {
		return salvages(fmt.Sprintf("%s+%d", h.Get(extension.SalvagedHeader), s.rollbacks))
	}
	return salvages(h.Get(extension.SalvagedHeader))
}

// salvages covers every salvage that an earlier call has met.
func (s *Store) salvages(ctx context.Context) (salvages, error) {
	page, err := s.askNewest(ctx, &s3.ListBucketsInput{MaxBuckets: aws.Int32(1)})
	if err != nil {
		return "", err
	}
	return s.salvagesIn(rawHeaders(page.ResultMetadata)), nil
}

// askNewest lists buckets until a server answers that tells its history. One of 0.3.0 does not, nor does it tell of a salvage.
// It tries every endpoint, and a lone one several times, since that may be a balancer.
func (s *Store) askNewest(ctx context.Context, query *s3.ListBucketsInput, options ...func(*s3.Options)) (page *s3.ListBucketsOutput, err error) {
	first := s.endpoints.next.Add(1)
	for i := range uint64(max(len(s.endpoints.urls), attempts)) {
		page, err = s.ListBuckets(context.WithValue(ctx, endpointKey{}, first+i), query, options...)
		if err != nil || tellsHistory(page) {
			break
		}
	}
	return page, err
}

func tellsHistory(page *s3.ListBucketsOutput) bool {
	return rawHeaders(page.ResultMetadata).Get(extension.HistoryHeader) != ""
}

// buckets returns those that the key may see.
func (s *Store) buckets(ctx context.Context) (_ map[string]birth, salvaged salvages, _ error) {
	births, told := map[string]birth{}, false
	for pages := s3.NewListBucketsPaginator(s, &s3.ListBucketsInput{MaxBuckets: aws.Int32(10_000)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, "", err
		}
		salvaged, told = s.salvagesIn(rawHeaders(page.ResultMetadata)), tellsHistory(page)
		for _, b := range page.Buckets {
			births[aws.ToString(b.Name)] = birth(aws.ToTime(b.CreationDate).UnixMilli())
		}
	}
	if told {
		s.isBaton = true
		return births, salvaged, nil
	}
	salvaged, err := s.salvages(ctx)
	return births, salvaged, err
}

func (s *Store) createBucket(ctx context.Context, name string, options ...func(*s3.Options)) error {
	in := &s3.CreateBucketInput{Bucket: &name}
	if s.region != defaultRegion {
		in.CreateBucketConfiguration = &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(s.region)}
	}
	_, err := s.CreateBucket(ctx, in, options...)
	if _, retried := errors.AsType[*types.BucketAlreadyOwnedByYou](err); retried {
		return nil
	}
	return err
}

// restoreStep gives a call a value of extension.RestoreParam.
func restoreStep(step string) func(*s3.Options) { return withParam(extension.RestoreParam, step) }

func withParam(name, value string) func(*s3.Options) {
	add := middleware.BuildMiddlewareFunc(name,
		func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
			u := in.Request.(*smithyhttp.Request).URL
			u.RawQuery = strings.TrimPrefix(u.RawQuery+"&"+name+"="+url.QueryEscape(value), "&")
			return next.HandleBuild(ctx, in)
		})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Build.Add(add, middleware.After) })
}

// restoring reports whether a bucket has refused every delete since a restore created it, and whether the store has such buckets at all.
func (s *Store) restoring(ctx context.Context, bucket string) (restoring, marks bool, _ error) {
	answer, err := s.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket}, restoreStep(extension.RestoreAsk))
	if err != nil {
		return false, false, err
	}
	mark := rawHeaders(answer.ResultMetadata).Get(extension.RestoringHeader)
	return mark == "true", mark != "", nil
}
