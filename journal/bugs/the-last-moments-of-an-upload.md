# An upload went beneath a write from its last moments in the network

**Found by** a tester (a model), and by reading [an earlier fix](an-upload-beneath-an-earlier-write.md).

**How it showed.** A write that began and ended within the last 250 ms before the Go client's upload arrived won over that upload, which got 200. Over a slow link, an upload that could not be read again failed beside saves, and any upload beside changes of tags.

**Cause.** A server overlooked 250 ms, since a 410 beside another attempt that is in doubt fails the call. Only the client knows whether there is one. And only the client could take a new ballot, which the link then made old again.

**Fix.** With `Baton-Sole` the client asks for the exact answer. If it gets one while another attempt is in doubt, it sends the write again under the same reservation, without that header.
For an upload that is sent once, the server reserves anew at the last byte, if the client's last token is under 1 s old. That is rule L7 with the token as the date, so the client outwaits it if it is left in doubt.

**Rejected.** The server could signal the body's arrival by a 1xx, and the client reserve only then. A proxy that buffers requests would never pass that on in time.

**Cost.** One more read of the key for nearly every plain PUT of the Go client in a bucket without versions, and a second sending if a rival came between. One more announcement for a stream. Neither was measured.

**Left.** The known issues have the rest. A gateway cannot do the same for changes of tags: its sender may have left unseen, and made that change.

**Test.** `TestAnUploadGoesBeneathNoWriteFromBeforeItArrived`, `TestAStreamGoesOnTopOfWhatCameBeforeItArrived`, `TestAStreamThatIsLeftInDoubtOutwaitsItsTail`.
