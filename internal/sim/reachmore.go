package sim

const Stopped Check = "stopped"

// The marks that only RunRedeploy reaches.
const (
	provenInStorm     Mark = "server with bytes stopped on a proof in a storm"
	batchStopped      Mark = "several servers stopped at once"
	faultWhileStopped Mark = "one more fault while a server was stopped"
	redeployResumed   Mark = "redeploy resumed"
	redeployAborted   Mark = "redeploy aborted"
)

// ExpectedOfRedeploys is Expected for RunRedeploy.
func ExpectedOfRedeploys() []Mark {
	return []Mark{provenInStorm, batchStopped, faultWhileStopped, redeployResumed, redeployAborted}
}

// The marks that only RunDownloads reaches.
const (
	downloadResumed   Mark = "download resumed and ended whole"
	downloadOvertaken Mark = "download resumed while its file was replaced"
	downloadFollowed  Mark = "download followed its file to new owners"
)

// ExpectedOfDownloads is Expected for RunDownloads.
func ExpectedOfDownloads() []Mark {
	return []Mark{downloadResumed, downloadOvertaken, downloadFollowed}
}
