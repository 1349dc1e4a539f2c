#include "gateway/reassembler.h"

namespace understudy::gateway {
namespace {

// Identifications repeat, and only TCP's weak checksum would notice that the remains of an old
// packet had been joined to a new one (RFC 4963). So remains are soon dropped: after a while, or
// once their sender has moved on, as with Linux's ipfrag_max_dist.
constexpr Duration kLongestWait = 2s;
constexpr uint32_t kMostOvertaking = 64;
constexpr size_t kBytesPerPiece = 128;

}  // namespace

std::optional<Bytes> Reassembler::add(const tcp::Fragment& fragment, Instant now) {
  const auto partial = find_or_begin(fragment.key, now);
  bytes_ -= partial->cost();
  const bool consistent = partial->take(fragment);
  bytes_ += partial->cost();

  std::optional<Bytes> whole;
  if (consistent && partial->held == partial->size) {
    Bytes body;
    for (const auto& [offset, piece] : partial->pieces) append(body, piece);
    whole = tcp::packet_of(fragment.key, body);
  }
  if (whole || !consistent) drop(partial);
  while (bytes_ > kMostBytes || partials_.size() > kMostPackets) drop(partials_.begin());
  return whole;
}

Reassembler::Place Reassembler::find_or_begin(const tcp::Fragment::Key& key, Instant now) {
  auto found = partials_.end();
  for (auto partial = partials_.begin(); partial != partials_.end();) {
    if (partial->key.source == key.source) ++partial->overtaken;
    if (now - partial->began > kLongestWait || partial->overtaken > kMostOvertaking) {
      partial = drop(partial);
      continue;
    }
    if (partial->key == key) found = partial;
    ++partial;
  }
  if (found == partials_.end()) found = partials_.insert(found, {.key = key, .began = now});
  found->overtaken = 0;
  return found;
}

Reassembler::Place Reassembler::drop(Place partial) {
  bytes_ -= partial->cost();
  return partials_.erase(partial);
}

// False if the fragment contradicts those before it. An exact copy of one is ignored.
bool Reassembler::Partial::take(const tcp::Fragment& fragment) {
  const auto end_of = [](auto piece) { return piece->first + piece->second.size(); };
  const size_t end = fragment.offset + fragment.bytes.size();
  if (fragment.is_last) {
    if (size.value_or(end) != end) return false;
    size = end;
  }
  const auto next = pieces.lower_bound(fragment.offset);
  const bool is_copy = next != pieces.end() && next->first == fragment.offset &&
                       std::ranges::equal(next->second, fragment.bytes);
  if (!is_copy) {
    if (next != pieces.end() && next->first < end) return false;
    if (next != pieces.begin() && end_of(std::prev(next)) > fragment.offset) return false;
    pieces.emplace_hint(next, fragment.offset, copy_of(fragment.bytes));
    held += fragment.bytes.size();
  }
  return !size || end_of(pieces.rbegin()) <= *size;
}

size_t Reassembler::Partial::cost() const {
  return held + pieces.size() * kBytesPerPiece;
}

}  // namespace understudy::gateway
