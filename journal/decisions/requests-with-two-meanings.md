# Requests and answers with two meanings

## A host that may name a bucket

With no such domain, `PUT /logs/today` to `designs.s3.corp.test` overwrote a file in the bucket `logs`. The request alone cannot say which
was meant: the host could also be a balancer that happens to start with `designs`.

| Rule | Trouble |
|---|---|
| Refuse every unknown host | Each balancer, tunnel and container name would need a flag before anything works. |
| Refuse one that starts with any bucket's name | A bucket called `store` would shut everybody out of `store.corp.test`, one called `127` out of loopback, and the error would reveal other teams' names. |
| **The same, for buckets that the caller may use** | Chosen. Addresses and servers' own hosts are never unknown, and a bucket cannot be created through the unknown host that it would capture. |

A key with no right on `designs` is still read in path style. To that key the bucket does not exist, and that case cannot be detected at all.

Domains could have been a setting of the control members, which would have broken every command line with `--domain`. Instead each server
registers its own when it boots, and the cluster goes by all of them. One server still cannot differ, and there is no upgrade step.

## The early 200 of a copy

A copy was silent until it ended, so boto3 gave up at its read timeout and started another. Now a copy or Complete that has run for 2 s
sends 200, the XML declaration and spaces. The declaration has to come first, since XML allows no space before it. Answering early every
time would be simpler, but would hide the status of every quick refusal from clients that look at nothing else.

The AWS SDK for Go turns any error in such a body into a 500. Through our client, a late 412 then became `ErrIndeterminate`, and a late 503
was not retried. So the error document carries its status, and the client restores it before anything else looks at the response.

## nginx and writes

nginx counts PUT and DELETE as safe to repeat. `proxy_request_buffering off` had seemed to rule out a resend, but with nginx 1.31 a small PUT,
a PUT with no body and a DELETE each arrived twice (`TestNginxResendsReadsAndNoWrite`). `proxy_next_upstream` cannot tell a failed connection
from a lost answer, so it is off for writes, and reads go through a location of their own. The price is a 502 for the write that finds a
server down. SDKs retry it, and nginx then avoids that server for 10 s.
