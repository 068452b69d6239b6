// Command baton-lab takes the measurements in the docs that `baton bench` and `baton demo` cannot.
//
// baton-lab fleet runs the load of an old fleet through gateways, and shows where the time goes: see docs/reference/fleet.md.
// baton-lab large fills servers with millions of records, and runs the main job on them: see cmd/baton-lab/large/README.md.
//
// # Stores side by side
//
// baton-lab compare starts a fresh cluster of each store in turn, three times, and prints medians and ranges.
//
//	go build -o . ./cmd/baton ./cmd/baton-lab
//	./baton-lab compare throughput 'baton=./baton-lab start' ceph=./ceph.sh 'routing=./baton-lab start -- --client routing'
//
// A store is NAME=[VARIABLE=VALUE]... SCRIPT [-- FLAGS OF BATON BENCH]. SCRIPT DIR BASE_PORT must start a cluster on up to
// 200 ports, and stop it on SIGTERM. Once it serves, it writes {"endpoints": [...], "access_key": "...", "secret_key":
// "...", "pids": [...]} to DIR/peer.json, which baton bench --cluster also takes. With N endpoints, the processes of
// server i are pids[i], pids[N+i] and so on. baton-lab start is that script for Baton, and BATON=PATH picks another build.
//
// The modes are:
//
//   - throughput: 128 clients: GET, 22% PUT and PUT, at 4 KiB and 300 KB. GETs pick from 2,000 files, and every PUT has a
//     new key.
//   - pause: 300 requests a second of 300 KB. One server is paused for 15 s, and clients avoid it.
//   - overload: Twice the peak, one and four flooding buckets, and a hot key.
//   - calls: baton bench calls: listings, deletes, HEADs, ranges, a large file and new buckets.
//   - plot: Draws the waits around a fault as SVG, from the JSON that the runs leave in compare-results/.
//
// # Storms and faults
//
// baton-lab storms runs baton demo several times, and baton-lab refill times a repair. With the demo's --lived-in, each server has
// disks of 256, 384 and 640 MiB in memory, which needs user namespaces.
//
// baton-lab starve times the recovery of a gateway that has been short of CPU, or overloaded.
// baton-lab stand-ins times how soon the routes of a dead server or zone can bear another fault.
// baton-lab records times the copying of a large route, splits, and repair among many quiet routes.
//
// The fault cut parts the victim from the other processes, and not from clients. The fault slow makes its syncs take 100
// times as long, and hang lets none end. In a build with -tags inject, INJECT_DISK_MB_S=100 caps what each process writes.
package main
