package api

import (
	"fmt"
	"reflect"
	"slices"

	"baton.example/baton/internal/proto/config"
)

// The commands behind export and import.
const (
	CommandBuckets      = "bucket list"   // BucketsQuery to a list of Bucket, which is empty after the last
	CommandImportBucket = "import bucket" // takes a Bucket
	CommandLacks        = "import lacks"  // a part of an Export to a bool: whether an import would still add something of it
	CommandMarkHistory  = "export mark"   // takes a random config.Token
	CommandImportKey    = "import key"    // takes an ImportKey
)

// ExportFormat is the version of an Export.
const ExportFormat = 1

// Export is all that a cluster knows of its teams but their files. It holds no secret.
type Export struct {
	Format  int      `json:"format"`
	Cluster uint64   `json:"cluster,string,omitempty"` // as in Status; only a file that export has written has it
	Point   string   `json:"point,omitempty"`          // likewise, as in History
	Buckets []Bucket `json:"buckets"`
	Keys    []Key    `json:"keys"`
}

// Continues reports whether e is of an earlier export's cluster, or has anything of its teams. A cluster that is still being restored has not.
func (e *Export) Continues(earlier *Export) bool {
	if e.Cluster != 0 && e.Cluster == earlier.Cluster {
		return true
	}
	if len(earlier.Keys) == 0 {
		ruled := func(b Bucket) bool { return b.IsRuled() }
		return !slices.ContainsFunc(earlier.Buckets, ruled) || slices.ContainsFunc(e.Buckets, ruled)
	}
	present := e.accessKeys()
	return slices.ContainsFunc(earlier.Keys, func(k Key) bool { return present[k.AccessKey] })
}

func (e *Export) accessKeys() map[string]bool {
	present := map[string]bool{}
	for _, k := range e.Keys {
		present[k.AccessKey] = true
	}
	return present
}

// Undoes names the keys, quotas and CORS rules that e does not have as an earlier export has them.
func (e *Export) Undoes(earlier *Export) (names []string) {
	keys, buckets := e.accessKeys(), map[string]Bucket{}
	for _, k := range earlier.Keys {
		if !keys[k.AccessKey] {
			names = append(names, fmt.Sprintf("the key %s (%q)", k.AccessKey, k.Name))
		}
	}
	for _, b := range e.Buckets {
		buckets[b.Bucket] = b
	}
	for _, was := range earlier.Buckets {
		is := buckets[was.Bucket]
		if is.MaxBytes != was.MaxBytes || is.MaxFiles != was.MaxFiles {
			names = append(names, "the quota of "+was.Bucket)
		}
		if !reflect.DeepEqual(is.Rules(), was.Rules()) {
			names = append(names, "the CORS rules of "+was.Bucket)
		}
	}
	return names
}

// Imported is the result of an import, or of a part of one.
type Imported struct {
	Buckets int `json:"buckets"`
	Keys    int `json:"keys"`
	// Left says what of the export has not been applied, because the cluster has something newer.
	Left []string `json:"left,omitempty"`
	// Missing answers the import of a bucket that is to be created first.
	Missing bool `json:"missing,omitempty"`
}

// BucketsQuery asks for a page of the buckets named From or later.
type BucketsQuery struct {
	From string `json:"from"`
}

// Bucket is a bucket's name and its settings.
type Bucket struct {
	Quota
	CORS []CORSRule `json:"cors,omitempty"`
}

// IsRuled reports whether the bucket has a quota or CORS rules.
func (b *Bucket) IsRuled() bool { return b.MaxBytes != 0 || b.MaxFiles != 0 || len(b.CORS) > 0 }

// Arguments implements Logged.
func (b *Bucket) Arguments() (string, bool) { return b.Bucket, true }

// CORSRule is a config.CORSRule under the names that the AWS tools use.
type CORSRule struct {
	ID             string   `json:"ID,omitempty"`
	Origins        []string `json:"AllowedOrigins"`
	Methods        []string `json:"AllowedMethods"`
	Headers        []string `json:"AllowedHeaders,omitempty"`
	ExposedHeaders []string `json:"ExposeHeaders,omitempty"`
	MaxAge         *int32   `json:"MaxAgeSeconds,omitempty"`
}

// Rules converts the bucket's.
func (b *Bucket) Rules() (rules []config.CORSRule) {
	for _, r := range b.CORS {
		rules = append(rules, config.CORSRule(r))
	}
	return rules
}

// ImportKey orders a key under the id that another cluster gave it.
type ImportKey Key

// Order returns the order that would create a key with the same rights.
func (k *ImportKey) Order() *CreateKey {
	return &CreateKey{Name: k.Name, Admin: k.Admin, ReadAll: k.ReadAll, Read: k.Read, Write: k.Write, Secret: k.Secret}
}

// Arguments implements Logged.
func (k *ImportKey) Arguments() (string, bool) {
	rights, _ := k.Order().Arguments()
	return k.AccessKey + " " + rights, true
}
