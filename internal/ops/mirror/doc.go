// Package mirror moves buckets in from another S3 store. A run is exact, or it fails. Four rules see to that.
//
// A listing ends only when its store says so, and its order means nothing. Each listed file is accounted for:
// it is copied, found equal, named as failed, or absent from a second whole listing (job.go).
//
// No copy appears before its bytes are proven, by the source's ETag or else by a second reading (proof.go).
//
// The mirror changes only what it has written itself. Its state has the version of each copy, and the destination
// checks that version as it commits. Out of Baton the mirror only adds (rights.go).
// Once others write to Baton it deletes nothing, and a state that is newer than the buckets adds nothing (cutover.go).
//
// A restore replaces nothing, and fills only buckets that have refused every delete (restore.go).
package mirror
