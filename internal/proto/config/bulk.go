package config

import "errors"

// maxBulk bounds the parts of a config whose size users choose: the keys' names and grants, and the CORS rules.
// A whole config must fit in one message, or no blank server could boot and no control member could join.
const maxBulk = 48 << 20

// grantBytes is the most that a Grant takes when it is encoded.
const grantBytes = 7

// ErrTooBulky refuses an order that would pass maxBulk.
var ErrTooBulky = errors.New("the cluster's access keys and its buckets' rules, tags and policies would take " +
	"over 48 MiB together: remove some, or give keys fewer buckets")

// Bulk returns what the key adds to a config's.
func (k *Key) Bulk() int { return len(k.Name) + len(k.Prefix) + grantBytes*len(k.Grants) }

// BulkOf returns what CORS rules add to a config's.
func BulkOf(rules []CORSRule) (n int) {
	for i := range rules {
		n += rules[i].Msgsize()
	}
	return n
}

// CheckBulk returns ErrTooBulky unless c has room for so many more bytes, beside those that a delta adds.
// What adds nothing always fits, so a config that is too large can be mended.
func (c *Config) CheckBulk(d *Delta, more int) error {
	if more <= 0 {
		return nil
	}
	for i := range d.CreateKeys {
		more += d.CreateKeys[i].Bulk()
	}
	for i := range d.CreateBuckets {
		more += len(d.CreateBuckets[i].Tags)
	}
	for _, change := range d.CORS {
		more += BulkOf(change.Rules)
	}
	for i := range d.Options {
		if change := &d.Options[i]; change.Of != NotExported && change.Of != ItsQuota && change.Of != ItsLimit {
			more += change.Options.Bulk()
		}
	}
	if c.bulk+more > maxBulk {
		return ErrTooBulky
	}
	return nil
}
