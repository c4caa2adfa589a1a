-- Wireshark dissector for mpdgram: MP-DCCP (RFC 9897) in UDP, with the private options of
-- docs/reference/protocol.md. Wireshark's own DCCP dissector shows the header and the RFC 4340 options.
--
--     tshark -X lua_script:mpdgram.lua -o dccp.check_checksum:FALSE -r capture.pcap -O mpdgram
--
-- The DCCP checksum is 0 in UDP (RFC 6773). Packets are recognized by their content; if another
-- dissector claims the UDP port, add -o udp.try_heuristic_first:TRUE. Payloads are encrypted.
-- A numbered field of a control message is absent if its value is 0.

local protocol = Proto("mpdgram", "mpdgram")

local TAG_SIZE = 16
local CONNECTION_OPTION_PREFIX = 0x780A
local FIRST_VARIABLE_OPTION_TYPE = 32
-- By packet type.
local FIXED_HEADER_SIZES = { [0] = 20, 28, 16, 24, 24, 24, 24, 28, 24, 24 }

local fields = {}
local malformed_option = ProtoExpert.new(
  "mpdgram.malformed", "Option has an invalid length", expert.group.MALFORMED, expert.severity.ERROR)
local unknown_suboption = ProtoExpert.new(
  "mpdgram.unknown", "Unknown suboption", expert.group.UNDECODED, expert.severity.WARN)

