package client

import (
	"context"
	"encoding/base64"
	"hash/crc32"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// checksumAhead gives an upload its CRC32 as a header. Over TLS the SDK would wrap the body to add that as a trailer,
// and no second attempt could read it. The body is read once more for this, as the SDK does without TLS.
func checksumAhead(o *s3.Options, stack *middleware.Stack) middleware.BuildMiddleware {
	return middleware.BuildMiddlewareFunc("BatonChecksum", func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (
		middleware.BuildOutput, middleware.Metadata, error,
	) {
		_, presigning := stack.Finalize.Get("PresignHTTPRequest")
		if r, ok := in.Request.(*smithyhttp.Request); ok && !presigning && needsCRC32(r.Header, o) {
			if open := replayOf(r.GetStream(), r.ContentLength); open != nil {
				body, _ := open() // it cannot fail
				sum := crc32.NewIEEE()
				if _, err := io.Copy(sum, body); err != nil {
					return middleware.BuildOutput{}, middleware.Metadata{}, err
				}
				r.Header.Set("X-Amz-Checksum-Crc32", base64.StdEncoding.EncodeToString(sum.Sum(nil)))
			}
		}
		return next.HandleBuild(ctx, in)
	})
}

// needsCRC32 reports whether the SDK is about to compute one.
func needsCRC32(h http.Header, o *s3.Options) bool {
	for name := range h {
		if strings.HasPrefix(name, "X-Amz-Checksum-") {
			return false
		}
	}
	algorithm := h.Get("X-Amz-Sdk-Checksum-Algorithm")
	return algorithm == "CRC32" || algorithm == "" && o.RequestChecksumCalculation == aws.RequestChecksumCalculationWhenSupported
}
