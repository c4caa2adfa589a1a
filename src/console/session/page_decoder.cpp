#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "base/error.h"
#include "base/quote.h"
#include "console/session/messages.h"
#include "core/crypto/key_text.h"
#include "core/wire/byte_io.h"

namespace mpdgram::console {
namespace {

/// About 30 years, so that no sum of times overflows.
constexpr double kMaxMilliseconds = 1e12;
constexpr std::uint64_t kMaxExactInteger = std::uint64_t{1} << 53U;
constexpr std::size_t kMaxNameSize = 256;

/// Reads the members of a record's header, and keeps the name of an invalid one.
class HeaderReader {
 public:
  explicit HeaderReader(const nlohmann::json& header) : header_(header) {}

  [[nodiscard]] const char* get_invalid_member() const { return invalid_member_; }
  [[nodiscard]] bool has_member(const char* key) const { return header_.contains(key); }

  std::uint64_t read_integer(const char* key, std::uint64_t maximum = kMaxExactInteger) {
    return convert_integer(key, find_member(key), maximum);
  }

  double read_number(const char* key, double minimum, double maximum) {
    const nlohmann::json& value = find_member(key);
    const bool is_valid =
        value.is_number() && value.get<double>() >= minimum && value.get<double>() <= maximum;
    return check_member(key, is_valid) ? value.get<double>() : 0;
  }

  Duration read_duration(const char* key, Duration minimum = from_milliseconds(-kMaxMilliseconds),
                         Duration maximum = from_milliseconds(kMaxMilliseconds)) {
    return from_milliseconds(read_number(key, to_milliseconds(minimum), to_milliseconds(maximum)));
  }

  std::string read_text(const char* key, std::size_t max_size = kMaxNameSize) {
    const auto* const text = find_member(key).get_ptr<const std::string*>();
    return check_member(key, text != nullptr && text->size() <= max_size) ? *text : "";
  }

  /// `names` are in the order of the enumerators.
  template <typename Enum>
  Enum read_enumerator(const char* key, std::initializer_list<std::string_view> names) {
    const auto* const name = std::ranges::find(names, read_text(key));
    return static_cast<Enum>(check_member(key, name != names.end()) ? name - names.begin() : 0);
  }

  ChannelId read_channel() { return read_integer("channel", kReservedChannel - 1); }

  std::vector<ItemId> read_item_ids(const char* key) {
    std::vector<ItemId> ids;
    if (const nlohmann::json& values = find_member(key); check_member(key, values.is_array())) {
      for (const nlohmann::json& value : values) {
        ids.push_back(convert_integer(key, value, kMaxExactInteger));
      }
    }
    return ids;
  }

  crypto::Signature read_signature(const char* key) {
    crypto::Signature signature{};
    const auto bytes = crypto::decode_base64(read_text(key));
    if (check_member(key, bytes && bytes->size() == signature.size())) {
      std::ranges::copy(*bytes, signature.begin());
    }
    return signature;
  }

  bool check_member(const char* key, bool is_valid) {
    invalid_member_ = is_valid || invalid_member_ != nullptr ? invalid_member_ : key;
    return is_valid;
  }

 private:
  [[nodiscard]] const nlohmann::json& find_member(const char* key) const {
    const auto member = header_.find(key);
    return member != header_.end() ? *member : null_;
  }

  std::uint64_t convert_integer(const char* key, const nlohmann::json& value,
                                std::uint64_t maximum) {
    const bool is_valid = value.is_number_unsigned() && value.get<std::uint64_t>() <= maximum;
    return check_member(key, is_valid) ? value.get<std::uint64_t>() : 0;
  }

  const nlohmann::json& header_;
  const nlohmann::json null_;
  const char* invalid_member_ = nullptr;
};

PageRecord read_record(HeaderReader& header, std::string_view type, Payload payload) {
  if (type == "proof") {
    return Proof{header.read_integer("request"), header.read_text("grant", kMaxHeaderSize),
                 std::chrono::sys_seconds{std::chrono::seconds{
                     header.read_integer("expiryTime", std::uint64_t{1} << 40U)}},
                 header.read_signature("signature"),
                 header.has_member("latestEpoch") ? header.read_integer("latestEpoch") : 0};
  }
  if (type == "acknowledgement") {
    return Acknowledgement{header.read_number("pageTime", -kMaxMilliseconds, kMaxMilliseconds)};
  }
  if (type == "receipts") {
    return Receipts{header.read_item_ids("delivered"), header.read_item_ids("missed")};
  }
  if (type == "access") {
    return AccessRequest{header.read_integer("request"), header.read_text("robot"),
                         header.read_enumerator<ipc::AccessAction>(
                             "action", {"acquire", "release", "observe", "unobserve"}),
                         header.read_duration("sendTime")};
  }
  if (type == "subscription") {
    return Subscription{header.read_text("robot"), header.read_channel(),
                        header.read_enumerator<ChannelMode>(
                            "mode", {"none", "datagrams", "video", "concealedVideo"})};
  }
  if (type == "keyframeRequest") {
    return KeyframeRequest{header.read_text("robot"), header.read_channel()};
  }
  header.check_member("type", type == "command");
  header.check_member("payload", payload.size() <= kMaxCommandSize);
  return Command{header.read_text("robot"),
                 header.read_channel(),
                 header.read_enumerator<Priority>("priority", {"high", "normal", "low"}),
                 header.read_duration("lifetime", kMinLifetime, kMaxLifetime),
                 header.read_duration("captureTime"),
                 payload};
}

}  // namespace

Result<std::vector<PageRecord>> decode_page_message(Payload message) {
  std::vector<PageRecord> records;
  wire::ByteReader reader{message};
  do {
    const auto header_size = reader.read_integer<std::uint32_t>();
    const auto payload_size = reader.read_integer<std::uint32_t>();
    if (header_size > kMaxHeaderSize) {
      return make_error("a record's header has {} bytes, and the limit is {}", header_size,
                        kMaxHeaderSize);
    }
    const auto* const text = reinterpret_cast<const char*>(reader.read_bytes(header_size).data());
    const Payload payload = reader.read_bytes(payload_size);
    if (reader.has_failed()) {
      return make_error("a record is truncated");
    }
    const auto json = nlohmann::json::parse(text, text + header_size, nullptr, false);
    if (!json.is_object()) {
      return make_error("a record's header is not a JSON object");
    }
    HeaderReader header{json};
    const std::string type = header.read_text("type");
    records.push_back(read_record(header, type, payload));
    if (header.get_invalid_member() != nullptr) {
      return make_error("a record of the type {} has no valid {}", quote_text(type),
                        quote_text(header.get_invalid_member()));
    }
  } while (reader.get_remaining_size() > 0);
  return records;
}

}  // namespace mpdgram::console
