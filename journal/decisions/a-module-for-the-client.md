# A module for the client

**The problem.** The client linked none of the server's code, and a test said so. But it shared the server's `go.mod`, so an application
that imported it took etcd, Pebble, gRPC and a browser driver into its module graph. The test looked at packages, and the cost was in modules.

**What both sides need** is request signing, the key hash and the names of the S3 extension. The options were:

| Option | Why not, or why |
|---|---|
| Copy them into the client | Two signers and two hashes that must never differ. |
| A third module for them | No proxy serves these paths, so every application would need two `replace` lines. |
| `client/internal/...` | Go would forbid the server to import it. |
| `client/shared/...`, which the server imports | Chosen. The price is that the packages are importable by anyone, so their README says that they are no API. |

`sigv4` moved whole, with the verifying half that only the server uses. Signing and verifying share the canonical request and the key cache,
and splitting them would have exported both. It needs only the standard library.

**One test command.** `./...` stops at a nested `go.mod`. The guess that `./client/...` would work from the root, given the `replace`, was wrong:
Go answers that the main module does not contain the package. A `go.work` was not tried, since the linter runs with `-modfile`, which workspaces refuse.
So most of the client's tests live in the main module: `test/routing` runs it against real front ends, and `test/signing` has the fuzz targets.
One test in `test/routing` runs `go vet`, `go mod tidy -diff` and the remaining unit tests inside the client's module.

Those tests used to spend the hedge budget by hand, so that a slow machine could add no attempts to their counts. From outside they cannot,
so the client gained `Options.NoHedges`.

**The check.** `go test ./test/routing -run Application` copies the client's folder alone, runs the steps of docs/reference/client.md in a new module,
and fails if `go mod graph` names anything but the AWS SDK and xxhash.
