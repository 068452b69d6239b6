package bench

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/check/history"
)

// Survey says how large the calls are that Run times: all but the GETs and PUTs of a Load.
type Survey struct {
	Files   int   // in one bucket, filesPerFolder to a folder
	Large   int64 // the size of one more file
	Buckets int
	// Each bounds a step that repeats a call. Filling the bucket is not bounded.
	Each time.Duration
}

// Timing is the outcome of one step, whose answers were all right.
type Timing struct {
	Step  string  `json:"step"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// SurveyReport is the JSON form of a survey.
type SurveyReport struct {
	Timings []Timing `json:"timings"`
	Problem string   `json:"problem,omitempty"` // what ended it early
}

const (
	filesPerFolder = 1000
	pageSize       = 1000
	smallFile      = 100
	smallRange     = 4 << 10
	largeValue     = history.Value(trickledBit)
	largeName      = "large"
	longCall       = 10 * time.Minute
)

// surveyor runs a Survey. File i has the name fileName(i) and the content fileValue(i).
type surveyor struct {
	Survey
	*Bench
	ctx     context.Context
	bucket  string
	deleted int // the files below this index
	report  func(Timing)
}

func fileName(i int) string {
	return fmt.Sprintf("%s%03d", folderName(i/filesPerFolder), i%filesPerFolder)
}

func folderName(i int) string { return fmt.Sprintf("folder-%06d/", i) }

func fileValue(i int) history.Value { return history.Value(i+1) << callShift }

// Run reports each step as it ends, and stops at the first failed call or wrong answer. It leaves what it has created.
func (s Survey) Run(ctx context.Context, target Target, report func(Timing)) error {
	if s.Files < 2*filesPerFolder || s.Files%filesPerFolder != 0 || s.Large < 2*smallRange || s.Buckets < 1 || s.Each <= 0 {
		return errors.New("a survey needs files in whole thousands from 2,000, a large file of at least 8 KiB, a bucket and some time")
	}
	w := DefaultWorkload()
	w.Size, w.TrickleSize = smallFile, s.Large
	b, err := New(target, w)
	if err != nil {
		return err
	}
	defer b.Close()
	v := &surveyor{Survey: s, Bench: b, ctx: ctx, bucket: "survey-" + strings.TrimSuffix(b.prefix, "/"), report: report}
	for _, step := range []func() error{v.fill, v.listAll, v.listFolders, v.heads, v.deletes, v.batchDeletes, v.listPastDeleted, v.largeFile, v.ranges, v.createBuckets} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (v *surveyor) caller() *caller { return v.newCaller(v.ctx, new(counters)) }

// repeat runs do for 0, 1 and so on, in parallel, up to most or for at most the limit.
func (v *surveyor) repeat(step, unit string, most int, limit time.Duration, do func(*caller, int) error) (done int, err error) {
	began := time.Now()
	var next atomic.Int64
	err = v.each(v.ctx, step, choreWorkers, nil, func(c *caller, _ int) error {
		for first := true; first || time.Since(began) < limit; first = false {
			i := int(next.Add(1)) - 1
			if i >= most {
				break
			}
			if err := do(c, i); err != nil {
				return err
			}
		}
		return nil
	})
	done = min(int(next.Load()), most)
	if err == nil {
		v.report(Timing{step, float64(done) / time.Since(began).Seconds(), unit + " a second"})
	}
	return done, err
}

// exchange makes a call, and hands the answer to check, which may be nil.
func (c *caller) exchange(r request, check func(answer) error) error {
	return c.call(callOptions{extraTime: longCall}, func(a *attempt) error {
		response, err := a.send(r)
		if err != nil {
			return err
		}
		if check != nil {
			err = check(response)
		}
		return errors.Join(err, response.body.Close())
	})
}

// errWrong is not tried again, unlike an answer that broke off.
var errWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

func (v *surveyor) describes(name string, value history.Value, etag string, size int64) error {
	if tagOf(etag, size) != tagOf(v.bodies.md5(value), v.bodies.size(value)) {
		return wrong("%s has the ETag %s and %d bytes", name, etag, size)
	}
	return nil
}

// store returns the ETag.
func (v *surveyor) store(c *caller, name string, value history.Value) (etag string, err error) {
	r := request{method: http.MethodPut, bucket: v.bucket, name: name, size: v.bodies.size(value), body: func() io.ReadCloser { return v.bodies.open(value) }}
	err = c.exchange(r, func(a answer) error { etag = a.etag; return nil })
	return etag, err
}

func (v *surveyor) fill() error {
	if err := v.caller().createBucket(v.bucket); err != nil {
		return err
	}
	_, err := v.repeat("Fill the bucket", "files", v.Files, 1<<63-1, func(c *caller, i int) error {
		i = i%(v.Files/filesPerFolder)*filesPerFolder + i/(v.Files/filesPerFolder) // not in the order of their names
		_, err := v.store(c, fileName(i), fileValue(i))
		return err
	})
	return err
}

func (v *surveyor) heads() error {
	_, err := v.repeat("HEAD", "calls", 1<<62, v.Each, func(c *caller, _ int) error {
		i := c.rng.IntN(v.Files)
		return c.exchange(request{method: http.MethodHead, bucket: v.bucket, name: fileName(i)}, func(a answer) error {
			return v.describes(fileName(i), fileValue(i), a.etag, a.size)
		})
	})
	return err
}

// deletes takes up to a quarter of the files, and batchDeletes up to another. listPastDeleted checks both.
func (v *surveyor) deletes() (err error) {
	v.deleted, err = v.repeat("DELETE", "files", v.Files/4, v.Each, func(c *caller, i int) error {
		return c.exchange(request{method: http.MethodDelete, bucket: v.bucket, name: fileName(i)}, nil)
	})
	return err
}

func (v *surveyor) batchDeletes() error {
	began, first := time.Now(), v.deleted
	for c := v.caller(); v.deleted == first || v.deleted+pageSize <= v.Files/2 && time.Since(began) < v.Each; v.deleted += pageSize {
		order := []byte("<Delete><Quiet>true</Quiet>")
		for i := range pageSize {
			order = fmt.Appendf(order, "<Object><Key>%s</Key></Object>", fileName(v.deleted+i))
		}
		order = append(order, "</Delete>"...)
		sum := md5.Sum(order)
		err := c.exchange(request{
			method: http.MethodPost, bucket: v.bucket, query: map[string][]string{"delete": {""}},
			header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
			size:   int64(len(order)), body: func() io.ReadCloser { return io.NopCloser(bytes.NewReader(order)) },
		}, nil)
		if err != nil {
			return err
		}
	}
	v.report(Timing{"DeleteObjects, one call at a time", float64(v.deleted-first) / time.Since(began).Seconds(), "files a second"})
	return nil
}

func (v *surveyor) largeFile() error {
	c, began := v.caller(), time.Now()
	speed := func(step string) {
		v.report(Timing{step, float64(v.Large) / 1e6 / time.Since(began).Seconds(), "MB a second"})
	}
	etag, err := v.store(c, largeName, largeValue)
	if err != nil {
		return err
	}
	speed("Upload the large file")
	if err := v.describes(largeName, largeValue, etag, v.Large); err != nil {
		return err
	}
	began = time.Now()
	if err = v.download(c, nil, 0, v.Large); err == nil {
		speed("Download it")
	}
	return err
}

func (v *surveyor) download(c *caller, header http.Header, offset, length int64) error {
	return c.exchange(request{method: http.MethodGet, bucket: v.bucket, name: largeName, header: header}, func(a answer) error {
		want := v.bodies.open(largeValue)
		want.offset, want.size = offset, offset+length
		same, err := v.bodies.matches(a.body, want)
		if a.size != length || err == nil && !same {
			return wrong("the %d bytes from %d of the large file came as %d others", length, offset, a.size)
		}
		return err
	})
}

func (v *surveyor) ranges() error {
	_, err := v.repeat("Ranges of 4 KiB from it", "calls", 1<<62, v.Each, func(c *caller, _ int) error {
		offset := c.rng.Int64N(v.Large - smallRange)
		return v.download(c, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+smallRange-1)}}, offset, smallRange)
	})
	return err
}

func (v *surveyor) createBuckets() error {
	name := func(i int) string { return fmt.Sprintf("%s-%07d", v.bucket, i) }
	created, err := v.repeat("Create buckets", "buckets", v.Survey.Buckets, 6*v.Each, func(c *caller, i int) error { return c.createBucket(name(i)) })
	if err != nil {
		return err
	}
	var names []string
	took, err := v.pages(v.caller(), "", nil, func(p *page) error {
		for _, b := range p.Buckets {
			names = append(names, b.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(names)
	for i := range created {
		if _, found := slices.BinarySearch(names, name(i)); !found {
			return wrong("the bucket %s is not listed", name(i))
		}
	}
	v.report(Timing{"List the buckets", float64(len(names)) / took.Seconds(), "buckets a second"})
	return nil
}
