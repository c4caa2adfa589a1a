#pragma once

#include <array>

#include "base/receipt_format.h"
#include "bindings/preload/datagram.h"

namespace mpdgram::preload {

/// Collects the tokens for one receipt. A receipt that cannot be sent leaves its outcomes unknown.
///
/// Receipts leave from a socket of the library. On the program's socket, they would join its corked
/// data, consume its pending errors, and cause new ones.
class ReceiptBatch {
 public:
  /// First sends the earlier tokens if the receipt is full, or has another type or destination.
  void add_token(receipts::ReceiptType type, const SocketName& source,
                 const receipts::Header& header);
  /// Sends the collected tokens, if there are any. Keeps errno.
  void send_receipt();

 private:
  receipts::ReceiptType type_;
  SocketName destination_;
  std::size_t token_count_;  ///< 0 in zeroed memory.
  std::array<receipts::Token, receipts::kMaxTokenCount> tokens_;
  std::array<std::byte, receipts::kMaxReceiptSize> buffer_;
};

}  // namespace mpdgram::preload
