package extension

const (
	// StandbyCode comes with 503 from a standby site, which serves only its workers.
	StandbyCode = "SiteIsStandby"
	// PrimaryCode comes with 409 from a site that is none, to a worker that takes it for one.
	PrimaryCode = "SiteIsPrimary"
	// WorkerHeader marks a request of the root's as that of a standby's worker.
	WorkerHeader = "Baton-Worker"
	// CopyParam selects a worker's calls on a key: POST reserves a copy, GET reads its original, and PUT writes it.
	CopyParam = "baton-copy"
	// CopyVersionsParam selects a worker's calls on a key's versions: POST lists them, and PUT changes them.
	CopyVersionsParam = "baton-copy-versions"
)
