package control

import (
	"math/rand/v2"
	"strings"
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

// The zone has two servers, so the second loan's first choice is the first one's lender.
func TestALenderBorrowsNoRouteThatIsOnItsWayBack(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.work(true)
		owners := c.route().Last().Owners
		lender, borrower := name(owners[0]), name((owners[0]+2)%6+1)
		c.move(api.Move{From: lender, To: borrower, For: 30 * time.Second})
		time.Sleep(10 * time.Second)
		_, err := c.admin.Move(api.Move{From: borrower, To: lender, For: time.Minute})
		c.refused(err, "another loan")
		c.move(api.Move{From: borrower, For: time.Minute})
		c.complete()
		equal(c, "the owners after both loans", c.route().Last().Owners, owners)
	})
}

func TestRandomLoansLeaveARouteWithItsOwners(t *testing.T) {
	for seed := range uint64(70) {
		random := rand.New(rand.NewPCG(seed, 0))
		seconds := func(most int) time.Duration { return time.Duration(1+random.IntN(most)) * time.Second }
		withCluster(t, 5+random.IntN(5), Options{}, func(c *cluster) {
			c.create(1)
			c.work(true)
			owners := c.route().Last().Owners
			for range 2 + random.IntN(3) {
				_, err := c.admin.Move(api.Move{Bucket: "b0", Replace: 1 + random.IntN(2), In: seconds(20), For: 5*time.Second + seconds(30)})
				if err != nil && !strings.Contains(err.Error(), "another loan") {
					c.Fatal(err)
				}
				time.Sleep(seconds(10))
			}
			c.complete()
			if got := c.route().Last().Owners; got != owners {
				c.Errorf("seed %d: the owners are %v, not %v", seed, got, owners)
			}
		})
	}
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
