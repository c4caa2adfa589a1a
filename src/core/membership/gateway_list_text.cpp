#include "core/membership/gateway_list_text.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/host_name.h"
#include "base/quote.h"
#include "base/text_lines.h"
#include "core/crypto/key_text.h"

namespace mpdgram::membership {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kSigningAdvice = "sign it with 'mpdgram sign --key AUTHORITY_FILE LIST'";

/// A range of the bytes of a file.
struct TextRange {
  std::size_t offset = 0;
  std::size_t size = 0;
};

struct SignatureLine {
  PublicKey signer;
  std::uint64_t version = 0;  ///< Of the list when it was signed.
  crypto::Signature signature{};
  TextRange range;
};

struct ListFile {
  GatewayList list;
  TextRange version_range;  ///< Of the number.
  std::optional<SignatureLine> signature_line;
};

Result<std::uint64_t> parse_version(std::string_view text) {
  std::uint64_t version = 0;
  if (std::from_chars(text.begin(), text.end(), version).ptr != text.end() || version == 0) {
    return make_error("the version {} is not an integer from 1 to {}", quote_text(text),
                      kMaxChosenVersion);
  }
  return version;
}

/// Returns true if `text` can be a keyword, or the name of an attribute, of any version.
bool is_field_name(std::string_view text) {
  return !text.empty() &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

class ListParser {
 public:
  /// Parses a copy of `text` that has the same offsets, no byte order mark and no CR.
  ListParser(std::string_view text, UnknownFieldPolicy policy) : text_(text), policy_(policy) {
    if (text_.starts_with(kByteOrderMark)) {
      std::fill_n(text_.begin(), kByteOrderMark.size(), ' ');
    }
    for (auto index = text_.find('\r'); index != std::string::npos;
         index = text_.find('\r', index)) {
      text_[index] = text_[index + 1] == '\n' ? ' ' : '\n';
    }
  }

  Result<ListFile> parse_file(std::string_view source_name) {
    for (const TextLine& line : split_content_lines(text_)) {
      if (const auto result = parse_line(line.text); !result) {
        return make_error(result.error().code, "{}:{}: {}", source_name, line.number,
                          redact_private_keys(result.error().message));
      }
    }
    if (const auto result = validate_gateway_list(file_.list); !result) {
      return make_error(result.error().code, "{}: {}", source_name, result.error().message);
    }
    return std::move(file_);
  }

 private:
  [[nodiscard]] TextRange get_range(std::string_view part) const {
    return {static_cast<std::size_t>(part.data() - text_.data()), part.size()};
  }

  [[nodiscard]] bool is_repeated(std::string_view keyword) const {
    const GatewayList& list = file_.list;
    return (keyword == "version" && list.version != 0) ||
           (keyword == "fleet" && !list.fleet_name.empty()) ||
           (keyword == "revoked-authority" && list.revoked_authority) ||
           (keyword == "signature" && file_.signature_line);
  }

  Result<void> parse_line(std::string_view line) {
    GatewayList& list = file_.list;
    const auto [keyword, value] = split_keyword(line);
    if (is_repeated(keyword)) {
      return make_error("the list has a second {}", keyword);
    }
    if (keyword == "version") {
      file_.version_range = get_range(value);
      return parse_version(value).map([&](std::uint64_t version) { list.version = version; });
    }
    if (keyword == "fleet") {
      return parse_label(value).map([&](const std::string& name) { list.fleet_name = name; });
    }
    if (keyword == "revoked") {
      return parse_public_key(value).map(
          [&](const PublicKey& key) { list.revoked_keys.push_back(key); });
    }
    if (keyword == "revoked-authority") {
      return parse_public_key(value).map(
          [&](const PublicKey& key) { list.revoked_authority = key; });
    }
    if (keyword == "signature") {
      return parse_signature(value, get_range(line));
    }
    if (is_field_name(keyword) && !value.empty()) {
      list.unknown_lines.push_back(fmt::format("{} {}", keyword, value));
      return check_unknown_field("keyword", keyword);
    }
    return parse_entry(keyword, value);
  }

  Result<void> parse_entry(std::string_view gateway_text, std::string_view attributes_text) {
    const auto gateway = parse_gateway_entry(gateway_text);
    if (const auto parts = gateway.and_then(
            [](const GatewayAddress& value) { return parse_host_port(value.address); });
        !parts) {
      return tl::unexpected{parts.error()};
    }
    if (file_.list.entries.size() == kMaxGatewayListSize) {
      return make_error("the list has more than {} gateways", kMaxGatewayListSize);
    }
    ListEntry& entry = file_.list.entries.emplace_back(ListEntry{*gateway});
    while (!attributes_text.empty()) {
      const auto [attribute, remaining_text] = split_keyword(attributes_text);
      const std::string_view name = attribute.substr(0, attribute.find('='));
      if (name == attribute || !is_field_name(name)) {
        return make_error("expected zone=NAME, region=NAME or weight=NUMBER, but found {}",
                          quote_text(attribute));
      }
      if (auto result = check_unknown_field("attribute", name);
          !is_known_attribute(attribute) && !result) {
        return result;
      }
      entry.attributes.emplace_back(attribute);
      attributes_text = remaining_text;
    }
    return check_all(parse_placement(entry));
  }

  Result<void> parse_signature(std::string_view text, TextRange range) {
    const auto [signer_text, remaining_text] = split_keyword(text);
    const auto [version_text, signature_text] = split_keyword(remaining_text);
    const auto signer = parse_public_key(signer_text);
    const auto version = parse_version(version_text);
    const auto bytes = crypto::decode_base64(signature_text);
    if (!signer || !version || !bytes || bytes->size() != sizeof(crypto::Signature)) {
      return make_error("the signature line is damaged; delete it from the list, and {}",
                        kSigningAdvice);
    }
    file_.signature_line = {.signer = *signer, .version = *version, .range = range};
    std::ranges::copy(*bytes, file_.signature_line->signature.begin());
    return {};
  }

  [[nodiscard]] Result<void> check_unknown_field(std::string_view kind,
                                                 std::string_view name) const {
    if (policy_ == UnknownFieldPolicy::accept) {
      return {};
    }
    return make_error("unknown {} {}; if it is for a later version, add --allow-unknown-fields",
                      kind, quote_text(name));
  }

  std::string text_;
  UnknownFieldPolicy policy_;
  ListFile file_;
};

Result<ListFile> parse_list_file(std::string_view text, std::string_view source_name,
                                 UnknownFieldPolicy policy) {
  if (text.size() > kMaxListTextSize) {
    return make_error("{}: the list exceeds the limit of {} bytes", source_name, kMaxListTextSize);
  }
  return ListParser{text, policy}.parse_file(source_name);
}

/// Fails if `file` has the key of an authority in place of a gateway's, or the reverse.
Result<void> check_key_kinds(const ListFile& file, const PublicKey& signer) {
  const GatewayList& list = file.list;
  if (list.revoked_authority == signer) {
    return make_error("the list revokes this authority; sign it with a later one");
  }
  for (const PublicKey& authority :
       {signer, file.signature_line ? file.signature_line->signer : signer}) {
    if (std::ranges::count(list.revoked_keys, authority) > 0) {
      return make_error(
          "a revoked line has the key of an authority, which needs \"revoked-authority "
          "PUBLIC_KEY\"");
    }
    if (list.has_key(authority)) {
      return make_error("a gateway's line has the key of the authority {}", to_string(authority));
    }
  }
  if (list.revoked_authority && list.has_key(*list.revoked_authority)) {
    return make_error("the revoked-authority line has the key of a gateway");
  }
  return {};
}

/// Returns the version with which `key` signs `file`.
Result<std::uint64_t> select_version(const ListFile& file, const crypto::SigningKey& key) {
  const std::uint64_t version = file.list.version;
  const std::uint64_t signed_version = file.signature_line ? file.signature_line->version : 0;
  if (version < signed_version) {
    return make_error(
        "the version {} is older than the version {} of the previous signature; increase it, or "
        "delete the signature line",
        version, signed_version);
  }
  if (version == signed_version) {
    if (const auto list = sign_list(file.list, key);
        list && list->signature == file.signature_line->signature) {
      return version;
    }
    if (version == UINT64_MAX) {
      return make_error(
          "the version {} has no successor; delete the signature line, and sign a lower version "
          "with a revoked-authority line",
          version);
    }
    return version + 1;
  }
  if (version > kMaxChosenVersion && version - signed_version > 1) {
    return make_error("the version {} would leave too few successors; expected at most {}", version,
                      kMaxChosenVersion);
  }
  return version;
}

/// Returns `text` with the version and the signature of `list`, and otherwise as it was saved.
std::string insert_signature(std::string text, const ListFile& file, const SignedList& list) {
  const std::string line = fmt::format("signature {} {} {}", to_string(list.signer),
                                       list.id.version, crypto::encode_base64(list.signature));
  std::vector<std::pair<TextRange, std::string>> replacements{
      {file.version_range, std::to_string(list.id.version)}};
  if (file.signature_line) {
    replacements.emplace_back(file.signature_line->range, line);
  } else {
    const std::string line_ending = text.find("\r\n") == std::string::npos ? "\n" : "\r\n";
    text += (text.ends_with('\n') ? "" : line_ending) + line + line_ending;
  }
  std::ranges::sort(replacements, std::greater{},
                    [](const auto& replacement) { return replacement.first.offset; });
  for (const auto& [range, replacement] : replacements) {
    text.replace(range.offset, range.size, replacement);
  }
  return text;
}

}  // namespace

std::pair<std::string_view, std::string_view> split_keyword(std::string_view line) {
  const std::string_view keyword = line.substr(0, line.find_first_of(" \t"));
  return {keyword,
          line.substr(std::min(line.find_first_not_of(" \t", keyword.size()), line.size()))};
}

Result<SignedList> parse_signed_list(std::string_view text, std::string_view source_name) {
  const auto file = parse_list_file(text, source_name, UnknownFieldPolicy::accept);
  if (!file) {
    return tl::unexpected{file.error()};
  }
  if (!file->signature_line) {
    return make_error(
        "{}: the list is not signed; create a key with 'mpdgram keygen --authority "
        "AUTHORITY_FILE', give every gateway, robot and operator its public key with --authority, "
        "and {}",
        source_name, kSigningAdvice);
  }
  auto list =
      attach_signature(file->list, file->signature_line->signer, file->signature_line->signature);
  if (!list) {
    return make_error(list.error().code, "{}: the list has changed since it was signed; {}",
                      source_name, kSigningAdvice);
  }
  return list;
}

Result<std::string> sign_list_text(std::string_view text, std::string_view source_name,
                                   const crypto::SigningKey& key,
                                   UnknownFieldPolicy unknown_field_policy) {
  auto file = parse_list_file(text, source_name, unknown_field_policy);
  if (!file) {
    return tl::unexpected{file.error()};
  }
  if (const auto result = check_key_kinds(*file, crypto::derive_verifying_key(key)); !result) {
    return make_error(ErrorCode::invalid_key, "{}: {}", source_name, result.error().message);
  }
  const auto list = select_version(*file, key).and_then([&](std::uint64_t version) {
    file->list.version = version;
    return sign_list(file->list, key);
  });
  if (!list) {
    return make_error(list.error().code, "{}: {}", source_name, list.error().message);
  }
  std::string signed_text = insert_signature(std::string{text}, *file, *list);
  return parse_signed_list(signed_text, source_name).map([&](const SignedList& /*list*/) {
    return std::move(signed_text);
  });
}

}  // namespace mpdgram::membership
