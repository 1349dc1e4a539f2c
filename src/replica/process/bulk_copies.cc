#include "replica/process/bulk_copies.h"

#include "base/buffer.h"
#include "base/hash.h"
#include "base/packet_batch.h"
#include "runtime/channel/entry.h"
#include "tcp/messages.h"
#include "tcp/packet.h"

namespace understudy::replica {
namespace {

constexpr size_t kLeastReference = kKiB;
constexpr size_t kMostSources = 16384;
constexpr size_t kMostCopiedBytes = 64 * kMiB;

// A wrong match costs a resend, since the backup checks the whole entry's hash.
uint64_t fingerprint(ByteView payload) {
  constexpr size_t kSample = 64;
  return hash_of(payload.last(kSample), hash_of(payload.first(kSample), payload.size()));
}

}  // namespace

void BulkCopies::Copies::drop_first() {
  bytes -= by_serial.begin()->second.size();
  by_serial.erase(by_serial.begin());
}

void BulkCopies::take(tcp::Route route, const link::Inbound& inbound) {
  if (!inbound.is_copy) return note_sources(route, inbound);
  Copies& copies = copies_[route];
  if (inbound.serial <= copies.latest) copies = {};  // The gateway has restarted.
  copies.latest = inbound.serial;
  copies.bytes += inbound.packets.size();
  copies.by_serial[inbound.serial] = inbound.packets;
  while (copies.bytes > kMostCopiedBytes) copies.drop_first();
  arrived_();
}

void BulkCopies::note_sources(tcp::Route route, const link::Inbound& inbound) {
  if (inbound.copied_to == 0) return;
  for_each_packet(inbound.packets, [&](ByteView packet) {
    const std::optional<tcp::Segment> segment = tcp::peek_segment(packet);
    if (!segment || segment->payload.size() < kLeastReference) return;
    const auto offset = static_cast<uint32_t>(segment->payload.data() - inbound.packets.data());
    const auto size = static_cast<uint32_t>(segment->payload.size());
    noted_.push_back(fingerprint(segment->payload));
    sources_[noted_.back()] = {{route, inbound.serial, offset, size}, inbound.copied_to};
  });
  for (; noted_.size() > kMostSources; noted_.pop_front()) sources_.erase(noted_.front());
}

Recipe BulkCopies::describe(const log::Entry& entry, Slot backup) const {
  Recipe recipe;
  if (entry.payload.size() < link::kLeastCopiedBatch) return recipe;
  const uint8_t* done = entry.payload.data();
  for (Reader events(decode<runtime::Entry>(entry.payload).network); !events.empty();) {
    const auto event = events.read<tcp::Event>();
    const auto* data = std::get_if<tcp::event::Data>(&event.what);
    if (data == nullptr || data->bytes.size() < kLeastReference) continue;
    const auto found = sources_.find(fingerprint(data->bytes));
    if (found == sources_.end() || (found->second.holders >> backup & 1) == 0) continue;
    recipe.steps.push_back({Bytes(done, data->bytes.data()), found->second.reference});
    done = data->bytes.data() + data->bytes.size();
  }
  if (recipe.steps.empty()) return recipe;
  recipe.steps.push_back({Bytes(done, entry.payload.end()), std::nullopt});
  recipe.hash = entry.hash;
  return recipe;
}

bool BulkCopies::awaits(const Recipe& recipe) const {
  return std::ranges::any_of(recipe.steps, [this](const Recipe::Step& step) {
    if (!step.then) return false;
    const auto copies = copies_.find(step.then->route);
    return copies == copies_.end() || copies->second.latest < step.then->serial;
  });
}

std::optional<ByteView> BulkCopies::find(const Reference& reference) const {
  const auto copies = copies_.find(reference.route);
  if (copies == copies_.end()) return std::nullopt;
  const auto copy = copies->second.by_serial.find(reference.serial);
  if (copy == copies->second.by_serial.end()) return std::nullopt;
  if (size_t{reference.offset} + reference.size > copy->second.size()) return std::nullopt;
  return ByteView(copy->second).subspan(reference.offset, reference.size);
}

std::optional<log::Entry> BulkCopies::assemble(Position position, const Recipe& recipe) {
  size_t size = 0;
  for (const Recipe::Step& step : recipe.steps) {
    if (step.then && !find(*step.then)) return std::nullopt;
    size += step.literal.size() + (step.then ? step.then->size : 0);
  }
  if (size > log::kMaxPayload) return std::nullopt;
  Buffer payload(size);
  for (const Recipe::Step& step : recipe.steps) {
    payload.append(step.literal);
    if (step.then) payload.append(*find(*step.then));
  }
  log::Entry entry(position, payload.share());
  if (entry.hash != recipe.hash) return std::nullopt;
  for (const Recipe::Step& step : recipe.steps) {
    if (!step.then) continue;
    Copies& copies = copies_.at(step.then->route);
    while (!copies.by_serial.empty() && copies.by_serial.begin()->first < step.then->serial) {
      copies.drop_first();
    }
  }
  return entry;
}

}  // namespace understudy::replica
