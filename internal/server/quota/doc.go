// Package quota counts what buckets hold, and keeps writes within their quotas.
// docs/internals/quotas.md has the rules, Q1 to Q5.
//
// A write has a Charge, which spends the server's allowance or takes a hold (charge.go). A meter is one
// server's account of one bucket: it stores the server's holds, and reads the other servers' (meter.go). A
// census asks the owners (census.go), and count.go works the count out. verdict.go decides on the write.
// Writes that wait together share one store and one reading.
package quota
