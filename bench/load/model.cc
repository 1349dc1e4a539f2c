#include "load/model.h"

#include <cstring>

namespace understudy::load {
namespace {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

uint64_t scramble(uint64_t value) {
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

}  // namespace

uint64_t key_of(std::initializer_list<uint64_t> parts) {
  uint64_t key = 0;
  for (const uint64_t part : parts) key = scramble(scramble((key ^ part) + kGoldenRatio));
  return key;
}

Content Content::part(uint64_t offset, size_t most) const {
  return {key + offset / sizeof key * kGoldenRatio, std::min(most, size - offset)};
}

void Content::append_to(Bytes& out) const {
  const size_t start = out.size();
  out.resize(start + size + sizeof key);
  uint8_t* const bytes = out.data() + start;
  uint64_t counter = key;
  for (size_t offset = 0, end = size; offset < end; offset += sizeof counter) {
    const uint64_t word = scramble(counter += kGoldenRatio);
    std::memcpy(bytes + offset, &word, sizeof word);
  }
  out.resize(start + size);
}

void Content::check(ByteView received, std::string_view what) const {
  thread_local Bytes expected;
  expected.clear();
  append_to(expected);
  if (text_of(received) == text_of(expected)) return;
  const size_t common = std::min(size, received.size());
  uint64_t wrong = std::max(size, received.size()) - common;
  for (size_t i = 0; i < common; ++i) wrong += received[i] != expected[i];
  WrongReply complaint("{}: {} of {} bytes are wrong ({} came)", what, wrong, size,
                       received.size());
  complaint.wrong_bytes = wrong;
  throw std::move(complaint);
}

}  // namespace understudy::load
