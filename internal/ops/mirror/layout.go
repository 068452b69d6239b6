package mirror

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/ops/remote"
)

// S3's limits.
const (
	smallestPart = 5 << 20
	largestPart  = 5 << 30
	mostParts    = 10_000
)

const (
	// usualPart is for a large file whose own parts cannot be kept.
	usualPart = 64 << 20
	// mostGaps bounds the part numbers that are asked for in vain.
	mostGaps = 32
)

// layout is the sizes of the parts from which the source has made a file's ETag.
type layout struct {
	// sizes is nil if the file has no parts, or if the source does not tell them.
	sizes []int64
	// sure is set if the source has told each of them.
	sure bool
}

// layoutOf asks for each part by its number. The numbers may have gaps.
func (t *transfer) layoutOf(ctx context.Context, original remote.Look, method string) (layout, error) {
	count, _ := partsIn(original.ETag)
	l := layout{sure: true}
	var end int64
	for number := 1; len(l.sizes) < count && number <= count+mostGaps; number++ {
		query := url.Values{"partNumber": {strconv.Itoa(number)}}
		header, err := t.From.Ask(ctx, remote.Call{Method: method, Bucket: t.write.Bucket, Key: t.write.Key, Query: query})
		switch status := remote.StatusOf(err); {
		case err != nil && end == original.Size: // an empty last part has no range, and SeaweedFS even hangs up
			l.sizes, l.sure = append(l.sizes, 0), false
			continue
		case status/100 == 4:
			l.sure = false
			continue
		case status == http.StatusInternalServerError, status == http.StatusNotImplemented:
			return layout{}, nil
		case err != nil:
			return layout{}, fmt.Errorf("reading: %w", err)
		}
		from, length := spanIn(header, end)
		isAll, counted := length == original.Size, header.Get("X-Amz-Mp-Parts-Count") != ""
		switch {
		case isAll && count > 1 && method == http.MethodHead: // SeaweedFS heeds the number only in a GET
			return t.layoutOf(ctx, original, http.MethodGet)
		case from < end || length < 0 || from+length > original.Size:
			return layout{}, nil
		case from > end:
			l.sizes = append(l.sizes, from-end)
		}
		// Another ETag may be the part's own, or that of a file which has replaced this one.
		sameFile := strings.Trim(header.Get("Etag"), `"`) == original.ETag
		l.sure = l.sure && sameFile && from == end && (counted || !isAll)
		l.sizes, end = append(l.sizes, length), from+length
	}
	if len(l.sizes) != count || end != original.Size {
		return layout{}, nil
	}
	return l, nil
}

// spanIn returns a negative length if the answer tells none. A part that names no start follows the last one.
func spanIn(header http.Header, endOfLast int64) (from, length int64) {
	var last int64
	if _, err := fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &from, &last); err == nil {
		return from, last - from + 1
	}
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return endOfLast, -1
	}
	return endOfLast, length
}

// toSend returns the sizes of the copy's parts, or nil for one PUT. The source's own parts keep the file's ETag.
func (l layout) toSend(size int64) []int64 {
	tooSmall := func(part int64) bool { return part < smallestPart }
	if n := len(l.sizes); n > 0 && !slices.ContainsFunc(l.sizes[:n-1], tooSmall) && slices.Max(l.sizes) <= largestPart {
		return l.sizes
	}
	if size <= largestPart {
		return nil
	}
	var sizes []int64
	for each := max(usualPart, size/mostParts+1); size > 0; size -= each {
		sizes = append(sizes, min(each, size))
	}
	return sizes
}
