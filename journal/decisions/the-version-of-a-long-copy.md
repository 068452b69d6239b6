# The version of a long copy

A copy that ran for over 2 s sent status 200 early, so that its client would not time out. `x-amz-version-id` is a header, and so was lost.
A version's id is the ballot of its commit, which is chosen after the last byte. None of the rejected options was built.

| Option | Verdict |
|---|---|
| Reserve the ballot, and name it early | A handover or a rival gives the write another ballot (rules V3 and L7). The copy would have to fail where it now succeeds, or name a version that does not exist. |
| Keep the client waiting with `102 Processing` | Python's `http.client`, and so boto3, takes that for the answer. |
| Never answer early | A copy that outlasts its client's read timeout could never succeed. |
| Trailers | Stock SDKs drop them. Taken for the Go client and gateways, which still hear from the server every 2 s. |
| Answer early only after 20 s, if the answer has version ids | Taken for stock clients, at a server and at a gateway. The Java SDK waits 30 s by default, and boto3 60 s. |

The cost: a client with a read timeout under 20 s can no longer make a long copy in such a bucket. A copy of over 20 s still names no version to a stock client, which is a known issue.
To end that, a version needs an id that is chosen apart from its place in the order.
