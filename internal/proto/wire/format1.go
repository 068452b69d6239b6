package wire

// OldBytes is what a server still holds in format 1.
type OldBytes struct {
	Bytes int64 // an upper bound
	// Problem says why a file could not be migrated at the last attempt, and Stuck counts such files.
	Problem string `msg:",omitempty"`
	Stuck   int    `msg:",omitempty"`
}
