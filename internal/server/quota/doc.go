// Package quota counts what buckets hold, and keeps writes within their quotas.
//
// Quotas go by the owners' counts. A write that its server's share of 1% of the quota does not cover leaves a claim with
// two owners, and learns the others' claims. A record is sent only while its claim holds. A claim lapses after 3 s unless
// renewed, and keeps its room until a keeper has committed its key again, which shuts out a record that is still on its way.
// A count is raised by the recent commits that other owners have taken and its own server has not.
// A split bucket is counted route by route, or from shares of its owners' totals until they have scanned it.
package quota
