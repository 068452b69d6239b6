package mirror

import (
	"context"
	"encoding/base64"
	"errors"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ripeAge is the age from which no later write can get a file's date. Dates are whole seconds, and a store's clocks may be 2 s apart.
const ripeAge = 4 * time.Second

// version is a file as a GET or HEAD has shown it. An absent one has the zero look.
type version struct {
	look
	headers http.Header // those that are stored with it, as they came
	// ripensIn is how long a write that changes only the headers could still leave the look as it is.
	ripensIn time.Duration
	// age is by its own store's clock, or negative if that gives no dates.
	age time.Duration
	// encrypted is set if the store may have made its ETag from other bytes than the file's.
	encrypted bool
	// salvaged and now, the store's time, come with an absent file.
	salvaged salvages
	now      time.Time
}

func rawHeaders(answer middleware.Metadata) http.Header {
	return awsmiddleware.GetRawResponse(answer).(*smithyhttp.Response).Header
}

// versionOf reads the headers themselves, because the SDK's fields would respell some.
func versionOf(all http.Header) version {
	// A store that leaves out its dates has files that never ripen, and so are compared in every run.
	now, nowErr := http.ParseTime(all.Get("Date"))
	modified, modifiedErr := http.ParseTime(all.Get("Last-Modified"))
	size := all.Get("Content-Length")
	if _, total, partial := strings.Cut(all.Get("Content-Range"), "/"); partial {
		size = total
	}
	v := version{headers: http.Header{}, encrypted: all.Get("X-Amz-Server-Side-Encryption") != ""}
	v.ETag, v.Modified = strings.Trim(all.Get("Etag"), `"`), modified.Unix()
	v.Size, _ = strconv.ParseInt(size, 10, 64) // the copy is checked against it
	v.ripensIn = ripeAge - min(max(now.Sub(modified), 0), ripeAge)
	v.age = max(now.Sub(modified), 0)
	if nowErr != nil || modifiedErr != nil {
		v.age = -1
	}
	content := []string{"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires"}
	for name, values := range all {
		if strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(content, name) {
			v.headers[name] = values
		}
	}
	return v
}

// savedAfter reports whether v is sure to have been saved after another store's file. Ages need no two stores to agree on the time.
func (v version) savedAfter(other version) bool {
	return v.age >= 0 && v.age+2*ripeAge < other.age
}

// mayBeBackdated reports whether a copy's date may be the one that an uploader gave as mtime, which some stores show instead of their own.
// Such a store may forget the metadata, so then the original's counts.
func (v version) mayBeBackdated(original version) bool {
	const header = "X-Amz-Meta-Mtime"
	if v.headers.Get(header) == "" {
		return original.headers.Get(header) != ""
	}
	mtime, err := strconv.ParseFloat(v.headers.Get(header), 64)
	return err == nil && int64(mtime) == v.Modified
}

// differsFrom names a header that other lacks or has another value for, if there is one.
func (v version) differsFrom(other version) (name string) {
	for name, values := range v.headers {
		if !slices.EqualFunc(values, other.headers[name], sameText) {
			return name
		}
	}
	return ""
}

// sameText allows for a store that shows a value as it is, where the other encodes it by RFC 2047.
func sameText(a, b string) bool {
	decoded := func(value string) string {
		text, err := new(mime.WordDecoder).DecodeHeader(value)
		if err != nil {
			return value
		}
		return text
	}
	return a == b || decoded(a) == decoded(b)
}

// equals allows for the Content-Type that a store gives to a file which came with none.
func (v version) equals(copied version) bool {
	extra := copied.differsFrom(v)
	return v.hasBytesOf(copied.look) && v.differsFrom(copied) == "" && (extra == "" || extra == "Content-Type" && len(copied.headers) == len(v.headers)+1)
}

func (s *Store) head(ctx context.Context, bucket, key string) (version, error) {
	answer, err := s.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	if refusal, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && refusal.HTTPStatusCode() == http.StatusNotFound {
		now, _ := http.ParseTime(refusal.Response.Header.Get("Date"))
		return version{salvaged: s.salvagesIn(refusal.Response.Header), now: now}, nil
	} else if err != nil {
		return version{}, err
	}
	return versionOf(rawHeaders(answer.ResultMetadata)), nil
}

// sending has a call send these headers as they are.
//
// The SDK signs a value without the spaces at its ends, and counts Unicode's among them, which no store does.
// So such a header is added after the signature. Metadata must be signed, and is encoded by RFC 2047 instead.
func sending(headers http.Header) func(*s3.Options) {
	signed, unsigned := http.Header{}, http.Header{}
	for name, values := range headers {
		switch {
		case !slices.ContainsFunc(values, func(v string) bool { return v != strings.TrimSpace(v) }):
			signed[name] = values
		case strings.HasPrefix(name, "X-Amz-"):
			for _, v := range values {
				signed[name] = append(signed[name], "=?UTF-8?b?"+base64.StdEncoding.EncodeToString([]byte(v))+"?=")
			}
		default:
			unsigned[name] = values
		}
	}
	before := middleware.BuildMiddlewareFunc("StoredHeaders",
		func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
			all := in.Request.(*smithyhttp.Request).Header
			maps.Copy(all, signed)
			maps.DeleteFunc(all, func(name string, _ []string) bool { return unsigned[name] != nil }) // the SDK's default type
			return next.HandleBuild(ctx, in)
		})
	after := middleware.FinalizeMiddlewareFunc("UnsignedStoredHeaders",
		func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
			maps.Copy(in.Request.(*smithyhttp.Request).Header, unsigned) // each attempt has its own clone
			return next.HandleFinalize(ctx, in)
		})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return errors.Join(stack.Build.Add(before, middleware.After), stack.Finalize.Add(after, middleware.After))
	})
}
