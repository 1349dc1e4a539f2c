#include "runtime/host/random.h"

#include <sodium/crypto_stream_chacha20.h>

#include <algorithm>
#include <cstring>

#include "runtime/host/aside.h"

namespace understudy::runtime {
namespace {

using Block = std::array<uint32_t, 16>;

Block chacha20_block(const std::array<uint32_t, 8>& key, uint64_t counter) {
  constexpr std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> kNoNonce{};
  Block block{};
  auto* bytes = reinterpret_cast<uint8_t*>(block.data());
  crypto_stream_chacha20_xor_ic(bytes, bytes, sizeof block, kNoNonce.data(), counter,
                                reinterpret_cast<const uint8_t*>(key.data()));
  return block;
}

}  // namespace

// The old key cannot be recovered from the new one.
void Random::mix(const std::array<uint64_t, 4>& seed) {
  const Block fresh = chacha20_block(key_, counter_++);
  for (size_t i = 0; i < key_.size(); ++i) {
    key_[i] = fresh[i] ^ static_cast<uint32_t>(seed[i / 2] >> (i % 2 * 32));
  }
}

void Random::fill(MutableBytes into) {
  expect_replicated();
  while (!into.empty()) {
    const Block block = chacha20_block(key_, counter_++);
    const size_t count = std::min(into.size(), sizeof block);
    std::memcpy(into.data(), block.data(), count);
    into = into.subspan(count);
  }
}

uint64_t Random::next() {
  uint64_t number = 0;
  fill({reinterpret_cast<uint8_t*>(&number), sizeof number});
  return number;
}

}  // namespace understudy::runtime
