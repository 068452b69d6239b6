package wire

// Cover asks a server whether others can do without their copies of some routes. Each Under names a settled window.
// The server first raises its fences, so the Sender of its reply lies past all that it took under earlier windows.
type Cover struct {
	Routes []Under
	// Logs are such Senders. The server must have merged that much of each one that it follows.
	Logs []Sender
}

// CoverReply has a verdict for each route, in the order of the request.
type CoverReply struct{ Routes []Coverage }

// Coverage is how much a server holds of what was written before a window. Each value implies those below it.
type Coverage uint8

// The degrees of coverage.
const (
	Unfenced Coverage = iota // the window is out of date, or the server does not know it yet
	Fenced
	HasRecords // it has pulled for the window, and merged the logs
	HasBytes   // and it has every inline body of the records stamped before the window
)
