package pieces

import "baton.example/baton/internal/proto/record"

//go:generate go tool codecgen -file rows.go -unexported
//msgp:vartuple label header frame extent pieceRow groupRow stateRow layout partRow leftovers

// page numbers the 4 KiB pages of a disk's data files, one file after another.
type page uint64

// extent is a run of pages within one file.
type extent struct {
	Start page
	Pages page
}

// label says how a disk is laid out. It never changes.
type label struct {
	// Salt is random, and never leaves the disk. It goes into the checksum of every header and frame.
	Salt      uint64
	LogPages  page
	FilePages page
}

// header begins a piece. The piece's bytes follow it at once, and then zeros to the end of a page.
// It is the only place that has the key's name, so erasing the piece erases that too.
type header struct {
	ID      record.BlobID
	Key     record.Key
	Size    int
	Sums    record.Sums
	Extents []extent
}

// frame is one page of the log, and one commit.
type frame struct {
	Number uint64
	Ops    []op
	// The rest is zero before format 4. Run is the one before the frame, or zero if the disk had no history.
	Run record.Run
	// Head is the disk's after the frame.
	Head record.Seq
	// Used is what pieces took before the frame, and Written what the files had for them.
	Used, Written page
	// LengthSynced says that Written was synced before the frame was written. It is false before format 5.
	LengthSynced bool
}

type opKind uint8

const (
	opPut       opKind = iota + 1 // ID has arrived, and is where Row says
	opDrop                        // ID is neither held nor lost
	opLose                        // ID is lost, if it is still the arrival Row.Arrival
	opDropGroup                   // the group of ID ends
	opSetValue                    // the group of ID has Value and Layout
	opReap                        // some pieces of a dropped group are freed
	opScrubbed                    // the scrubber goes on from the key in Value
	opStart                       // Run begins, with Files data files
	opSync                        // nothing changes: a task waits for the files to be synced
	opJoin                        // the group of ID has a part here, if only an empty one
	opFound                       // ID is not lost, since another disk has it or lists it as lost
	opLack                        // ID is lost, unless it is held: another disk hands that over
	opRetire                      // the disk takes no more pieces
	opStay                        // it takes them again
)

// op is one change to the index. Applying it depends on nothing but the index, so a replay gives the same result.
type op struct {
	Kind   opKind        `msg:"k"`
	ID     record.BlobID `msg:"i"`
	Row    *pieceRow     `msg:"r,omitempty"`
	Value  []byte        `msg:"v,omitempty"`
	Run    record.Run    `msg:"e,omitempty"`
	Files  int           `msg:"f,omitempty"`
	Layout *layout       `msg:"l,omitempty"`
	// IsNew spares a put its lookup, which would find nothing. It is not logged.
	IsNew bool `msg:"-"`
}

type pieceRow struct {
	Arrival    record.Seq
	Bucket     record.BucketID
	Size       int
	HeaderSize int
	Extents    []extent
	// Stored is when the piece came to this disk, in milliseconds of the Unix epoch. It is zero if that is not known.
	Stored int64
}

// groupRow is one life of a group on a disk, from its first change until DropGroup.
type groupRow struct {
	// Born names this life. It begins the keys of the group's rows, so that forgetting it hides them all.
	Born                record.Seq
	Head                record.Seq // Born <= Head
	Pieces, Bytes, Lost int64
	Value               []byte
	Layout              layout
	// Shards counts the pieces of each shard number, and is replaced, never changed in place. Pieces and Bytes include them.
	Shards     []int64
	ShardBytes int64
}

// layout says which disks a group is on. Each of them stores it, with the value. At a start the one of the highest Version counts.
type layout struct {
	Version uint64
	Parts   []partRow // in the order of group.parts; none stands for this disk alone, with no mask
}

type partRow struct {
	// Reached is where the part's own log of arrivals had got. It names the disk, and shows whether that has gone back.
	Reached record.Position
	Mask    record.Run
}

type stateRow struct {
	Salt     uint64
	Applied  uint64     // the number of the last frame
	Head     record.Seq // rises with each arrival and birth, in any group
	Files    int
	Used     page // by pieces, also those of dropped groups
	Dropped  int  // groups that still have rows
	Scrubbed []byte
	Retiring bool
}

// leftovers is what a run left to erase, with the state in which it stopped.
type leftovers struct {
	Run     record.Run
	Applied uint64
	Used    page
	Extents []extent
}
