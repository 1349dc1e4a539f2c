#include "shares/orders.h"

namespace understudy::shares {

void write_message(FILE* stream, ByteView message) {
  const uint64_t size = message.size();
  if (std::fwrite(&size, sizeof size, 1, stream) != 1 ||
      std::fwrite(message.data(), 1, size, stream) != size) {
    throw SystemError(errno, "cannot send");
  }
}

std::optional<Bytes> read_message(FILE* stream) {
  constexpr uint64_t kLargest = kGiB;
  uint64_t size = 0;
  if (std::fread(&size, sizeof size, 1, stream) != 1) return std::nullopt;
  if (size > kLargest) throw Error("what was received is no message");
  Bytes message(size);
  if (std::fread(message.data(), 1, size, stream) != size) return std::nullopt;
  return message;
}

}  // namespace understudy::shares
