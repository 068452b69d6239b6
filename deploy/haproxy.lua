-- Goes with haproxy.cfg, as /etc/haproxy/haproxy.lua.

-- How many milliseconds each server in turn gets to begin its answer. The one after these gets all of `timeout server`.
-- The second has a limit because the first may only have been slow, and the second frozen.
local patience = { 800, 3000 }

-- await-answer ends the rules once the server has begun its answer or has closed. If it stays silent, the next rule runs.
-- A rule that waits on a condition cannot do this: HAProxy 2.6.12 then passes a server's orderly close on to the client.
core.register_action("await-answer", { "tcp-res" }, function(txn)
    local read = txn:get_priv() or { turn = 1 }
    txn:set_priv(read)
    -- In HAProxy 3, a reset that comes at once shows only as the connection's error.
    local closed = not txn.res:may_recv() or (txn.f:bc_err() or 0) ~= 0
    if read.turn > #patience or txn.res:input() > 0 or closed then
        read.deadline = nil
        return act.STOP
    end
    local clock = core.now()
    local now = clock.sec * 1000 + clock.usec // 1000
    read.deadline = read.deadline or now + patience[read.turn]
    if now < read.deadline then
        act.wake_time(read.deadline - now)
        return act.YIELD
    end
    read.turn = read.turn + 1
    read.deadline = nil
    return act.CONTINUE
end)
