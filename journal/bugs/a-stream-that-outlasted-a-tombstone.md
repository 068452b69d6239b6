# A held-back stream of the Go client brought a deleted file back

**Found by** two testers (models), with a relay that held a streamed PUT through a delete, a move and `grace`.

**Cause.** Whether a delete may have been forgotten was judged by how long the request had lain at the server. One that the network has held back has only just arrived.

**Fix.** For a write that is sent only once, it is judged by the age of the reservation. A long call's watch shortens that span only if its first look came in time. An honest upload [renews its reservation](late-calls-of-the-go-client.md) after its body.

**Cost.** If that renewal fails, a stream to a new key that has outlasted `grace` and a window gets 410.

**Test.** `TestAWriteThatIsSentOnceBringsNoFileBackOnceItsDeleteIsForgotten`
