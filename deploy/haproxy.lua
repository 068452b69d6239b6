-- Goes with haproxy.cfg, as /etc/haproxy/haproxy.lua.

-- How many milliseconds each server in turn gets to begin its answer. The one after these gets all of `timeout server`.
-- The second has a limit because the first may only have been slow, and the second frozen.
local patience = { 800, 3000 }

local function milliseconds()
    local clock = core.now()
    return clock.sec * 1000 + clock.usec // 1000
end

-- A close counts too. In HAProxy 3, a reset that comes at once shows only as the connection's error.
local function has_answered(txn)
    return txn.res:input() > 0 or not txn.res:may_recv() or (txn.f:bc_err() or 0) ~= 0
end

-- await-answer ends the rules once the server has begun its answer or has closed. If it stays silent, the next rule runs.
-- A rule that waits on a condition cannot do this: HAProxy 2.6.12 then passes a server's orderly close on to the client.
core.register_action("await-answer", { "tcp-res" }, function(txn)
    local read = txn:get_priv() or { turn = 1 }
    txn:set_priv(read)
    if read.turn > #patience or has_answered(txn) then
        read.deadline = nil
        return act.STOP
    end
    local now = milliseconds()
    read.deadline = read.deadline or now + patience[read.turn]
    if now < read.deadline then
        act.wake_time(read.deadline - now)
        return act.YIELD
    end
    read.turn = read.turn + 1
    read.deadline = nil
    return act.CONTINUE
end)

-- A write looks at its server every look_every milliseconds, for less time than the inspect-delay of haproxy.cfg.
local look_every = 250
local watch_for = 9000

-- A server is frozen if it has been silent to checks for 3 s, while half of the servers or more pass theirs.
-- One that is only busy still answers, if only with 503.
local function is_frozen(txn)
    if txn.f:srv_is_up(txn.f:be_name() .. "/" .. txn.f:srv_name()) == true then
        return false -- which spares the statistics
    end
    local backend = core.backends[txn.f:be_name()]
    local server, all = backend.servers[txn.f:srv_name()]:get_stats(), 0
    if not (server.status:find("^DOWN") and server.check_status:find("TOUT")) then
        return false
    end
    for _ in pairs(backend.servers) do
        all = all + 1
    end
    -- Two checks that hang in the handshake take only half of that time.
    return (server.check_status:find("L7") or server.lastchg >= 2) and 2 * backend:get_stats().act >= all
end

-- await-write is await-answer for a write. It goes on to the next rule only if the server is frozen.
core.register_action("await-write", { "tcp-res" }, function(txn)
    local now = milliseconds()
    local write = txn:get_priv() or { began = now, looked = now }
    txn:set_priv(write)
    if has_answered(txn) or now - write.began >= watch_for then
        return act.STOP
    end
    if now - write.looked >= look_every then
        write.looked = now
        if is_frozen(txn) then
            txn:set_var("txn.frozen", true)
            return act.CONTINUE
        end
    end
    act.wake_time(write.looked + look_every - now)
    return act.YIELD
end)
