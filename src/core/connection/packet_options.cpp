#include "core/connection/packet_options.h"

#include <utility>

namespace mpdgram::connection {
namespace {

/// Stores each option of one packet in a ControlOptions.
class ControlDecoder {
 public:
  ControlDecoder(ControlOptions& result, std::uint64_t subflow_number)
      : result_(result), subflow_number_(subflow_number) {}

  /// Returns false if `option` is unknown or invalid.
  bool decode_option(const wire::Option& option) {
    option_ = option;
    preceding_message_ = std::exchange(current_message_, nullptr);
    if (option.type == wire::OptionType::multipath) {
      const bool is_valid = store_variant(wire::decode_multipath_option(option));
      result_.has_invalid_multipath_option |= !is_valid;
      return is_valid;
    }
    if (wire::decode_feature_option(option)) {
      result_.has_feature_options = true;
      return true;
    }
    if (option.type == wire::OptionType::control && !option.body.empty()) {
      const bool is_valid = store_variant(wire::decode_control_option(option));
      if (!is_valid) {
        result_.unsupported_message = {wire::ByteReader{option.body}.read_varint()};
      }
      return is_valid;
    }
    wire::TransferOptions transfer_options;
    return option.type == wire::OptionType::init_cookie ||
           wire::decode_transfer_option(static_cast<std::uint8_t>(option.type), option.body,
                                        transfer_options);
  }

 private:
  bool store_variant(const auto& decoded) {
    if (decoded) {
      std::visit([this](const auto& suboption) { this->store_option(suboption); }, *decoded);
    }
    return decoded.has_value();
  }

  void store_option(const wire::MpConfirm& option) { result_.confirm = option; }
  void store_option(const wire::MpJoin& option) { result_.join = option; }
  void store_option(const wire::MpFastClose& option) { result_.fast_close = option; }
  void store_option(const wire::MpKey& option) { result_.key = option; }
  void store_option(const wire::MpClose& option) { result_.close = option; }
  void store_option(const wire::SubflowNumber& option) { result_.subflow_number = option.number; }
  void store_option(const wire::PathInfo& option) { result_.path_info = option; }
  void store_option(const wire::AddressChallenge& option) {
    result_.challenge_token = option.token;
  }
  void store_option(const wire::CloseReason& option) { result_.close_reason = option.reason; }
  // scan_options reads MP_SEQ, each end measures its own RTT, and MP_EXP has no meaning here.
  void store_option(const wire::MpSeq& /*option*/) {}
  void store_option(const wire::MpRtt& /*option*/) {}
  void store_option(const wire::MpExperimental& /*option*/) {}
  // It has a meaning only inside an MP_CONFIRM.
  void store_option(const wire::UnsupportedMessage& /*option*/) {}

  void store_option(const wire::MpHmac& option) {
    (preceding_message_ != nullptr ? preceding_message_->hmac : result_.join_hmac) = option;
  }

  void store_option(const wire::MpPriority& option) {
    store_option(PriorityUpdate{result_.subflow_number.value_or(subflow_number_), option.priority});
  }

  void store_option(const ControlMessage& message) {
    if (result_.messages.size() < ControlOptions::kMaxMessageCount) {
      result_.messages.push_back({message, option_});
      current_message_ = &result_.messages.back();
    }
  }

  ControlOptions& result_;
  std::uint64_t subflow_number_;
  wire::Option option_;
  ReceivedMessage* current_message_ = nullptr;
  ReceivedMessage* preceding_message_ = nullptr;
};

/// Any other option that is no valid transfer option is ignored.
bool concerns_control_plane(const wire::Option& option) {
  using enum wire::OptionType;
  return option.is_mandatory || option.type == mandatory || option.type == multipath ||
         option.type == control || option.type == init_cookie ||
         wire::is_feature_option(option.type);
}

[[gnu::noinline, gnu::flatten]] ScannedOptions scan_each_option(
    std::span<const std::byte> options, wire::TransferOptions& transfer_options) {
  ScannedOptions result;
  wire::OptionReader reader{options};
  while (const auto option = reader.read_option()) {
    if (const auto sequence = wire::decode_mp_seq(*option)) {
      result.multipath_sequence = sequence;
    } else if (wire::decode_transfer_option(static_cast<std::uint8_t>(option->type), option->body,
                                            transfer_options)) {
      result.has_transfer_options = true;
    } else if (concerns_control_plane(*option)) {
      result.has_control_options = true;
    }
  }
  return result;
}

}  // namespace

ScannedOptions scan_options(std::span<const std::byte> options,
                            wire::TransferOptions& transfer_options) {
  // Nearly every Data packet has exactly an MP_SEQ and a Datagram option, which need no loop.
  constexpr std::size_t kSequenceSize = wire::kOptionPrefixSize + wire::kMpSeqBodySize;
  constexpr std::size_t kDatagramSize = wire::kOptionPrefixSize + wire::kDatagramOptionBodySize;
  const auto has_option = [&](std::size_t offset, auto type, std::size_t size) {
    return wire::load_field<std::uint16_t>(options, offset) ==
           (static_cast<std::size_t>(type) << 8U | size);
  };
  if (options.size() == kSequenceSize + kDatagramSize &&
      has_option(0, wire::OptionType::multipath, kSequenceSize) &&
      has_option(kSequenceSize, wire::kDatagramOptionType, kDatagramSize)) {
    const auto sequence = wire::decode_mp_seq(
        {.type = wire::OptionType::multipath,
         .body = options.subspan(wire::kOptionPrefixSize, wire::kMpSeqBodySize)});
    if (sequence && wire::decode_datagram_option(options.last(wire::kDatagramOptionBodySize),
                                                 transfer_options)) {
      return {.multipath_sequence = sequence, .has_transfer_options = true};
    }
  }
  return scan_each_option(options, transfer_options);
}

ControlOptions decode_control_options(const wire::PacketView& packet,
                                      std::uint64_t subflow_number) {
  ControlOptions result;
  ControlDecoder decoder{result, subflow_number};
  wire::OptionReader reader{packet.options};
  while (const auto option = reader.read_option()) {
    if (decoder.decode_option(*option) || result.error) {
      continue;
    }
    if (option->type == wire::OptionType::mandatory) {
      result.error = wire::make_option_reset_cause(wire::ResetCode::option_error, *option);
    } else if (option->is_mandatory) {
      result.error = wire::make_option_reset_cause(wire::ResetCode::mandatory_error, *option);
    }
  }
  if (packet.header.type == wire::PacketType::data) {
    return {.has_invalid_multipath_option = result.has_invalid_multipath_option};
  }
  return result;
}

}  // namespace mpdgram::connection
