#include "core/subflow/feature_negotiation.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

#include "base/software_version.h"

namespace mpdgram::subflow {
namespace {

using wire::Feature;
using wire::OptionType;
using Preferences = boost::container::static_vector<std::byte, 2>;

constexpr std::byte kCcid2{2};
constexpr std::byte kDelayTargetCcid{248};
constexpr std::byte kMultipathVersion{0};
constexpr std::byte kMultipathVersionMask{0xF0};
constexpr std::byte kDisabled{0};
constexpr std::byte kEnabled{1};
constexpr std::size_t kSequenceWindowSize = 6;
constexpr std::size_t kAckRatioSize = 2;
constexpr std::uint64_t kMinSequenceWindow = 32;
constexpr std::uint64_t kMaxSequenceWindow = (std::uint64_t{1} << 46U) - 1;

/// Returns the values that this end accepts for a server-priority `feature`, or none if unknown.
Preferences get_preferences(Feature feature, bool is_local_feature, std::byte local_ccid) {
  switch (feature) {
    case Feature::ccid:
      return is_local_feature ? Preferences{local_ccid} : Preferences{kDelayTargetCcid, kCcid2};
    case Feature::allow_short_sequence_numbers:
      return {kDisabled};
    case Feature::ecn_incapable:
    case Feature::send_ack_vector:
      return {kEnabled};
    case Feature::multipath_capable:
      return {kMultipathVersion};
    case Feature::extension:
      return {std::byte{kExtensionVersion}};
    default:
      return {};
  }
}

/// The low bits of Multipath Capable are ignored (RFC 9897 section 3.1).
bool is_same_value(Feature feature, std::byte left, std::byte right) {
  const auto mask = feature == Feature::multipath_capable ? kMultipathVersionMask : ~std::byte{};
  return (left & mask) == (right & mask);
}

OptionType get_confirm_type(OptionType change_type) {
  return change_type == OptionType::change_l ? OptionType::confirm_r : OptionType::confirm_l;
}

bool is_version_feature(Feature feature) {
  return feature == Feature::multipath_capable || feature == Feature::extension;
}

wire::ResetCause make_option_error(OptionType type, Feature feature) {
  return {wire::ResetCode::option_error,
          {static_cast<std::uint8_t>(type), static_cast<std::uint8_t>(feature), 0}};
}

}  // namespace

FeatureNegotiation::FeatureNegotiation(bool is_robot, CongestionKind congestion)
    : is_robot_(is_robot), ccid_(congestion == CongestionKind::ccid2 ? kCcid2 : kDelayTargetCcid) {
  if (is_robot) {
    unconfirmed_ = {{OptionType::change_r, Feature::multipath_capable, {kMultipathVersion}},
                    {OptionType::change_r, Feature::extension, {std::byte{kExtensionVersion}}}};
  }
  std::array<std::byte, kSequenceWindowSize> window{};
  wire::ByteWriter{window}.write_integer<kSequenceWindowSize>(kSequenceWindow);
  unconfirmed_.push_back({OptionType::change_l, Feature::ccid, {ccid_}});
  unconfirmed_.push_back(
      {OptionType::change_l, Feature::sequence_window, {window.begin(), window.end()}});
  unconfirmed_.push_back({OptionType::change_l, Feature::ecn_incapable, {kEnabled}});
  unconfirmed_.push_back({OptionType::change_r, Feature::send_ack_vector, {kEnabled}});
}

std::optional<wire::ResetCause> FeatureNegotiation::handle_options(
    wire::PacketType type, std::span<const std::byte> options) {
  confirms_.clear();
  wire::OptionReader reader{options};
  while (const auto option = reader.read_option()) {
    const auto decoded = wire::decode_feature_option(*option);
    if (!decoded) {
      continue;
    }
    if (option->type == OptionType::change_l || option->type == OptionType::change_r) {
      if (!handle_change(*decoded) && option->is_mandatory) {
        return wire::make_option_reset_cause(wire::ResetCode::mandatory_error, *option);
      }
    } else if (!handle_confirm(*decoded)) {
      return wire::make_option_reset_cause(wire::ResetCode::option_error, *option);
    }
  }
  return check_agreement(type);
}

bool FeatureNegotiation::handle_change(const wire::FeatureOption& change) {
  if (confirms_.size() == kMaxOptionCount) {
    return false;
  }
  confirms_.push_back({get_confirm_type(change.type), change.feature, {}});
  auto& values = confirms_.back().values;
  const bool is_local_feature = change.type == OptionType::change_r;

  if (change.feature == Feature::sequence_window || change.feature == Feature::ack_ratio) {
    const bool is_window = change.feature == Feature::sequence_window;
    const auto window =
        wire::ByteReader{change.values}.read_integer<std::uint64_t, kSequenceWindowSize>();
    if (is_local_feature ||
        change.values.size() != (is_window ? kSequenceWindowSize : kAckRatioSize) ||
        (is_window && (window < kMinSequenceWindow || window > kMaxSequenceWindow))) {
      return false;
    }
    if (is_window) {
      peer_sequence_window_ = window;
    }
    values.assign(change.values.begin(), change.values.end());
    return true;
  }

  // Server-priority: the gateway's first value that the robot also lists.
  const Preferences preferences = get_preferences(change.feature, is_local_feature, ccid_);
  const std::span<const std::byte> local{preferences.data(), preferences.size()};
  const auto is_same = [&](std::byte left, std::byte right) {
    return is_same_value(change.feature, left, right);
  };
  const auto server_list = is_robot_ ? change.values : local;
  const auto result =
      std::ranges::find_first_of(server_list, is_robot_ ? local : change.values, is_same);
  if (result == server_list.end()) {
    return false;
  }
  values.push_back(*result);
  std::ranges::copy(preferences, std::back_inserter(values));
  return true;
}

bool FeatureNegotiation::handle_confirm(const wire::FeatureOption& confirm) {
  const auto change = std::ranges::find_if(unconfirmed_, [&](const StoredOption& option) {
    return option.feature == confirm.feature && get_confirm_type(option.type) == confirm.type;
  });
  if (change == unconfirmed_.end()) {
    return true;
  }
  if (confirm.values.size() < change->values.size() ||
      !std::equal(change->values.begin(), change->values.end(), confirm.values.begin(),
                  [&](std::byte left, std::byte right) {
                    return is_same_value(confirm.feature, left, right);
                  })) {
    return false;
  }
  unconfirmed_.erase(change);
  return true;
}

std::optional<wire::ResetCause> FeatureNegotiation::check_agreement(wire::PacketType type) const {
  if (type == wire::PacketType::response && !is_complete()) {
    return make_option_error(unconfirmed_.front().type, unconfirmed_.front().feature);
  }
  if (type == wire::PacketType::request) {
    for (const Feature feature : {Feature::multipath_capable, Feature::extension}) {
      if (std::ranges::none_of(confirms_, [&](const StoredOption& confirm) {
            return confirm.feature == feature && !confirm.values.empty();
          })) {
        return make_option_error(OptionType::change_r, feature);
      }
    }
  }
  return std::nullopt;
}

void FeatureNegotiation::write_options(wire::ByteWriter& writer) const {
  for (const OptionList* list : {&confirms_, &unconfirmed_}) {
    for (const auto& [type, feature, values] : *list) {
      // RFC 4340 sections 10 and 12.1 require Mandatory on these two Changes.
      if (type == OptionType::change_l &&
          (feature == Feature::ccid || feature == Feature::ecn_incapable)) {
        wire::encode_option(wire::Option{OptionType::mandatory}, writer);
      }
      wire::encode_option(wire::FeatureOption{type, feature, {values.data(), values.size()}},
                          writer);
    }
  }
}

bool is_version_mismatch(const wire::ResetCause& cause) {
  return (cause.code == wire::ResetCode::option_error ||
          cause.code == wire::ResetCode::mandatory_error) &&
         wire::is_feature_option(OptionType{cause.data[0]}) &&
         is_version_feature(Feature{cause.data[1]});
}

std::string describe_wire_version() {
  return fmt::format(
      "this is mpdgram {} with wire version {}, which cannot connect to mpdgram 0.4.0 (wire "
      "version 4) or earlier; upgrade the other end",
      format_version(get_software_version()), kExtensionVersion);
}

}  // namespace mpdgram::subflow
