# Five answers that misled

**A copy onto itself** read the file and wrote it back as a plain write, so it undid whatever came between. It is now conditional on the origin that it read.
The ETag would not do: a PUT of the same bytes with other metadata would be undone. It copies again up to four times, and then answers 503, which SDKs retry.

**A shared `amz-sdk-invocation-id`** made six workers all win one lock. A first attempt must still write under the id, or its own retry would not know it.
So it writes under the id and recognizes only the versions that it chose itself. Two workers' retries still cannot be told apart.

**The early 200** was sent after 2 s whatever the copy was doing, and one client takes any whole 200 for success. Our first thought was "has it moved since the start?", but
a small copy reads all its source at once and only then gets stuck. So the 200 waits for a read that comes after the 2 s. A Complete moves no bytes, and no longer sends one.
A later failure breaks the connection, which would turn a plain 412 into an unknown outcome. So a large copy tests its condition before it begins, and a copy
with a reservation still gets its error document, since only our client sends one.

**A date in the future** caused a 304 for a changed file, because the next version's date was one nanosecond later and HTTP has whole seconds. Ignoring an `If-Modified-Since`
in the future mends that only until the date arrives. So the first write after such a date also goes on to the next second. If every write did, a busy key's date would run away.
One that lands in the first millisecond of a second is taken for such a step, so about one such file in a thousand is missed. Listings still show the stored date.

**A download whose bucket was deleted** was cut, since holds are kept by owners and the bucket had none left. The former owners do not suffice: notes on its blobs are also
with earlier owners, and with holders that sweep. Holding at the holders would have put a new refusal into every drop. The download now tells every server, which costs a message
to each twice a second while it lasts, and a server releases nothing of a bucket until it has known of the deletion for 2 s.
