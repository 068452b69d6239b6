// Package mirror copies buckets between any two S3 stores.
//
// It walks the two listings of a bucket side by side, so its memory does not grow with the files. For each file it remembers
// how both listings showed it when the two were last known to be equal. A file that both still show in that way is not looked at.
// So a store's dates are only ever compared with that store's own.
//
// A file of several parts is copied in the same parts, which keeps its ETag. A write is conditional only in a restore.
package mirror
