#!lua name=pinecrest

-- Pinecrest in Redis. The keys:
--   campaign:ID, active, members:CONTRACT   the catalog
--   dirty, renewed     campaigns edited, and inserted, since the last roll-up
--   marks, inbox       each phone's highest batch; the batches that are not counted yet
--   counts, ceilings   arrays in MessagePack, where campaign N is at N + 1. A ceiling is the
--                      cap, or 0 if the campaign is absent or its contract is off
--   room               four bytes a campaign: the impressions that it has left
--   little_room        the same in one byte, up to 255. Lua hashes every string that it is handed
--   segments           the list, as a log
--   fresh              expires if roll-ups fall behind
-- Counters are packed because a command for each costs more than all the rest of a sync.

local SEGMENT_RECORDS = 64
local ROOM_MAX = 2147483647
-- Below the most arguments that Lua can pass.
local PACK_MAX = 4000

local function load(key) return cmsgpack.unpack(redis.call('GET', key)) end

local function pack(format, numbers)
  local parts = {}
  for first = 1, #numbers, PACK_MAX do
    local last = math.min(first + PACK_MAX - 1, #numbers)
    local formats = string.rep(format, last - first + 1)
    parts[#parts + 1] = struct.pack(formats, unpack(numbers, first, last))
  end
  return table.concat(parts)
end

local function save(counts, ceilings)
  local room, little = {}, {}
  for at = 1, #counts do
    local left = ceilings[at] - counts[at]
    room[at] = left < 0 and 0 or left > ROOM_MAX and ROOM_MAX or left
    little[at] = room[at] > 255 and 255 or room[at]
  end
  redis.call('MSET', 'counts', cmsgpack.pack(counts),
    'room', pack('I', room), 'little_room', pack('B', little))
end

-- Rewrites a segment without the records that newer ones replace.
local function thin(number, replaced)
  local records, kept, at = redis.call('LINDEX', 'segments', number), {}, 1
  while at <= #records do
    local id, size = struct.unpack('>i4', records, at), 4
    if id < 0 then id = -1 - id else size = 8 + struct.unpack('>i4', records, at + 4) end
    if not replaced[id] then kept[#kept + 1] = string.sub(records, at, at + size - 1) end
    at = at + size
  end
  redis.call('LSET', 'segments', number, table.concat(kept))
end

local function publish(ids, listed)
  local number, records, stale = redis.call('LLEN', 'segments'), {}, {}
  for place, id in ipairs(ids) do
    local key = 'campaign:' .. id
    local payload, old = unpack(redis.call('HMGET', key, 'payload', 'segment'))
    if old then stale[old] = true end
    redis.call('HSET', key, 'segment', number)
    records[#records + 1] =
      listed[id] and struct.pack('>i4i4', id, #payload) .. payload or struct.pack('>i4', -1 - id)
    if #records == SEGMENT_RECORDS or place == #ids then
      number, records = redis.call('RPUSH', 'segments', table.concat(records)), {}
    end
  end
  local replaced = {}
  for _, id in ipairs(ids) do replaced[id] = true end
  for old in pairs(stale) do thin(old, replaced) end
end

local function ceiling_of(id)
  local contract, cap = unpack(redis.call('HMGET', 'campaign:' .. id, 'contract', 'cap'))
  return contract and redis.call('HGET', 'active', contract) == '1' and tonumber(cap) or 0
end

local function roll_up()
  local counts, ceilings, was_listed, renewed = load('counts'), load('ceilings'), {}, {}
  for at = 1, #counts do was_listed[at] = counts[at] < ceilings[at] end
  for _, packed in ipairs(redis.call('HVALS', 'inbox')) do
    local batch = cmsgpack.unpack(packed)
    for pair = 1, #batch, 2 do
      local at = batch[pair] + 1
      counts[at] = counts[at] + batch[pair + 1]
    end
  end
  local dirty = redis.call('SMEMBERS', 'dirty')
  for _, id in ipairs(dirty) do ceilings[id + 1] = ceiling_of(id) end
  if #dirty > 0 then redis.call('SET', 'ceilings', cmsgpack.pack(ceilings)) end
  for _, id in ipairs(redis.call('SMEMBERS', 'renewed')) do renewed[id + 1] = true end

  local changed, listed = {}, {}
  for at = 1, #counts do
    local is_listed = counts[at] < ceilings[at]
    if is_listed ~= was_listed[at] or is_listed and renewed[at] then
      changed[#changed + 1], listed[at - 1] = at - 1, is_listed
    end
  end
  publish(changed, listed)
  save(counts, ceilings)
  redis.call('DEL', 'inbox', 'dirty', 'renewed')
  redis.call('SET', 'fresh', 1, 'PX', 2000)
end

local function room_of(id)
  return (struct.unpack('I', redis.call('GETRANGE', 'room', 4 * id, 4 * id + 3)))
end

-- Takes a phone, the number of its batch, and the batch: campaigns and their sums, in turn.
-- Gives the listed campaigns that the batch will take to their caps when it is counted.
local function sync(_, args)
  if redis.call('EXISTS', 'fresh') == 0 then roll_up() end
  local phone, number, batch = args[1], args[2], cmsgpack.unpack(args[3])
  local name, capped = phone .. ':' .. number, {}
  if #batch > 0 and tonumber(redis.call('HGET', 'marks', phone) or -1) < tonumber(number) then
    redis.call('HSET', 'marks', phone, number)
    redis.call('HSET', 'inbox', name, args[3])
  elseif redis.call('HEXISTS', 'inbox', name) == 0 then
    return capped
  end
  local little, byte = redis.call('GET', 'little_room'), string.byte
  for pair = 1, #batch, 2 do
    local id, sum = batch[pair], batch[pair + 1]
    local left = byte(little, id + 1)
    if left <= sum and left > 0 and room_of(id) <= sum then capped[#capped + 1] = id end
  end
  return capped
end

local function edit_campaign(kind, id, contract, value, payload)
  local key = 'campaign:' .. id
  local old = redis.call('HGET', key, 'contract')
  if not old and kind ~= 'insert' then return end
  if old and kind ~= 'cap' then redis.call('SREM', 'members:' .. old, id) end
  if kind == 'insert' then
    redis.call('HSET', key, 'payload', payload)
    redis.call('SADD', 'renewed', id)
  end
  if kind == 'insert' or kind == 'cap' then redis.call('HSET', key, 'cap', value) end
  if kind == 'insert' or kind == 'move' then
    redis.call('HSET', key, 'contract', contract)
    redis.call('SADD', 'members:' .. contract, id)
  end
  if kind == 'remove' then redis.call('HDEL', key, 'contract', 'cap', 'payload') end
  redis.call('SADD', 'dirty', id)
end

-- Takes five arguments for each edit: its kind, id, contract, value and payload.
local function edit(_, args)
  for at = 1, #args, 5 do
    local kind, id, contract, value, payload = unpack(args, at, at + 4)
    if kind == 'active' then
      redis.call('HSET', 'active', id, value)
      for _, member in ipairs(redis.call('SMEMBERS', 'members:' .. id)) do
        redis.call('SADD', 'dirty', member)
      end
    else
      edit_campaign(kind, id, contract, value, payload)
    end
  end
end

local function create(_, args)
  local zeros = {}
  for at = 1, tonumber(args[1]) do zeros[at] = 0 end
  redis.call('SET', 'ceilings', cmsgpack.pack(zeros))
  save(zeros, zeros)
end

redis.register_function('create', create)
redis.register_function('edit', edit)
redis.register_function('sync', sync)
redis.register_function('roll_up', roll_up)
redis.register_function('counts', function() return load('counts') end)
