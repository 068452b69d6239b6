//go:build faults && known

package test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// The limit makes every range look late, however fast the machine is. The first round usually shows the bug.
func TestAnOldGatewaysSlowedDownloadIsMeteredOnce(t *testing.T) {
	share(t)
	old, c := buildRelease(t, release6), startCluster(t, local.Options{Servers: 3})
	gateway, err := c.AddGateway(t.Context(), old, c.gatewayFile(ask[keyPair](c, "key", "create", "gw", "--gateway")))
	must(t, err)
	must(t, errors.Join(c.user("s1").createBucket("ink"), c.user("s1").put("ink", "film", content(1, 4e6))))
	ask[api.Limit](c, "limit", "ink", "--bytes", "4MB")
	var got atomic.Int64
	var broken error
	for round := 0; round < 10 && broken == nil; round++ {
		var ranges sync.WaitGroup
		for range 4 {
			r := c.signed(gateway, http.MethodGet, "ink/film", nil)
			r.Header.Set("Range", "bytes=0-")
			ranges.Go(func() {
				if status, text := send(r); status == http.StatusPartialContent {
					got.Add(int64(len(text)))
				}
			})
		}
		ranges.Wait()
		if metered := c.totals("ink").BytesOut; got.Load() > 0 && metered > got.Load()*5/4 {
			broken = fmt.Errorf("%d bytes were downloaded, and %d metered", got.Load(), metered)
		}
	}
	known.Bug(t, broken)
}
