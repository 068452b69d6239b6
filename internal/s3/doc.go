// Package s3 is the S3 front end: it authenticates and parses requests, and hands them to a coordinator.
//
// # Slow clients
//
// A slow client costs about 40 KiB for its connection, and its bytes wait in the spool: unlinked files in the first --dir.
// An upload's chunk goes there if it takes over 200 ms, or finds no memory. A download spools up to 4 MiB if its client
// keeps it waiting for 100 ms. One bucket may hold half of each budget.
//
// The spool leaves the last 1/16 of the disk alone, from 64 MiB to 4 GiB. Past that, or while a write to it has hung for
// 100 ms, slow clients hold memory, and a transfer that finds none for 20 s gets SlowDown.
//
// # Resent conditional writes
//
// A retry must have the same access key, condition, content and amz-sdk-invocation-id. A request whose amz-sdk-request
// says attempt=1 is never taken for one.
//
// # What is ignored
//
// An unknown header or parameter is ignored, as in S3. On a write, an unknown parameter with no value gets 501 instead,
// since it may select a call that S3 has gained. If-Range with a date gets the whole file, because two versions can share
// a second.
//
// # The log of slow requests
//
// Waits for the client, and 50 ms for each MiB uploaded, do not count. waited_for names the servers that kept any call
// waiting for 100 ms meanwhile, so one of them may have held up only other requests.
package s3
