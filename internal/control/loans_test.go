package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestALoanNeedsRoomForItsRecords(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.measure(100*mib, 0)
		loan := api.Move{Bucket: "b0", Replace: 3, In: time.Hour, For: 10 * time.Minute}
		c.leaveRoom(50*mib, c.strangers()...)
		_, err := c.admin.Move(loan)
		c.refused(err, "no room")
		c.leaveRoom(150*mib, c.strangers()...)
		equal(c, "bytes to copy", c.move(loan).Bytes, 300*mib)
	})
}

func TestARouteReturnsToItsLenderHoweverItsLoansOverlap(t *testing.T) {
	const second = time.Second
	for _, secondLasts := range []time.Duration{10 * second, 60 * second} {
		for _, cancelled := range []int{-1, 0, 1} {
			for _, cancelAfter := range []time.Duration{0, 15 * second, 25 * second} {
				withCluster(t, 9, Options{}, func(c *cluster) {
					c.create(1)
					c.work(true)
					owners, strangers := c.route().Last().Owners, c.strangers()
					lender := owners[0]
					var sameZone []config.ServerID
					for _, id := range strangers {
						if id%3 == lender%3 {
							sameZone = append(sameZone, id)
						}
					}
					loans := []*api.Moved{
						c.move(api.Move{From: name(lender), To: name(sameZone[0]), In: 10 * second, For: 40 * second}),
						c.move(api.Move{From: name(sameZone[0]), To: name(sameZone[1]), In: 20 * second, For: secondLasts}),
					}
					time.Sleep(cancelAfter)
					if cancelled >= 0 {
						c.cancel(loans[cancelled])
					}
					c.complete()
					if got := c.route().Last().Owners; got != owners {
						c.Errorf("with a second loan of %v, and loan %d cancelled after %v, the owners are %v, not %v", secondLasts, cancelled, cancelAfter, got, owners)
					}
				})
			}
		}
	}
}
