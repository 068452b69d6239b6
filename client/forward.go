package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// Forwarded describes a request that somebody else has signed.
type Forwarded struct {
	// Bucket and Key are what the request's host and path name.
	Bucket, Key string
	// Hold is asked before a small download is read into memory. If it is nil or says no, the download is streamed.
	Hold func(bytes int64) bool
	// Abandoned, if set, reports whether the signer has hung up. It is asked after a write has got its reservation or
	// date. One that was taken later than that could put the write above the signer's next.
	Abandoned func() bool
}

var errAbandoned = errors.New("baton: the write's signer has hung up")

func (f *Forwarded) abandoned() bool { return f != nil && f.Abandoned != nil && f.Abandoned() }

func (f *Forwarded) mayHold(bytes int64) bool { return f.Hold != nil && f.Hold(bytes) }

// Forward is RoundTrip for a proxy. Whatever it sends on behalf of the request bears the request's own signature, or
// none. The client's key only fetches routes.
func (c *Client) Forward(r *http.Request, f Forwarded) (*http.Response, error) { return c.serve(r, &f) }

// reservingByHead asks for a reservation under the write's signature. By its method and query the request is a
// reservation to any server, so none can take it for the write.
func (k *call) reservingByHead() reserving {
	write := k.request
	header := write.Header.Clone()
	header.Set(extension.CallHeader, rand.Text())
	header.Set(extension.SignedAsHeader, url.Values{
		"method":            {write.Method},
		"content-length":    write.Header["Content-Length"],
		"transfer-encoding": write.TransferEncoding,
	}.Encode())
	return reserving{
		client: k.client, forwarded: k.forwarded, header: header,
		host: write.Host, path: write.URL.Path, rawPath: write.URL.RawPath,
		query: strings.TrimPrefix(write.URL.RawQuery+"&"+extension.ReserveParam, "&"),
	}
}

// repeatForRest is askForRest under the signature of the first request. If that fixes the range, the bytes before the
// offset come again, and are dropped. The ETag keeps it from splicing two versions.
func (d *download) repeatForRest(excluded *server, offset int64) (*responseBody, error) {
	k, err := d.origin.client.newCall(d.origin.request, d.origin.forwarded)
	if err != nil {
		return nil, err
	}
	if !sigv4.Covers(k.request.Header, k.query, "range") && !k.query.Has(partNumberParam) {
		k.request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, d.end-1))
	}
	k.repeatable, k.excluded = replayable(k.request), excluded
	response, err := k.run()
	if err != nil {
		return nil, err
	}
	if err := d.skipTo(offset, response); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response.Body.(*responseBody), nil
}

// skipTo checks that a response has the rest of the download, and reads it up to an offset in the file.
func (d *download) skipTo(offset int64, response *http.Response) error {
	var start int64
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusPartialContent:
		if _, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-", &start); err != nil {
			return fmt.Errorf("the rest has no valid Content-Range: %w", err)
		}
	case http.StatusNotModified, http.StatusNotFound, http.StatusPreconditionFailed,
		http.StatusRequestedRangeNotSatisfiable:
		return errReplaced
	default:
		return fmt.Errorf("asking for the rest got %s", response.Status)
	}
	if response.Header.Get("Etag") != d.etag || start > offset || start+response.ContentLength != d.end {
		return errReplaced
	}
	_, err := io.CopyN(io.Discard, response.Body, offset-start)
	return err
}
