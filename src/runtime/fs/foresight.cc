#include "runtime/fs/foresight.h"

#include <byteswap.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace understudy::runtime::fs {
namespace {

constexpr size_t kLongestInput = 2 * kKiB;  // More is content, not requests.
constexpr size_t kHeardBytes = 64 * kKiB;
constexpr size_t kMostConnections = 16384;
// A smaller number is in too many requests.
constexpr uint64_t kLeastOffset = volume::kBlockSize;
constexpr uint64_t kLongestRead = kMiB;
constexpr uint32_t kFirstCredit = 4;
constexpr uint32_t kMostCredit = 256;
// Input may be text, or encrypted. Then only one cold read in so many pays for a search.
constexpr uint32_t kPatience = 64;

}  // namespace

Foresight::Expected& Foresight::slot_for(const Read& read) {
  return expected_[((read.offset + read.file) * 0x9e3779b97f4a7c15 >> 54) % expected_.size()];
}

void Foresight::hear(uint64_t connection, ByteView input,
                     const std::function<void(const Read&)>& expect) {
  if (input.size() < sizeof(Field) || input.size() > kLongestInput) return;
  if (lately_.bytes.size() >= kHeardBytes) earlier_ = std::exchange(lately_, {});
  append(lately_.bytes, input);
  lately_.inputs.push_back({connection, lately_.bytes.size()});

  const auto found = cues_.find(connection);
  if (found == cues_.end()) return;
  for (; input.size() >= sizeof(Field); input = input.subspan(1)) {
    Field field;
    std::memcpy(&field, input.data(), sizeof field);
    for (Cue& cue : found->second) {
      if (cue.before != field.before || cue.after != field.after || cue.credit == 0) continue;
      const Read read{cue.file, cue.is_big_endian ? bswap_64(field.offset) : field.offset,
                      cue.length};
      if (read.offset > volume::kLargestFile - read.length) continue;
      --cue.credit;
      slot_for(read) = {read, connection};
      expect(read);
    }
  }
}

void Foresight::see(const Read& read, bool is_cold) {
  if (Expected& expected = slot_for(read); expected.read == read) {
    for (Cue& cue : cues_[std::exchange(expected, {}).connection]) {
      if (cue.file == read.file) cue.credit = std::min(cue.credit + 2, kMostCredit);
    }
    return;
  }
  if (!is_cold || read.offset < kLeastOffset || read.length > kLongestRead) return;
  if (++vain_searches_ > kPatience && vain_searches_ % kPatience != 0) return;
  if (learn(lately_, read, false) || learn(lately_, read, true) || learn(earlier_, read, false) ||
      learn(earlier_, read, true)) {
    vain_searches_ = 0;
  }
}

// From the last place that has the offset.
bool Foresight::learn(const Heard& heard, const Read& read, bool is_big_endian) {
  const uint64_t offset = is_big_endian ? bswap_64(read.offset) : read.offset;
  const size_t at = text_of(heard.bytes)
                        .rfind(reinterpret_cast<const char*>(&offset), SIZE_MAX, sizeof offset);
  if (at == SIZE_MAX) return false;
  const auto input = std::ranges::upper_bound(heard.inputs, at, {}, &Input::end);
  const size_t begin = input == heard.inputs.begin() ? 0 : std::prev(input)->end;
  const size_t start = at - offsetof(Field, offset);
  if (at < begin + offsetof(Field, offset) || start + sizeof(Field) > input->end) return false;
  Field field;
  std::memcpy(&field, &heard.bytes[start], sizeof field);
  add(input->connection,
      {field.before, field.after, read.file, read.length, is_big_endian, kFirstCredit});
  return true;
}

void Foresight::add(uint64_t connection, Cue cue) {
  if (cues_.size() >= kMostConnections) cues_.clear();
  auto& cues = cues_[connection];
  const auto same = std::ranges::find_if(
      cues, [&](const Cue& old) { return old.before == cue.before && old.after == cue.after; });
  if (same != cues.end()) {
    if (same->file == cue.file) cue.credit = std::max(cue.credit, same->credit);
    cues.erase(same);
  } else if (cues.size() == kMostCues) {
    cues.erase(cues.begin());
  }
  cues.push_back(cue);
}

}  // namespace understudy::runtime::fs
