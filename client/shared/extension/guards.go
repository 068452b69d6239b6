package extension

// NoVersion is the IfVersionHeader of a write to a key that must have neither a file nor a delete marker.
const NoVersion = "none"

// KeepParam has a write refused, with WouldDestroyCode, if it would destroy a version.
const KeepParam = "x-baton-keep"

// The values of KeepParam.
const (
	// KeepAll needs versioning to be enabled.
	KeepAll = "all"
	// KeepOlder lets a write replace the current version, and no other. RestoreLost implies it.
	KeepOlder = "older"
)

// WouldDestroyCode is the error that refuses a write with KeepParam.
const WouldDestroyCode = "WouldDestroyVersion"

// GuardsHeader comes with the answer to RestoreAsk once every server heeds KeepParam, and takes a listing's
// BatonSource or NoVersion as IfVersionHeader. TimeHeader comes with it.
const GuardsHeader = "X-Baton-Guards"
