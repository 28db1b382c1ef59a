-- /etc/haproxy/hivelane.lua, which haproxy.cfg loads. It needs no changes. It covers two gaps of agent-check.

local CHECKER_ADDRESS, CHECKER_PORT = "127.0.0.1", 7409
local INTERVAL_MS, TIMEOUT_S = 100, 60

-- Returns true only for the answer "down". As with agent-check, a late or missing answer closes nothing.
local function is_reported_down(server)
    local host = server:get_addr():match("^(.+):%d+$")
    local socket = core.tcp()
    socket:settimeout(TIMEOUT_S)
    local status_line = socket:connect(CHECKER_ADDRESS, CHECKER_PORT)
        and socket:send("GET /" .. host .. " HTTP/1.0\n\n")
        and socket:receive("*l")
    socket:close()
    return status_line ~= nil and status_line:match(" down$") ~= nil
end

-- After a reload, the previous process keeps its connections, but runs no checks.
local function close_if_silent(server)
    if server:get_stats().scur > 0 and is_reported_down(server) then
        server:shut_sess()
    end
end

-- HAProxy keeps an agent's "down" until that agent says "up". Without an answer, the balancer's own check decides.
local function restore_without_checker(server)
    local stats = server:get_stats()
    if stats.status == "DOWN (agent)" and not stats.agent_status:find("L7STS") and stats.check_status:find("L7OK") then
        server:agent_force_up()
    end
end

local function watch_server(server)
    while true do
        local step = core.get_info().Stopping == 1 and close_if_silent or restore_without_checker
        local succeeded, message = pcall(step, server)
        if not succeeded then
            core.Warning("hivelane.lua: " .. tostring(message))
        end
        core.msleep(INTERVAL_MS)
    end
end

core.register_task(function()
    for _, backend_name in ipairs({"accepting_hosts", "running_hosts"}) do
        for _, server in pairs(core.backends[backend_name].servers) do
            core.register_task(function() watch_server(server) end)
        end
    end
end)