local function register_field(constructor, name, ...)
  table.insert(fields, constructor("mpdgram." .. name, ...))
  return fields[#fields]
end

-- A reader has `buffer`, `offset`, `limit` and `has_failed`. Returns nil past the limit.
local function read_range(reader, size)
  if reader.offset + size > reader.limit then
    reader.has_failed, reader.offset = true, reader.limit
    return nil
  end
  reader.offset = reader.offset + size
  return reader.buffer(reader.offset - size, size)
end

-- Each define_ function returns a parser: a function of a reader and the tree to add fields to.

local function define_range(size, ...)
  local range_fields = { ... }
  return function(reader, tree)
    local range = read_range(reader, size or reader.limit - reader.offset)
    for _, field in ipairs(range and range_fields or {}) do
      tree:add(field, range)
    end
    return range
  end
end

local function define_integer(name, label, size, value_names)
  local constructor = size > 4 and ProtoField.uint64 or ProtoField.uint32
  return define_range(size, register_field(constructor, name, label, base.DEC, value_names))
end

-- Without `size`, the field extends to the end of the option.
local function define_bytes(name, label, size)
  return define_range(size, register_field(ProtoField.bytes, name, label))
end

-- Each further argument is { name, label, mask }.
local function define_bits(size, ...)
  local bit_fields = {}
  for index, bits in ipairs({ ... }) do
    local constructor = size == 1 and ProtoField.uint8 or ProtoField.uint16
    bit_fields[index] = register_field(constructor, bits[1], bits[2], base.DEC, nil, bits[3])
  end
  return define_range(size, table.unpack(bit_fields))
end

local function define_sequence(...)
  local parsers = { ... }
  return function(reader, tree)
    for _, parse in ipairs(parsers) do
      parse(reader, tree)
    end
  end
end

local function define_repetition(parse)
  return function(reader, tree)
    while reader.offset < reader.limit do
      parse(reader, tree)
    end
  end
end

local function define_option(name, label, ...)
  local field, parse_body = register_field(ProtoField.none, name, label), define_sequence(...)
  return function(reader, tree)
    local subtree = tree:add(field, reader.option_range)
    parse_body(reader, subtree)
    if reader.has_failed or reader.offset < reader.limit then
      subtree:add_proto_expert_info(malformed_option)
    end
  end
end

local function define_suboptions(parsers)
  return function(reader, tree)
    local subtype = read_range(reader, 1)
    if subtype and parsers[subtype:uint()] then
      parsers[subtype:uint()](reader, tree)
    else
      tree:add_tvb_expert_info(unknown_suboption, reader.option_range)
    end
  end
end

-- Returns a UInt64 and its range, or nil past the limit.
local function read_varint(reader)
  local start, value = reader.offset, UInt64(0)
  for shift = 0, 63, 7 do
    local byte = read_range(reader, 1)
    if not byte then
      return nil
    end
    value = value:bor(UInt64(byte:bitfield(1, 7)):lshift(shift))
    if byte:bitfield(0, 1) == 0 then
      return value, reader.buffer(start, reader.offset - start)
    end
  end
  reader.has_failed, reader.offset = true, reader.limit
end

local unknown_field = register_field(ProtoField.uint32, "unknown_field", "Unknown field")

-- Numbered fields. Each argument describes the field whose number is its position: it has `field`,
-- `has_length` unless that is a varint, and `parse_content` for a nested message.
local function define_fields(...)
  local descriptions = { ... }
  return define_repetition(function(reader, tree)
    local key, key_range = read_varint(reader)
    local value, range = read_varint(reader)
    local has_length = value and key:lower() % 2 == 1
    if has_length then
      range = read_range(reader, value:tonumber())
    end
    if not range then
      return
    end
    local number = key:rshift(2):lower()
    local description = descriptions[number]
    if not description or (description.has_length or false) ~= has_length then
      tree:add(unknown_field, key_range, number)
    elseif not has_length then
      tree:add(description.field, range, value)
    elseif description.parse_content then
      local content = { buffer = reader.buffer, offset = reader.offset - range:len(), limit = reader.offset }
      description.parse_content(content, tree:add(description.field, range))
      reader.has_failed = reader.has_failed or content.has_failed
    else
      tree:add(description.field, range)
    end
  end)
end

local function describe_varint(name, label, value_names)
  return { field = register_field(ProtoField.uint64, name, label, base.DEC, value_names) }
end

local function describe_bytes(name, label, constructor)
  return { field = register_field(constructor or ProtoField.bytes, name, label), has_length = true }
end

local function describe_message(name, label, ...)
  return {
    field = register_field(ProtoField.none, name, label), has_length = true, parse_content = define_fields(...),
  }
end

local function define_message(name, label, ...)
  return define_option(name, label, define_fields(...))
end

local option_parsers = {}

local parse_options = define_repetition(function(reader, tree)
  local start = reader.offset
  local option_type = read_range(reader, 1):uint()
  if option_type < FIRST_VARIABLE_OPTION_TYPE then
    return
  end
  local length = read_range(reader, 1)
  local limit = length and start + length:uint() or start
  if limit < start + 2 or limit > reader.limit then
    tree:add_proto_expert_info(malformed_option)
    limit = reader.limit
  elseif option_parsers[option_type] then
    option_parsers[option_type]({
      buffer = reader.buffer, offset = reader.offset, limit = limit,
      option_range = reader.buffer(start, limit - start),
    }, tree)
  end
  reader.offset = limit
end)

-- Multipath option (RFC 9897 section 3.2)

local parse_ipv4 = define_range(4, register_field(ProtoField.ipv4, "mp_addaddr.ipv4", "Address"))
local parse_ipv6 = define_range(16, register_field(ProtoField.ipv6, "mp_addaddr.ipv6", "Address"))
local function parse_address(reader, tree)
  return (reader.limit - reader.offset >= 16 and parse_ipv6 or parse_ipv4)(reader, tree)
end

local parse_key_type = define_integer("key_type", "Key type", 1,
  { [0] = "Plain text", [255] = "Experimental" })
local key_data_field = register_field(ProtoField.bytes, "key_data", "Key data")
local function parse_key(reader, tree)
  define_range(parse_key_type(reader, tree):uint() == 0 and 8 or 64, key_data_field)(reader, tree)
end

local parse_address_id = define_integer("address_id", "Address ID", 1)
local parse_identifier = define_bytes("connection_identifier", "Connection Identifier", 4)
local parse_nonce = define_bytes("nonce", "Nonce", 4)

option_parsers[46] = define_suboptions({
  [0] = define_option("mp_confirm", "MP_CONFIRM", parse_options),
  define_option("mp_join", "MP_JOIN", parse_address_id, parse_identifier, parse_nonce),
  define_option("mp_fast_close", "MP_FAST_CLOSE", define_range(nil, key_data_field)),
  define_option("mp_key", "MP_KEY", define_range(1), parse_identifier, define_repetition(parse_key)),
  define_option("mp_seq", "MP_SEQ", define_integer("mp_seq.number", "Sequence number", 6)),
  define_option("mp_hmac", "MP_HMAC", define_bytes("mp_hmac.digest", "Digest", 20)),
  define_option("mp_rtt", "MP_RTT",
    define_integer("mp_rtt.type", "Type", 1, { [0] = "Raw", "Minimum", "Maximum", "Smoothed" }),
    define_integer("mp_rtt.rtt", "RTT (ms)", 4),
    define_integer("mp_rtt.age", "Age (ms)", 4)),
  define_option("mp_addaddr", "MP_ADDADDR", parse_address_id, parse_nonce, parse_address,
    define_repetition(define_integer("mp_addaddr.port", "DCCP port", 2))),
  define_option("mp_removeaddr", "MP_REMOVEADDR", parse_address_id, parse_nonce),
  define_option("mp_prio", "MP_PRIO", define_bits(1, { "mp_prio.priority", "Priority", 0x0F })),
  define_option("mp_close", "MP_CLOSE", define_range(nil, key_data_field)),
  define_option("mp_exp", "MP_EXP", define_bytes("mp_exp.data", "Data")),
})

-- Datagrams, feedback and reports

option_parsers[120] = define_option("connection", "Connection",
  define_bytes("connection.id", "Identifier", 8))

local parse_send_time = define_integer("send_time", "Send time (10 us)", 4)

local parse_datagram_flags = define_bits(1,
  { "datagram.priority", "Priority", 0xC0 },
  { "datagram.has_relay_header", "Has a relay header", 0x10 },
  { "datagram.is_fragment", "Fragment of a message", 0x08 },
  { "datagram.overloaded", "Subflow is overloaded", 0x04 },
  { "datagram.ends_batch", "Last of its batch", 0x02 },
  { "datagram.starts_batch", "First of its batch", 0x01 })
local parse_fragment = define_sequence(define_integer("fragment.offset", "Fragment offset", 3),
  define_integer("fragment.message_size", "Message size", 3),
  define_integer("fragment.slots", "Slots of the fragments so far (bitmap)", 1),
  define_integer("fragment.message_number", "Message number", 4))
local function parse_flags_and_fragment(reader, tree)
  if parse_datagram_flags(reader, tree):bitfield(4, 1) == 1 then
    parse_fragment(reader, tree)
  end
end

option_parsers[121] = define_option("datagram", "Datagram", parse_send_time,
  define_integer("datagram.deadline", "Deadline on the receiver's clock (10 us)", 4),
  define_integer("datagram.lifetime", "Lifetime (50 us)", 2),
  define_integer("datagram.channel", "Channel", 1),
  define_bits(2,
    { "datagram.predecessor1", "Slot of MP_SEQ - 1", 0x0007 },
    { "datagram.predecessor2", "Slot of MP_SEQ - 2", 0x0038 },
    { "datagram.predecessor3", "Slot of MP_SEQ - 3", 0x01C0 },
    { "datagram.predecessor4", "Slot of MP_SEQ - 4", 0x0E00 },
    { "datagram.predecessor5", "Slot of MP_SEQ - 5", 0x7000 }),
  define_integer("datagram.ack_delay", "Acknowledgement delay (ms; each step above 250 is 50 ms)", 1),
  parse_flags_and_fragment)

local parse_age_count = define_bits(1, { "probe", "Probe", 0x80 },
  { "feedback.shares_overload", "Shares an overloaded queue", 0x40 },
  { "feedback.age_count", "Arrival ages", 0x3F })
local parse_age = define_integer("feedback.age", "Arrival age (20 us)", 2)
local function parse_arrivals(reader, tree)
  for _ = 1, parse_age_count(reader, tree):bitfield(2, 6) do
    parse_age(reader, tree)
  end
end
local parse_slot_and_size = define_bits(1,
  { "feedback.slot", "Other slot", 0xE0 }, { "feedback.run_count", "Ack Vector size", 0x1F })
local parse_acknowledgement = define_integer("feedback.ack", "Acknowledgement (low 16 bits)", 2)
local ack_vector_field = register_field(ProtoField.bytes, "feedback.ack_vector", "Ack Vector")
local function parse_other_path(reader, tree)
  local parse_runs = define_range(parse_slot_and_size(reader, tree):bitfield(3, 5), ack_vector_field)
  define_sequence(parse_acknowledgement, parse_arrivals, parse_runs)(reader, tree)
end

option_parsers[122] = define_option("feedback", "Feedback", parse_send_time, parse_arrivals)

option_parsers[123] = define_suboptions({
  [0] = define_option("progress", "Sender Progress",
    define_integer("progress.next", "Next sequence number", 4),
    define_integer("progress.deadline", "Latest deadline (10 us)", 4),
    define_integer("progress.unresolved", "First sequence number without an outcome", 4)),
  define_option("delivery", "Delivery Report",
    define_integer("delivery.first", "First sequence number", 4),
    define_repetition(define_integer("delivery.run", "Run (delivered, unconfirmed, ...)", 2))),
  define_option("wall_time", "Wall Time", define_integer("wall_time.ns", "Since 1970 (ns)", 8)),
  define_option("shared_queue", "Shared Queue"),
  define_option("receive_limit", "Receive Limit",
    define_integer("receive_limit.rate", "Datagrams per second", 4),
    define_integer("receive_limit.high_priority_rate", "High-priority datagrams per second", 2),
    define_bits(1, { "receive_limit.has_drops", "The receiver drops packets", 0x80 })),
  define_option("other_path", "Other Subflow", parse_other_path),
  define_option("packed_delivery", "Packed Delivery Report",
    define_integer("packed_delivery.first", "First sequence number", 4),
    define_repetition(define_integer("packed_delivery.entry", "Entry", 2))),
})

-- Handshake and path management

option_parsers[124] = define_option("reset_token", "Reset Token",
  define_bytes("reset_token.token", "Token", 16))

option_parsers[125] = define_suboptions({
  [0] = define_message("subflow", "Subflow Number", describe_varint("subflow.number", "Number")),
  define_message("path", "Path Info",
    describe_varint("path.priority", "Priority"),
    describe_varint("path.metered", "Metered"),
    describe_bytes("path.name", "Name", ProtoField.string)),
  define_message("challenge", "Address Challenge", describe_varint("challenge.token", "Token")),
  define_message("setting", "Setting",
    describe_varint("setting.kind", "Kind", { [0] = "Profile", "Weight", "Relay delay" }),
    describe_varint("setting.version", "Version"),
    describe_varint("setting.value", "Value")),
  define_message("move", "Move Request",
    describe_varint("move.cause", "Cause", { [0] = "drain", "imbalance", "overload", [5] = "loss" }),
    describe_message("move.condition", "Gateway condition",
      describe_varint("move.load", "Load"),
      describe_varint("move.robot_load", "Load of this robot"),
      describe_message("move.uplink_loss", "Uplink loss",
        describe_varint("move.uplink_loss.ratio", "Ratio (0.01%)"),
        describe_varint("move.uplink_loss.error", "Standard error (0.01%)")),
      describe_message("move.downlink_loss", "Downlink loss",
        describe_varint("move.downlink_loss.ratio", "Ratio (0.01%)"),
        describe_varint("move.downlink_loss.error", "Standard error (0.01%)")))),
  define_message("close", "Close Reason", describe_varint("close.reason", "Reason", {
    [0] = "closed", "closed_by_peer", "timeout", "gateway_failed", "peer_restarted", "superseded",
    "drained", "revoked", "protocol_error",
  })),
  define_message("phase", "Phase Notice",
    describe_varint("phase.phase", "Phase", { [0] = "standby", "active", "leaving", "flushed", "switching", "relaying",
      "finished" }),
    describe_varint("phase.sent_count", "Datagrams sent"),
    describe_varint("phase.slot_mask", "Slots in flight"),
    describe_message("phase.hold", "Downlink hold",
      describe_varint("phase.hold_end", "End (10 us)"),
      describe_varint("phase.hold_wait_ms", "Wait (ms)")),
    describe_varint("phase.unsettled_mask", "Unsettled channels modulo 16"),
    describe_bytes("phase.unsettled_channels", "Unsettled channels")),
  define_message("list_version", "Gateway List Identifier",
    describe_varint("list_version.version", "Version"),
    describe_bytes("list_version.digest", "Digest"),
    describe_bytes("list_version.revoked_authority", "Revoked authority")),
  define_message("operator", "Operator Notice",
    describe_varint("operator.presence", "Presence", { [0] = "Absent", "Present", "Searching" }),
    describe_varint("operator.rtt", "Round-trip time (ms)"),
    describe_varint("operator.observer_count", "Observers")),
  define_message("unsupported", "Unsupported Message", describe_varint("unsupported.subtype", "Subtype")),
  define_message("move_intent", "Move Intent", describe_varint("move_intent.intent", "Intent")),
  define_message("services", "Service Notice",
    describe_varint("services.working", "Working"),
    describe_varint("services.failing", "Failing")),
  define_message("readers", "Reader Notice",
    describe_bytes("readers.channels", "Channels"),
    describe_bytes("readers.new_channels", "New Channels"),
    describe_varint("readers.number", "Number")),
  define_message("path_summaries", "Path Summaries",
    describe_message("path_summaries.path", "Path",
      describe_varint("path_summaries.subflow", "Subflow"),
      describe_message("path_summaries.link", "Link",
        describe_varint("path_summaries.link_rate", "Rate (bytes/s)"),
        describe_varint("path_summaries.measured", "Measured (us)"),
        describe_varint("path_summaries.throughput", "Throughput (bytes/s)"),
        describe_varint("path_summaries.jitter", "Jitter (us)")),
      describe_message("path_summaries.limit", "Limit",
        describe_varint("path_summaries.limit_kind", "Kind", { [0] = "none", "congested", "policed", "window" }),
        describe_varint("path_summaries.limit_rate", "Rate (bytes/s)"),
        describe_varint("path_summaries.limit_size", "Size (bytes)"),
        describe_varint("path_summaries.limit_age", "Age (ms)")),
      describe_varint("path_summaries.mtu", "MTU")),
    describe_message("path_summaries.timing", "Timing",
      describe_varint("path_summaries.settlement", "Settlement (ms)"),
      describe_varint("path_summaries.flush", "Downlink flush (ms)"),
      describe_varint("path_summaries.min_lifetime", "Least downlink lifetime (ms)"),
      describe_varint("path_summaries.relay_only_mask", "Channels that only an operator reads"),
      describe_varint("path_summaries.exact_settlement_ms", "Settlement time with exact channels (ms)")),
    describe_varint("path_summaries.reorder_tolerance", "Reorder tolerance (ms)")),
  define_message("health", "Health Report",
    describe_varint("health.missed", "Datagrams missed"),
    describe_varint("health.refused", "Datagrams refused, for the next reason"),
    describe_message("health.fault", "Uplink fault",
      describe_varint("health.subflow", "Subflow"),
      describe_varint("health.status", "Status", { [8] = "lossy", [9] = "slow" }),
      describe_varint("health.loss", "Loss (%)")),
    describe_bytes("health.unjoined_paths", "Paths without a subflow", ProtoField.string)),
})

option_parsers[126] = define_option("handshake", "Handshake", define_bytes("handshake.data", "Data"))

local payload_field = register_field(ProtoField.bytes, "payload", "Encrypted payload and tag")

-- Returns the offsets at which the options start and end, or nil for another protocol's packet.
local function locate_options(buffer)
  if buffer:len() < 28 or buffer(8, 1):bitfield(7, 1) ~= 1 then
    return nil
  end
  local start, limit = FIXED_HEADER_SIZES[buffer(8, 1):bitfield(3, 4)], 4 * buffer(4, 1):uint()
  if start and start + 10 <= limit and limit <= buffer:len()
      and buffer(start, 2):uint() == CONNECTION_OPTION_PREFIX then
    return start, limit
  end
end

local dccp_dissector = DissectorTable.get("ip.proto"):get_dissector(33)

local function dissect_packet(buffer, packet_info, tree)
  local start, limit = locate_options(buffer)
  if not start then
    return false
  end
  dccp_dissector:call(buffer, packet_info, tree)
  packet_info.cols.protocol = "mpdgram"
  local subtree = tree:add(protocol, buffer(start))
  parse_options({ buffer = buffer, offset = start, limit = limit }, subtree)
  if buffer:len() >= limit + TAG_SIZE then
    subtree:add(payload_field, buffer(limit))
  end
  return true
end

protocol.fields = fields
protocol.experts = { malformed_option, unknown_suboption }
protocol:register_heuristic("udp", dissect_packet)
