#include "volume/read_through.h"

#include <array>
#include <bit>
#include <deque>

namespace understudy::volume {
namespace {

// The log's writes wait behind these.
constexpr size_t kBlocksInFlight = 2 * kMiB / kBlockSize;

}  // namespace

// A gap within one word of the map costs a disk less than another read.
void read_through(DiskFile& file, const Bitmap& blocks, uint64_t most,
                  const std::stop_token& stop) try {
  std::array<uint8_t, kBlockSize> block;
  std::deque<std::pair<uint64_t, uint64_t>> in_flight;  // The first block, and the count.
  uint64_t begun = 0;
  uint64_t ended = 0;
  for (size_t index = 0; index < blocks.words() && !stop.stop_requested(); ++index) {
    const uint64_t word = blocks.word(index);
    if (word == 0) continue;
    const uint64_t skipped = std::countr_zero(word);
    const uint64_t first = index * Bitmap::kWordBlocks + skipped;
    const uint64_t count = std::bit_width(word) - skipped;
    if ((begun += count) * kBlockSize > most) return;
    file.start_reading(first * kBlockSize, count * kBlockSize);
    in_flight.emplace_back(first, count);
    for (; begun - ended > kBlocksInFlight; in_flight.pop_front()) {
      const auto [oldest, size] = in_flight.front();
      file.read(block, (oldest + size - 1) * kBlockSize);
      ended += size;
    }
  }
} catch (const SystemError&) {
  // Whoever needs that block will say so.
}

}  // namespace understudy::volume
