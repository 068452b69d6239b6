// Package s3 is the S3 front end. It has the calls, each of which parses a request and hands it to a coordinator.
//
// request.serve is the path of every request, and operations is the table of the calls. They stand on transport (the
// connection, turns and memory), auth (who has signed), payload (the body's digests) and ext (what Baton adds to S3).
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
