package control

import (
	"strings"
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestOrdersThatWouldOutgrowAMessageAreRefused(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		const buckets, fitting = 60, 47
		c.create(buckets)
		set := func(b record.BucketID, bytes int) wire.Status {
			rules := []config.CORSRule{{Origins: []string{strings.Repeat("a", bytes)}}}
			return c.change(wire.BucketChange{Action: wire.SetCORS, ID: b, CORS: rules}).Status
		}
		for b := range record.BucketID(fitting) {
			equal(c, "a mebibyte of rules that fits", set(b+1, 1<<20), wire.OK)
		}
		equal(c, "one that does not", set(buckets, 1<<20), wire.Full)
		for size, more := 0, 1<<19; more > 0; more /= 2 {
			if set(buckets, size+more) == wire.OK {
				size += more
			}
		}
		key := api.CreateKey{Name: strings.Repeat("k", config.MaxKeyName), Token: 1, Read: []string{"b0"}}
		_, err := c.admin.CreateKey(key)
		equal(c, "a key is refused", err != nil && strings.Contains(err.Error(), config.ErrTooBulky.Error()), true)

		restored, err := config.Decode(c.config().Encode())
		equal(c, "the error of a snapshot", err, nil)
		equal(c, "its verdict", restored.CheckBulk(&config.Delta{}, 1<<10), config.ErrTooBulky)

		equal(c, "fewer rules", set(1, 10), wire.OK)
		_, err = c.admin.CreateKey(key)
		equal(c, "the key's error then", err, nil)
	})
}
