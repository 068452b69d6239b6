package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/api"
)

// Selection is the files that an operator has listed.
type Selection struct {
	Files map[api.File]bool
	// Audited is set for the whole output of an audit. Each of its files was there, so an absent one has been deleted.
	Audited bool
	// isReport is set for the output of a command, and buckets has those that it names as having failed as a whole.
	isReport bool
	buckets  []string
}

// beginsAsJSON matches no ordinary key, so a report that was cut short is not taken for a list of keys.
var beginsAsJSON = regexp.MustCompile(`^\s*(\{\s*["}]|\[\s*["{\]])`)

// ParseSelection reads what audit, restore or verify print with --json, a JSON list, or a key on each line.
// Without a bucket, each key begins with its own bucket and a slash.
func ParseSelection(text, bucket string) (*Selection, error) {
	s := &Selection{Files: map[api.File]bool{}}
	if beginsAsJSON.MatchString(text) {
		return s, s.addJSON([]byte(strings.TrimSpace(text)), bucket)
	}
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("it is empty")
	}
	for line := range strings.Lines(text) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		if err := s.addPath(strings.TrimRight(line, "\r\n"), bucket); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Selection) addPath(path, bucket string) error {
	file := api.File{Bucket: bucket, Key: path}
	if rest, isURL := strings.CutPrefix(path, "s3://"); isURL || bucket == "" {
		file.Bucket, file.Key, _ = strings.Cut(rest, "/")
	}
	return s.add(file, path)
}

func (s *Selection) add(file api.File, path string) error {
	if file.Bucket == "" || file.Key == "" {
		return fmt.Errorf("%q is not like BUCKET/KEY", path)
	}
	s.Files[file] = true
	return nil
}

func (s *Selection) addJSON(text []byte, bucket string) (err error) {
	var items []json.RawMessage
	if text[0] == '[' {
		err = json.Unmarshal(text, &items)
	} else {
		s.isReport = true
		items, err = s.itemsOfReport(text)
	}
	for i := 0; i < len(items) && err == nil; i++ {
		err = s.addItem(items[i], bucket)
	}
	return err
}

func (s *Selection) addItem(item json.RawMessage, bucket string) error {
	var path string
	if json.Unmarshal(item, &path) == nil {
		return s.addPath(path, bucket)
	}
	var file api.File
	if err := json.Unmarshal(item, &file); err != nil {
		return err
	}
	if file.Key == "" && file.Bucket != "" {
		s.buckets = append(s.buckets, file.Bucket)
		return nil
	}
	file.Bucket = cmp.Or(file.Bucket, bucket)
	return s.add(file, string(item))
}

// within returns the part that is in one bucket. It refuses to drop any of an operator's own list, or all of a report.
func (s *Selection) within(bucket string) (*Selection, error) {
	part := *s
	part.Files = maps.Clone(s.Files)
	maps.DeleteFunc(part.Files, func(file api.File, _ bool) bool { return file.Bucket != bucket })
	part.buckets = slices.DeleteFunc(slices.Clone(s.buckets), func(name string) bool { return name != bucket })
	kept := len(part.Files) + len(part.buckets)
	if dropped := len(s.Files) + len(s.buckets) - kept; dropped > 0 && (!s.isReport || kept == 0) {
		return nil, fmt.Errorf("--only lists files outside the bucket %s (%d): leave them out, or --bucket", bucket, dropped)
	}
	return &part, nil
}

func (s *Selection) itemsOfReport(text []byte) ([]json.RawMessage, error) {
	var report struct {
		Lost, Failed []json.RawMessage
		Unreachable  *int
	}
	if err := json.Unmarshal(text, &report); err != nil {
		return nil, err
	}
	s.Audited = report.Unreachable != nil
	if report.Lost == nil && report.Failed == nil && !s.Audited {
		return nil, errors.New(`it has neither "lost" nor "failed"`)
	}
	return append(report.Lost, report.Failed...), nil
}
