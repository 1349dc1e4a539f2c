#include "runtime/channel/entry.h"

#include "base/codec.h"

namespace understudy::runtime {
namespace {

// All that comes before the events.
Bytes head_of(const Entry& entry, size_t events_size, uint32_t version) {
  Bytes head;
  head.reserve(64);
  Writer{head, nullptr, version}(entry);
  announce_last_field(head, events_size);
  return head;
}

}  // namespace

SharedBytes encode_entry(Entry entry, const tcp::Events& events, uint32_t version) {
  INVARIANT(entry.network.empty());
  const size_t size = events.encoded.size();
  const size_t room = events.head_room.size();
  Bytes head = head_of(entry, size, version);
  constexpr size_t kEmptyFiller = 2;
  if (size >= kLeastAttachment && head.size() + kEmptyFiller <= room) {
    entry.controls.emplace_back(Filler{Bytes(room - head.size() - kEmptyFiller)});
    head = head_of(entry, size, version);
  }
  if (head.size() > room) {
    append(head, events.encoded);
    return SharedBytes(std::move(head));
  }
  const MutableBytes place = events.head_room.last(head.size());
  std::copy(head.begin(), head.end(), place.begin());
  return events.encoded.share({place.data(), place.size() + size});
}

}  // namespace understudy::runtime
