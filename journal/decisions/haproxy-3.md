# HAProxy 3.2, so that no upload ends in a broken pipe

## The problem

Behind HAProxy, [`aws s3 sync` skipped files and exited 0](../bugs/a-sync-that-skipped-files.md) when a server died. The bug is the CLI's (2.36.47).
Its handler of a failed transfer reads `exception.response.get(...)`, and an error of the connection has `response = None`. So every file whose last attempt ends without an HTTP answer is counted nowhere.
Our part is to give each upload an answer.

## What we tried

A stub server resets its connection 256 KiB into an upload of 16 MiB, which comes over TLS, half of the time with `Expect`.
The last column is three runs of `aws s3 sync` on 20 files, two of which meet such a reset, with `AWS_MAX_ATTEMPTS=1`.

| HAProxy | 50 uploads | The CLI |
|---|---|---|
| 2.6.12 | 50 broken pipes | Exit 0 with 18 files, three times |
| 2.6.12 with `option nolinger` | 50 broken pipes | |
| 2.6.12 with `option http-buffer-request` | 50 broken pipes | |
| 3.0.11 | 43 got 500, and 7 stalled | |
| 3.2.26 | All got 500, in five such rounds | Exit 1, three times |

HAProxy takes the rest of a request since 3.0. The stalls fit a bug that its log calls "don't stall when draining more than a buffer of data", which was fixed in October 2026.

Not built: for 2.6, a second proxy in TCP mode whose Lua swallows the rest. Every byte would pass through two proxies, and the second could hide a client's close, on which abandoned writes rely.

**What we could not show.** With the CLI's default of three attempts, 2.6 skipped nothing in 12 kills of a real server, nor in 12 runs against the stub. The original report had 2 in 12.
So the evidence is the broken pipe and the single attempt, and not that report's rate.

## The decision

The manual asks for 3.2.26, and CI runs it. The file still starts on 2.6, with a warning, because refusing would turn an upgrade of the file into an outage. There the broken pipe remains.
The cost is that neither Debian 12 nor 13 ships a fit version.

## What the new version broke

We took one green run on 3.2 for proof, and a later one failed by chance: 20 of 1,500 reads whose server reset the connection at once got no answer, against none on 2.6.
On 3.2 such a reset has not yet closed the channel when `haproxy.lua` first looks, so the script waited, and HAProxy dropped the call. `bs.aborted` does not show it either (69 of 1,500).
`bc_err` does: no read of 6,000 was lost, on 2.6.12, 3.2.26 and 3.6-dev2. `TestHAProxyResendsAReadHoweverSoonItIsReset` holds that.

## Three small things

- **Names.** With servers that speak TLS, the file checked no name, so any certificate of the same authority passed for a server. `BATON_NAME` now sets `verifyhost`, `sni` and `check-sni`. Its default, `localhost`, fails closed.
- **Spelling.** HAProxy lowers every header's name. The file restores all the standard ones that Baton sends, and not only `ETag`.
- **The wait for a paused server** was 62 s, and is 56: with a read's two resends that makes 59.8. A PUT to a paused server got its 500 after 56.1 s. HAProxy runs the same timer while an upload's client pauses, so such a pause may now last 56 s, against a server's 60.

## Tests that could fail by chance

An expected failure that needed a storm's write to meet the paused server is deleted, since one with a stub shows the same wait for certain.
Three tests timed a resend against limits of 2 and 5 s. They now hold the server for good, and one test adds up the waits in the two files.
