//go:build mutants

package sim_test

// redeployMutants break the proof that a server may be stopped, or the redeploy around it.
func redeployMutants() []mutant {
	return []mutant{
		{"redeploy-stops-unproven", safety, 3000, one("control/lend.go", "case !r.stillProves(route, proven[route.ID], batch):", "case false:")},
		{"redeploy-proof-without-bytes", safety, 3000, one("ops/admin/prove.go", "logs, wire.HasBytes)", "logs, wire.HasRecords)")},
		{"redeploy-proof-by-one-owner", safety, 3000, one("ops/admin/prove.go", "holders[i] >= config.Quorum", "holders[i] >= 1")},
		{"redeploy-hands-back-too-soon", safety + ",stopped", 3000, one("proto/config/redeploy.go", " || t.Stage == Stopping", "")},
	}
}

// downloadMutants break what a download does when no server has supplied a chunk.
func downloadMutants() []mutant {
	const resume = "b.run(func() error { b.download(b.asked[0]); return b.receive() })"
	return []mutant{
		{"download-resumes-the-new-file", safety, 200, one("server/coord/body.go", resume, `b.run(func() error {
			if r, err := (&reader{op: b.op}).pass(); err == nil && len(r.Blobs) > 0 { b.asked[0].Blob = r.Blobs[0] }
			b.download(b.asked[0])
			return b.receive()
		})`)},
		{"download-keeps-its-holders", liveness, 200, one("server/coord/body.go", resume, "func() error { b.download(b.asked[0]); return b.receive() }()")},
	}
}
