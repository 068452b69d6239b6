// Package backup keeps snapshots of a cluster in a vault, which is one bucket of any S3 store.
//
// A run only adds objects, under new names. Only Prune removes any, and only by age. So no fault of the cluster,
// and no guess about one, can cost the vault a file. docs/internals/vault.md has the layout and the rules V1 to V6.
//
// Create walks the cluster's listing beside the lists of the newest snapshot, its base. It reuses each equal entry,
// and copies every other file. Restore and Verify read the lists back. None of them keeps local state,
// and each can be split into shards that do not talk to each other.
//
// The decisions are pure functions: which shard has what (shard.go), which snapshots have expired (retention.go),
// and what counts as a break in a cluster's history (history.go).
package backup
