package client

import (
	"context"
	"errors"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// Configure points an aws-sdk-go-v2 S3 client at the cluster. Pass it to s3.New or s3.NewFromConfig.
// The SDK's own retries of a write then share its reservation, and a write without one is not retried
// once a server may have acted on it.
func (c *Client) Configure(o *s3.Options) {
	o.BaseEndpoint = aws.String(c.servers.seed.String())
	o.Region, o.UsePathStyle = sigv4.Region, true
	o.Credentials = credentials.NewStaticCredentialsProvider(c.options.AccessKey, c.options.SecretKey, c.options.SessionToken)
	o.HTTPClient = smithyhttp.ClientDoFunc(c.RoundTrip)
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		if id := stack.ID(); c.servers.seed.Scheme == "https" && (id == "PutObject" || id == "UploadPart") {
			if err := stack.Build.Add(checksumAhead(o, stack), middleware.After); err != nil {
				return err
			}
		}
		if retry, ok := stack.Finalize.Get("Retry"); ok {
			if err := stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("BatonResend", resend), retry.ID(), middleware.After); err != nil {
				return err
			}
		}
		return errors.Join(
			stack.Initialize.Add(middleware.InitializeMiddlewareFunc("BatonCall", aroundCall), middleware.Before),
			stack.Build.Add(middleware.BuildMiddlewareFunc("BatonBody", noteBody), middleware.After),
			stack.Build.Add(sayPathStyle(stack), middleware.After),
			stack.Finalize.Add(middleware.FinalizeMiddlewareFunc("BatonTry", aroundTry), middleware.After))
	})
}

// aroundCall runs once, outside the SDK's retry loop.
func aroundCall(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (
	middleware.InitializeOutput, middleware.Metadata, error,
) {
	state := new(writeState)
	out, metadata, err := next.HandleInitialize(context.WithValue(ctx, writeStateKey{}, state), in)
	return out, metadata, state.markIndeterminate(err)
}

// noteBody sees the body as the caller gave it, before the SDK wraps it.
func noteBody(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
	if r, ok := in.Request.(*smithyhttp.Request); ok {
		ctx.Value(writeStateKey{}).(*writeState).rewindable = r.IsStreamSeekable()
	}
	return next.HandleBuild(ctx, in)
}

// sayPathStyle adds extension.PathStyleHeader to a request that the SDK will sign and send. A presigned URL must need no header.
func sayPathStyle(stack *middleware.Stack) middleware.BuildMiddleware {
	return middleware.BuildMiddlewareFunc("BatonPathStyle", func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (
		middleware.BuildOutput, middleware.Metadata, error,
	) {
		_, signs := stack.Finalize.Get("Signing")
		if r, ok := in.Request.(*smithyhttp.Request); ok && signs {
			r.Header.Set(extension.PathStyleHeader, "true")
		}
		return next.HandleBuild(ctx, in)
	})
}

// resend runs first in the retry loop. It rewinds a body that only one attempt can read at a time, if the client itself
// has ended that attempt. This must not use up the SDK's retries, which may be few or none.
func resend(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (
	middleware.FinalizeOutput, middleware.Metadata, error,
) {
	r, ok := in.Request.(*smithyhttp.Request)
	state := ctx.Value(writeStateKey{}).(*writeState)
	if !ok || r.GetStream() == nil {
		return next.HandleFinalize(ctx, in)
	}
	for tries := 1; ; tries++ {
		in.Request, state.resend = r.Clone(), false
		out, metadata, err := next.HandleFinalize(ctx, in)
		if err == nil || !state.resend || tries == maxExpiries || r.RewindStream() != nil {
			return out, metadata, err
		}
	}
}

// aroundTry runs inside the retry loop, on the signed request.
func aroundTry(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (
	middleware.FinalizeOutput, middleware.Metadata, error,
) {
	if r, ok := in.Request.(*smithyhttp.Request); ok {
		r.GetBody = replayOf(r.GetStream(), r.ContentLength)
	}
	out, metadata, err := next.HandleFinalize(ctx, in)
	return out, metadata, ctx.Value(writeStateKey{}).(*writeState).markIndeterminate(retryIfConflict(err))
}

// replayOf returns a GetBody for a stream that several attempts can read at once, or nil.
func replayOf(stream io.Reader, length int64) func() (io.ReadCloser, error) {
	random, ok := stream.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !ok || length <= 0 {
		return nil
	}
	start, err := random.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil // an *os.File that is a pipe
	}
	return func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(random, start, length)), nil }
}
