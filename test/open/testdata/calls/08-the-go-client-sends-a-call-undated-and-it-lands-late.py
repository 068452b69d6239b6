#!/usr/bin/env python3
"""While its gateway is stopping, the Go client sends DeleteObjects and changes of tags with no date. If one is held up, it undoes the caller's next, acknowledged write.

Promises: a write from the Go client never lands on a later one, even if a proxy held it back (guarantees.md, P325). Such calls "carry the cluster's time",
and one that is left in doubt "takes at least 1.05 s" (client.md, P330).
Faults: the gateway has had SIGTERM, and is in its 5 s of notice. The network holds one request and its close for 2.5 s.

Steps: 1. SIGTERM the Go client's gateway. 2. Call DeleteObjects with a deadline of 1.5 s. It ends in ErrIndeterminate. 3. Save the file again, and read it back.
4. The held request arrives. The file is gone.

Cause: call.askTime (client/write.go) takes any answer of /-/ready, and adoptDate goes on with no date if that has no X-Baton-Time. outwaitDate then skips its wait too.
A stopping gateway answers /-/ready itself, with a bare 503 (Gateway.ServeHTTP), but still forwards writes, and dates them by their arrival.
Any proxy's own 502 or 503 for that one probe would do the same.

A right fix: the client refuses a write for which it got no date, unless a server has shown that the cluster is too old for one. A stopping gateway passes the time on.

CONTROL=1 sends no SIGTERM. The script needs `go`, and a checkout in $SOURCE.
"""
from goapp import *


def test(pair):
    site = pair.one()
    site.ok("PUT", "/designs"), site.ok("PUT", "/designs/logo", body=b"old")
    gateway, released = pair.gateway(site), threading.Event()
    relay = Relay([gateway.url])

    def network(server, head, data, offset):
        if b"?delete" in head and offset == 0:
            time.sleep(2.5)
            released.set()
    relay.on_request, relay.close_lag = network, 1
    app = App(pair, site.info, relay.endpoints)
    need(app("GET", "/designs/logo").body == b"old", "the first read failed")
    if not CONTROL:
        gateway.terminate()
    time.sleep(0.3)
    need(app("POST", "/designs", {"delete": ""}, body=b"<Delete><Object><Key>logo</Key></Object></Delete>", Timeout=1.5).error, "the delete was not held")
    need(not app("PUT", "/designs/logo", body=b"new").error and site.read("/designs/logo") == b"new" and not released.is_set(), "the save failed, or came too late")
    released.wait(3), time.sleep(1.5)
    now = site.read("/designs/logo")
    return now != b"new", f"after the acknowledged save, the file holds {now}"


main(test)
