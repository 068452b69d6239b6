package wire

import "baton.example/baton/internal/proto/record"

//msgp:ignore Kind

// Kind says which of a Request's pointers is set. Its number is never sent or stored: the field's name is the tag.
type Kind uint8

// The kinds, in the order of Request's fields.
const (
	KindUnknown Kind = iota // an empty request, or one that only a newer program knows
	KindQuery
	KindCommit
	KindList
	KindMany
	KindWithdraw
	KindPutCopy
	KindPutPush
	KindGetCopy
	KindDrop
	KindScan
	KindCollect
	KindPing
	KindLocate
	KindTally
	KindCount
	KindChanges
	KindCover
	KindAskTime
	KindPingFor
	KindAudit
	KindHints
	KindActivity
	KindLimit
	KindMeter
	KindInspect
	KindDownloads
	KindNotes
	KindCompare
	KindFetchPiece
	KindArrived
	KindHasPieces
	KindCatchUp
	KindCensus
	KindMend
	KindRetire
	KindShow
	KindPutShard
	KindCoded
	KindShardRoom
	KindPutShards
	KindFetchPieces
	KindMakeShards
	KindFetchOld
	KindDropOld
	KindWatch
	KindWitness
	KindRegister
	KindReport
	KindBucket
	KindLatest
	KindAdmin
	kindCount
)

// traits are all that the code which carries a request knows about it.
type traits struct {
	name string
	// bulk means that the request or its answer can be large, so that it must not queue in front of small calls.
	bulk bool
	// prompt means that the handler never waits for a disk, a peer or a config. The simulator checks that.
	prompt bool
	// urgent is as for Request.Urgent.
	urgent  bool
	errand  Errand
	payload payloadPlace
	// fetches, if set, returns the most file bytes that a server reads for the answer, or about how large a page is.
	fetches func(*Request) int64
}

// payloadPlace says which message of a call has a Payload.
type payloadPlace uint8

const (
	inRequest payloadPlace = iota + 1
	inReply
)

var kinds = [kindCount]traits{
	KindUnknown:    {name: "unknown"},
	KindQuery:      {name: "Query", errand: ReadingRecords},
	KindCommit:     {name: "Commit", urgent: true, errand: WritingRecords},
	KindList:       {name: "List", bulk: true, fetches: pageOfList},
	KindMany:       {name: "Many"},
	KindWithdraw:   {name: "Withdraw", urgent: true, prompt: true},
	KindPutCopy:    {name: "PutCopy", bulk: true, errand: WritingBytes, payload: inRequest},
	KindPutPush:    {name: "PutPush", errand: WritingBytes, fetches: sizeOfPush},
	KindGetCopy:    {name: "GetCopy", bulk: true, errand: ReadingBytes, payload: inReply, fetches: rangeOfBlob},
	KindDrop:       {name: "Drop", errand: Reclaiming},
	KindScan:       {name: "Scan", urgent: true, bulk: true},
	KindCollect:    {name: "Collect", urgent: true, bulk: true},
	KindPing:       {name: "Ping", urgent: true},
	KindLocate:     {name: "Locate"},
	KindTally:      {name: "Tally"},
	KindCount:      {name: "Count"},
	KindChanges:    {name: "Changes"},
	KindCover:      {name: "Cover", bulk: true},
	KindAskTime:    {name: "AskTime", urgent: true, prompt: true},
	KindPingFor:    {name: "PingFor"},
	KindAudit:      {name: "Audit", bulk: true},
	KindHints:      {name: "Hints", bulk: true},
	KindActivity:   {name: "Activity", bulk: true},
	KindLimit:      {name: "Limit"},
	KindMeter:      {name: "Meter", bulk: true},
	KindInspect:    {name: "Inspect", bulk: true, errand: Reclaiming},
	KindDownloads:  {name: "Downloads"},
	KindNotes:      {name: "Notes", bulk: true},
	KindCompare:    {name: "Compare", bulk: true},
	KindFetchPiece: {name: "FetchPiece", bulk: true, errand: Coding, payload: inReply, fetches: wholeBlob},
	KindArrived:    {name: "Arrived", prompt: true},
	KindHasPieces:  {name: "HasPieces"},
	KindCatchUp:    {name: "CatchUp"},
	KindCensus:     {name: "Census", bulk: true},
	KindMend:       {name: "Mend"},
	KindRetire:     {name: "Retire"},
	KindShow:       {name: "Show", bulk: true, errand: Coding},
	KindPutShard:   {name: "PutShard", bulk: true, errand: Coding, payload: inRequest},
	KindCoded:      {name: "Coded"},
	KindShardRoom:  {name: "ShardRoom", errand: Coding},
	KindFetchOld:   {name: "FetchOld", bulk: true, fetches: wholeBlob},
	KindDropOld:    {name: "DropOld"},
	KindWatch:      {name: "Watch", urgent: true, bulk: true},
	KindWitness:    {name: "Witness", urgent: true},
	KindRegister:   {name: "Register", urgent: true},
	KindReport:     {name: "Report", urgent: true},
	KindBucket:     {name: "Bucket"},
	KindLatest:     {name: "Latest", urgent: true},
	KindAdmin:      {name: "Admin", bulk: true},

	KindPutShards:   {name: "PutShards", bulk: true, errand: Coding, payload: inRequest},
	KindFetchPieces: {name: "FetchPieces", bulk: true, errand: Coding, payload: inReply, fetches: wholeBlob},
	KindMakeShards:  {name: "MakeShards", bulk: true, errand: Coding, payload: inReply, fetches: wholeBlob},
}

