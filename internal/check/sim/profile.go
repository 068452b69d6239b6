package sim

import (
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

const (
	ms      = time.Millisecond
	maxSkew = 2 * time.Second
)

// profile is what a seed stresses. Most faults are off in most seeds: a run with few kinds of trouble gets much
// further into each of them, and does not hide one stale value behind the next write.
type profile struct {
	hasGateway bool
	// pushes has a gateway push the blobs of uploads, and pBadPush is the chance that a push goes wrong.
	pushes   bool
	pBadPush float64
	// isDrill replaces the storm by a single fault, under which the time limits are strict.
	isDrill bool

	servers, zones, controls int
	furtherDisks             int   // in each server
	diskSize                 int64 // of a server's first disk; zero is roomy
	cacheBytes               uint64
	settings                 config.Settings
	overrides                config.Overrides // for a script that restarts the controller with other settings
	tuning                   records.Tuning
	scanPage, compactEvery   int
	skew, syncTime           time.Duration
	// ownClocks gives each coordinator its own wall clock in place of the cluster time, which no order may depend on.
	ownClocks bool

	length time.Duration // of the storm
	long   time.Duration // bounds delays, pauses and outages

	// Clients. The chances of the kinds of request are tried in the order of the fields.
	files, scratchFiles                             int
	prefilled                                       bool // every key has a file before the storm
	writes                                          int  // how many more may begin
	think                                           time.Duration
	pList, pRead, pDelete, pMultipart               float64
	pConditional, pReserved                         float64
	pBlob, pLarge, pSlowUpload, pAbandon, pBoundary float64

	// The operator.
	// ahead, if not zero, is the least notice of an order. Floors rise under a plan only if that is several seconds.
	ahead                                time.Duration
	churn                                time.Duration
	pHasty, pLoan, pUndo, pSplit, pDrain float64

	// The network and the scheduler.
	pLoss, pSlow, pRepeat, pStall, pDoze            float64
	pStraggle, pLone, pPartial, pNoRepair, pNoFetch float64
	pSlowScan, pSlowConfig, pLoneCrash              float64
	pLagAtFix, pLagAtFloor                          float64
	pCoderRaced                                     float64
	pSilent                                         float64 // that a message is lost without the caller being told

	// Faults.
	slowLedger       time.Duration // keeps windows unsettled for longer
	faultGap         time.Duration
	faults           []fault
	pJolt, pLoseDisk float64
	pUnsure          float64
}

// The shares of each simulation's seeds that run as users do. A coded run takes about twice as long as another.
const (
	pCached = 0.5
	pCoded  = 0.08
	pKept   = 0.1 // small blobs keep their copies
	// cacheBytes is more than any run reads, since what a full cache evicts is not decided by the seed.
	cacheBytes = 1 << 30
)

// varied gives some seeds a cache of blobs, some coding, and some hasty stand-ins.
// Its draws are apart from the run's, which they leave as they are.
func (p profile) varied(w *world.World) profile {
	apart := world.New(^w.Seed)
	if apart.Chance(pCached) {
		p.cacheBytes = cacheBytes
	}
	if apart.Chance(pCoded) && p.settings.CodeAfter == 0 {
		p.zones, p.settings.Code, p.settings.CodeAfter = 3, config.AutoCode, world.Pick(apart, 100*ms, 500*ms)
		if p.diskSize == 0 { // a fleet that is filled has a size of its own
			p.servers, p.prefilled, p.pBlob = max(p.servers, 6), true, 1
		}
	}
	p.settings.StandInAfter = world.Pick(apart, 0, 100*ms)
	if w.Seed >= versionedSeeds {
		p.settings.LifecycleDay = world.Pick(apart, 0, 0, 2*time.Minute)
	}
	if apart.Chance(pKept) {
		p.settings.CodeAbove = record.InlineLimit + 50 // about half of the blobs
	}
	return p
}

func drawProfile(w *world.World) profile { return drawPlainProfile(w).varied(w) }

// drawPlainProfile is what each simulation's profile starts from.
func drawPlainProfile(w *world.World) profile {
	chance := func(choices ...float64) float64 { return world.Pick(w, choices...) }
	span := func(choices ...time.Duration) time.Duration { return world.Pick(w, choices...) }
	p := profile{
		isDrill: w.Chance(0.12),

		servers: world.Pick(w, 5, 6, 6, 7), zones: world.Pick(w, 3, 7, 7), controls: world.Pick(w, 1, 1, 2, 3),
		settings: config.Settings{
			LookBack: span(0, 0, 0, 200*ms, 5*time.Second), RenewEvery: span(300*ms, time.Second, 3*time.Second),
			Grace: span(0, 0, 0, 0, 1500*ms), ReplaceAfter: span(time.Second, time.Hour, time.Hour), ReplaceRoutes: world.Pick[int64](w, 1, 256),
		},
		tuning: records.Tuning{
			SegmentSize: world.Pick[int64](w, 8<<10, 16<<10, 64<<10), Reserve: 256 << 10,
			Checkpoint: span(time.Second, 5*time.Second), Retention: span(2*time.Second, time.Minute), Scrub: 10 * time.Second,
		},
		scanPage: world.Pick(w, 1, 2, 0), compactEvery: world.Pick(w, 5, 0),
		skew: span(0, 200*ms, maxSkew), syncTime: span(ms, ms, 10*ms, 40*ms), ownClocks: w.Chance(0.5),

		length: span(3*time.Second, 6*time.Second, 12*time.Second), long: span(500*ms, 2*time.Second, 6*time.Second),

		files: world.Pick(w, 1, 1, 2, 3, 5), scratchFiles: world.Pick(w, 0, 0, 0, 1, 2),
		prefilled: w.Chance(0.5), writes: 60, think: span(100*ms, 400*ms, 1500*ms),
		pList: chance(0, 0.1, 0.3), pRead: chance(0.3, 0.6), pDelete: chance(0.1, 0.35, 0.6),
		pConditional: chance(0, 0, 0.3, 0.9), pReserved: chance(0, 0, 0.2, 0.7),
		pBlob: chance(0, 0.5, 1, 1), pLarge: chance(0, 0, 0, 0, 0, 0, 0, 0, 0, 0.15), pSlowUpload: chance(0, 0.1, 0.4),
		pAbandon: chance(0, 0, 0.3), pBoundary: chance(0, 0.5, 0.75),

		churn:  span(400*ms, 1500*ms, 4*time.Second),
		pHasty: chance(0.05, 0.3, 1), pLoan: chance(0, 0, 0.3), pUndo: chance(0, 0.1, 0.4), pSplit: chance(0, 0, 0.3),
		pDrain: chance(0, 0, 0, 0.3),

		pLoss: chance(0, 0, 0.02, 0.1), pSlow: chance(0, 0.01, 0.05, 0.15), pRepeat: chance(0, 0.02, 0.2), pStall: chance(0, 0.001, 0.01),
		pDoze:     chance(0, 0.1, 0.4),
		pStraggle: chance(0, 0.7, 0.95), pLone: chance(0, 0.2, 0.6), pPartial: chance(0, 0.3, 0.9), pNoRepair: chance(0, 0.9, 1),
		pNoFetch:  chance(0, 0, 0.9),
		pSlowScan: chance(0, 0.1, 0.3), pSlowConfig: chance(0, 0, 0.1), pLagAtFix: chance(0, 0.2, 0.7), pLagAtFloor: chance(0, 0.7),
		pLoneCrash: chance(0, 0.2, 0.9), pSilent: chance(0, 0.2, 1),

		slowLedger: span(0, 0, 500*ms), faultGap: span(400*ms, 1500*ms, 5*time.Second),
		pJolt: chance(0, 0, 0.01, 0.05), pLoseDisk: chance(0, 0.5), pUnsure: chance(0, 0, 0.1),
	}
	if w.Chance(0.6) { // a quiet network and a few writes, most of them partial and at a boundary
		p.writes, p.think, p.files = 3+w.IntN(10), span(500*ms, 2*time.Second), world.Pick(w, 1, 1, 2, 3)
		p.pLoss, p.pSlow, p.pStall = 0, chance(0, 0.01), 0
		p.pStraggle, p.pLone, p.pPartial, p.pNoRepair = chance(0.7, 0.95), chance(0.3, 0.6), 0.9, chance(0, 0.9, 1)
		p.pBoundary, p.pSilent = chance(0.5, 0.75), chance(0, 0.2)
	}
	pFault := 0.25
	if w.Chance(0.3) { // little that keeps a window from completing, so that floors rise under late requests and plans
		p.ahead, p.length, p.long = span(0, w.Between(8*time.Second, 12*time.Second)), 6*time.Second, span(2*time.Second, 4*time.Second)
		p.settings.RenewEvery, p.settings.Grace, p.skew, p.syncTime = span(300*ms, 600*ms), 0, span(0, 200*ms), ms
		p.prefilled, p.writes, p.think, p.files, p.pRead, p.pDelete = true, 40, span(300*ms, time.Second), 1+w.IntN(3), 0.3, 0.5
		p.churn, p.pHasty, p.pLoan, p.pUndo, p.pDrain, p.slowLedger = span(400*ms, 1500*ms), 0.05, 0, 0, 0, 0
		p.pLoss, p.pSlow, p.pStall, p.pSilent, p.pSlowConfig, p.pNoFetch, p.pSlowScan = 0, 0, 0, 0, 0, 0, chance(0, 0, 0.1)
		p.pLagAtFix, p.pLagAtFloor, p.pStraggle, p.pLoneCrash, p.pJolt, p.pUnsure, pFault = 0, 0.7, 0.7, 0, 0, 0, 0.03
		if p.ahead > 0 {
			p.pNoRepair, p.pLone = 0, chance(0, 0.2)
		}
	}
	// The uploads that begin before the storm expire during it, or after it.
	p.pMultipart, p.settings.UploadExpiry = chance(0, 0, 0, 0, 0.2, 0.5), w.Between(3*time.Second, 15*time.Second)
	p.furtherDisks = world.Pick(w, 0, 0, 1, 2)
	for f := range numFaults {
		if w.Chance(pFault) {
			p.faults = append(p.faults, f)
		}
	}
	if p.isDrill {
		p.scratchFiles = max(p.scratchFiles, 1) // or too few drills would delete a bucket
	}
	return p
}
