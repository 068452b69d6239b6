// Package identity keeps a server off directories that are not its own (rule D1). It would drop all that they hold,
// since its routes and groups have no use for it.
//
// The folder of the records, and each folder of pieces, has a label that names its cluster and its server.
//
// # Labels
//
// Each folder's label has its server's name, its cluster's id and an id of its own, twice, with checksums. The cluster's
// id is in the config from format 3 on. Until then a digest of the secret stands in. A start checks the labels before it
// opens anything, what unlabelled folders record before it opens the pieces, and everything against the controller's
// config before it registers. If neither a control member nor the records can name the cluster, a further disk must have
// the digest of this secret or of the first disk. No piece moves between the disks until the server has booted. Once its config shows a later boot of its name, a process answers nothing, even to itself.
// It checks before each answer and after it. A boot from another address waits while that name still reports.
//
// A damaged label is logged and written again. A directory of release 0.1.0 or 0.2.0 is labelled once its name, its config
// and the blobs that it holds have been checked. Another member must have one of the blobs of a further disk.
package identity