func wholeBlob(*Request) int64 { return record.MaxBlobSize }

// sizeOfPush counts for the call, since the push leaves its pool then.
func sizeOfPush(r *Request) int64 { return min(max(r.PutPush.Size, 0), record.MaxBlobSize) }

// pageOfList goes by a usual entry.
func pageOfList(r *Request) int64 { return min(int64(max(r.List.Files, 0))*256, ListBytes) }

func rangeOfBlob(r *Request) int64 {
	return min(max(r.GetCopy.To-r.GetCopy.From, 0), record.MaxBlobSize) + record.BlockSize
}

func (k Kind) String() string { return kinds[k].name }

// Bulk reports whether the kind takes the lane for large messages.
func (k Kind) Bulk() bool { return kinds[k].bulk }

// Prompt reports whether the handler cannot block, and so may run on the goroutine that reads the connection.
func (k Kind) Prompt() bool { return kinds[k].prompt }

// Errand returns what an answer to the kind shows a server to be fit for.
func (k Kind) Errand() Errand { return kinds[k].errand }

// FetchedBytes returns the most file bytes that the answer to a request can carry.
func (r *Request) FetchedBytes() int64 {
	if fetches := kinds[r.Kind()].fetches; fetches != nil {
		return fetches(r)
	}
	return 0
}

// Kind returns the kind of the first pointer that is set.
func (r *Request) Kind() Kind {
	switch {
	case r.Query != nil:
		return KindQuery
	case r.Commit != nil:
		return KindCommit
	case r.List != nil:
		return KindList
	case r.Many != nil:
		return KindMany
	case r.Withdraw != nil:
		return KindWithdraw
	case r.PutCopy != nil:
		return KindPutCopy
	case r.PutPush != nil:
		return KindPutPush
	case r.GetCopy != nil:
		return KindGetCopy
	case r.Drop != nil:
		return KindDrop
	case r.Scan != nil:
		return KindScan
	case r.Collect != nil:
		return KindCollect
	case r.Ping != nil:
		return KindPing
	case r.Locate != nil:
		return KindLocate
	case r.Count != nil:
		return KindCount
	case r.Changes != nil:
		return KindChanges
	case r.Tally != nil:
		return KindTally
	case r.Cover != nil:
		return KindCover
	case r.AskTime != nil:
		return KindAskTime
	case r.PingFor != nil:
		return KindPingFor
	case r.Audit != nil:
		return KindAudit
	case r.Hints != nil:
		return KindHints
	case r.Activity != nil:
		return KindActivity
	case r.Limit != nil:
		return KindLimit
	case r.Meter != nil:
		return KindMeter
	case r.Inspect != nil:
		return KindInspect
	case r.Downloads != nil:
		return KindDownloads
	case r.Notes != nil:
		return KindNotes
	case r.Compare != nil:
		return KindCompare
	case r.FetchPiece != nil:
		return KindFetchPiece
	case r.Arrived != nil:
		return KindArrived
	case r.HasPieces != nil:
		return KindHasPieces
	case r.CatchUp != nil:
		return KindCatchUp
	case r.Census != nil:
		return KindCensus
	case r.Mend != nil:
		return KindMend
	case r.Retire != nil:
		return KindRetire
	case r.Show != nil:
		return KindShow
	case r.PutShard != nil:
		return KindPutShard
	case r.Coded != nil:
		return KindCoded
	case r.ShardRoom != nil:
		return KindShardRoom
	case r.PutShards != nil:
		return KindPutShards
	case r.FetchPieces != nil:
		return KindFetchPieces
	case r.MakeShards != nil:
		return KindMakeShards
	case r.FetchOld != nil:
		return KindFetchOld
	case r.DropOld != nil:
		return KindDropOld
	case r.Watch != nil:
		return KindWatch
	case r.Witness != nil:
		return KindWitness
	case r.Register != nil:
		return KindRegister
	case r.Report != nil:
		return KindReport
	case r.Bucket != nil:
		return KindBucket
	case r.Latest != nil:
		return KindLatest
	case r.Admin != nil:
		return KindAdmin
	}
	return KindUnknown
}
