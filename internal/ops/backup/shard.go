package backup

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
)

const mostShards = 10_000

// Shard is one of Of processes that share a job. Index counts from 0. The zero Shard is all of the job.
type Shard struct{ Index, Of int }

// Set reads "I/N".
func (s *Shard) Set(text string) error {
	index, of, _ := strings.Cut(text, "/")
	i, indexErr := strconv.Atoi(strings.TrimSpace(index))
	n, ofErr := strconv.Atoi(strings.TrimSpace(of))
	if errors.Join(indexErr, ofErr) != nil || i < 0 || i >= n || n > mostShards {
		return fmt.Errorf("write I/N, such as 0/4: I counts from 0 to N-1, and N is at most %d", mostShards)
	}
	*s = Shard{i, n}
	return nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.count()) }

// Type implements pflag.Value.
func (Shard) Type() string { return "shard" }

func (s Shard) count() int { return max(s.Of, 1) }

// has deals out things of unknown size by their names.
func (s Shard) has(name string) bool {
	return extension.KeyHash(name)%uint64(s.count()) == uint64(s.Index)
}

// span is a share of something, as a range of 64-bit fractions with both ends included.
type span struct {
	First uint64 `json:"first,string"`
	Last  uint64 `json:"last,string"`
}

func wholeSpan() span { return span{0, math.MaxUint64} }

func (s span) has(at uint64) bool       { return s.First <= at && at <= s.Last }
func (s span) overlaps(other span) bool { return s.First <= other.Last && other.First <= s.Last }

// of returns about how much of a count falls in the span.
func (s span) of(c Count) Count {
	share := float64(s.Last-s.First) / math.MaxUint64
	return Count{int64(share * float64(c.Files)), int64(share * float64(c.Bytes))}
}

// fraction returns part/all in 64 bits. part is less than all.
func fraction(part, all uint64) uint64 {
	quotient, _ := bits.Div64(part, 0, all)
	return quotient
}

// weight is about the time that a count takes, in small files. A bucket's own calls cost as much as a few files,
// and a file's calls as much as its first 256 KiB.
func (c Count) weight() uint64 { return 8 + uint64(max(c.Files, 0)) + uint64(max(c.Bytes, 0))>>18 }

// deal lays the items end to end, cuts that line into equal lengths, and returns the shard's share of each item
// that it touches. So shards are even however unequal the items are, and at most N-1 items are shared.
func (s Shard) deal(items []Count) map[int]span {
	var total uint64
	for _, item := range items {
		total += item.weight()
	}
	n := uint64(s.count())
	from, to := total*uint64(s.Index)/n, total*uint64(s.Index+1)/n
	shares, start := map[int]span{}, uint64(0)
	for i, item := range items {
		end := start + item.weight()
		if max(from, start) < min(to, end) {
			share := span{fraction(max(from, start)-start, item.weight()), math.MaxUint64}
			if to < end {
				share.Last = fraction(to-start, item.weight()) - 1
			}
			shares[i] = share
		}
		start = end
	}
	return shares
}

// stripesOf returns a shard's stripes of the buckets that exist, with their expected counts.
// A bucket that is newer than the plan goes whole to one shard.
func (p *plan) stripesOf(s Shard, existing []string) (stripes []stripe) {
	names := slices.Sorted(maps.Keys(p.Buckets))
	sizes := make([]Count, len(names))
	for i, name := range names {
		sizes[i] = p.Buckets[name]
	}
	shares := s.deal(sizes)
	for _, bucket := range existing {
		i, planned := slices.BinarySearch(names, bucket)
		switch share, dealt := shares[i]; {
		case planned && dealt:
			stripes = append(stripes, stripe{Bucket: bucket, span: share, Count: share.of(sizes[i])})
		case !planned && s.has(bucket):
			stripes = append(stripes, stripe{Bucket: bucket, span: wholeSpan()})
		}
	}
	return stripes
}

// pick returns the range of n equal pieces that begin within the span.
func (s span) pick(n int) (from, to int) {
	for i := range n {
		at := fraction(uint64(i), uint64(n))
		if at < s.First {
			from = i + 1
		}
		if at <= s.Last {
			to = i + 1
		}
	}
	return from, to
}
