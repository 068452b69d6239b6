package uploads

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
)

const contendFor = 5 * time.Second

func (s *store) counters() error {
	for _, clients := range []int{1, 8, 64} {
		c := &counter{store: s, key: aws.String(fmt.Sprint("counter-", clients))}
		if err := c.contend(clients); err != nil {
			return err
		}
	}
	return nil
}

// counter is a number that clients read, and write back with If-Match, without a pause.
type counter struct {
	*store
	key           *string
	added, unsure atomic.Int64
}

func (c *counter) read() (value int64, etag *string, err error) {
	out, err := c.next().GetObject(c.ctx, &s3.GetObjectInput{Bucket: c.bucket, Key: c.key})
	if err != nil {
		return 0, nil, err
	}
	text, err := io.ReadAll(out.Body)
	if err = errors.Join(err, out.Body.Close()); err == nil {
		value, err = strconv.ParseInt(string(text), 10, 64)
	}
	return value, out.ETag, err
}

func (c *counter) write(value int64, etag *string) error {
	_, err := c.next().PutObject(c.ctx, &s3.PutObjectInput{Bucket: c.bucket, Key: c.key, Body: strings.NewReader(fmt.Sprint(value)), IfMatch: etag})
	return err
}

func (c *counter) increment(took *waits) error {
	var value int64
	var etag *string
	if err := took.time(func() (err error) { value, etag, err = c.read(); return err }); err != nil {
		return err
	}
	err := took.time(func() error { return c.write(value+1, etag) })
	switch refusal, answered := errors.AsType[*smithyhttp.ResponseError](err); {
	case err == nil:
		c.added.Add(1)
	case answered && refusal.HTTPStatusCode() >= http.StatusInternalServerError:
		c.unsure.Add(1)
	case !answered || refusal.HTTPStatusCode() != http.StatusPreconditionFailed && refusal.HTTPStatusCode() != http.StatusConflict:
		return err
	}
	return nil
}

func (c *counter) contend(clients int) error {
	if err := c.write(0, nil); err != nil {
		return err
	}
	took, began := make([]waits, clients), time.Now()
	var group errgroup.Group
	for i := range took {
		group.Go(func() (err error) {
			for err == nil && time.Since(began) < contendFor {
				err = c.increment(&took[i])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	name, all := fmt.Sprintf("Counter, %d clients: ", clients), slices.Concat(took...).summary()
	report(name+"increments", float64(c.added.Load())/time.Since(began).Seconds(), "a second")
	report(name+"p99 of a call", all.P99, "ms")
	report(name+"longest call", all.Max, "ms")
	report(name+"answered with 5xx", float64(c.unsure.Load()), "calls")
	value, _, err := c.read()
	if err == nil && (value < c.added.Load() || value > c.added.Load()+c.unsure.Load()) {
		err = fmt.Errorf("the counter is %d after %d increments, and %d of unknown outcome", value, c.added.Load(), c.unsure.Load())
	}
	return err
}
