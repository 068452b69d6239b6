package wire

//msgp:ignore Errand

// Errand is a purpose of calls. Health is kept for each, because a server whose disk hangs still answers some.
type Errand uint8

// The errands. Every call also counts for Anything.
const (
	Anything Errand = iota
	ReadingRecords
	WritingRecords
	ReadingBytes
	WritingBytes
	Reclaiming
	Coding
	ErrandCount
)

func (e Errand) String() string {
	return [ErrandCount]string{
		"anything", "reading records", "writing records", "reading bytes", "writing bytes", "reclaiming", "coding",
	}[e]
}
