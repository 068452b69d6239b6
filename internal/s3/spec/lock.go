package spec

// The headers in which a write brings a version's lock, and a download shows it.
const (
	LockModeHeader  = "X-Amz-Object-Lock-Mode"
	LockDateHeader  = "X-Amz-Object-Lock-Retain-Until-Date"
	LegalHoldHeader = "X-Amz-Object-Lock-Legal-Hold"
)
