# Behind HAProxy, a read got no answer if its server closed in order

**Found by** a reviewer (a model). At 4f72bda the stubs of `TestHAProxyResendsReadsAndNoWrite` were changed to reset their connections. With the old orderly close, GET, HEAD and OPTIONS got no answer. Baton closes in order when it is full or stopping.

**Cause.** [The 800 ms resend of reads](a-call-that-waited-behind-haproxy.md) waited in a condition of `tcp-response content`. While a condition waits, HAProxy 2.6.12 passes a server's close on to the client. It holds the close back only while an action waits.

**Fix.** The wait is an action, in `deploy/haproxy.lua`. Only Lua and SPOE offer one that can wait there.
Not built: a short `timeout server` would also cut downloads in the middle, and a second proxy inside HAProxy would copy every download twice.

**Cost.** There is a second file to install, and HAProxy needs Lua, which Debian's has. A small read takes about 110 µs of HAProxy's CPU, against 65 to 100 (two runs each of 64 clients and three stubs, on three cores of a busy AMD EPYC).

**Test.** `TestHAProxyResendsReadsAndNoWrite` has both kinds of close.
