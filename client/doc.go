// Package client sends S3 requests straight to the Baton servers that own their keys.
//
// It keeps each bucket's routes and windows, picks the window by the request's time, and steers around servers
// that are down or slow. Routing only saves a hop: any server gives the right answer to any request.
//
//	c, err := client.New(client.Options{Endpoints: endpoints, AccessKey: access, SecretKey: secret})
//	...
//	defer c.Close()
//	files := s3.New(s3.Options{}, c.Configure)
//
// A Client is also an http.RoundTripper for path-style S3 requests.
//
// # Routing and failures
//
// The client fetches each bucket's routes in the background, and sends a key's calls to one of its owners, unless
// all three are far busier than another server. A wrong choice costs one more hop, and never a wrong answer.
//
//   - A connection error, a 500, or a 503 other than SlowDown: It tries another server at once, up to five in all.
//     From the third on, the budget of hedges pays. It avoids the first for 0.1 to 3.2 s, and then until a probe succeeds.
//   - 503 SlowDown: It sends the bucket 1.15 times what has lately been accepted, and answers other calls with SlowDown
//     itself, until a second passes without one.
//   - 503 SlowDown for a bucket's limit: It returns that, and tries no other server.
//   - An answer is among the slowest 2%, and has taken 10 ms to 1 s: It hedges: it sends the request to a second server too. That may
//     cost a tenth of what first attempts do. It never happens with NoHedges, or while the process is short of CPU.
//     A slow upload, a Complete, and an upload or copy of over 1 MiB are not late by themselves.
//   - A call makes no progress for 50 ms: It probes /-/ready. If the probe takes 50 ms and then four times as long as another
//     server's, it hedges that server's uploads and downloads, whatever their size. If it fails or takes 1 s, they all
//     move.
//   - A download of over 1 MiB breaks off: It asks another server for the rest, up to three times. If its version is gone
//     by then, the read fails.
//
// # When a reservation expires
//
// Each item has a cause, and the writes that it concerns.
//
//   - A later window of its route completes: Any write.
//   - A conditional write to its key passes it: A plain write.
//   - Any other write replaces the file: A conditional write, a Complete, a copy onto itself.
//   - The source is replaced: A copy.
//
// A conditional write that is followed only by other conditional ones learns its outcome, up to 16 of them.
package client
