#include "runtime/loop/foresight.h"

#include <deque>

#include "runtime/carrier/page_map.h"
#include "runtime/carrier/wings.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/net/network.h"
#include "tcp/messages.h"

namespace understudy::runtime {
namespace {
auto& coming = *new std::deque<std::pair<Index, tcp::StreamId>>;
const Thread* last_thread = nullptr;
Carrier* last_carrier = nullptr;

void learn(const AddressSpace& space) {
  std::vector<AddressRange> plan;
  const PageMap map;
  Address last = 0;
  for (const auto& [start, region] : space.regions().all()) {
    if (region.protection == PROT_NONE) continue;
    if (region.shared && !(knob[1] & 8)) continue;
    if (start == space.heap.start || region.is_first_stack()) continue;
    for (AddressRange piece{0, start}; (piece.start = piece.end) < region.range.end;) {
      piece.end = std::min(region.range.end, (piece.start & -kHugePageSize) + kHugePageSize);
      const auto census = map.census(piece);
      for (size_t i = 0; i < piece.size() / kPageSize; ++i) {
        const Address at = piece.start + i * kPageSize;
        if (census.unshared[i] && !(region.protection & PROT_EXEC) && (knob[1] & 4)) plan.push_back({at, at + kPageSize});
        else if ((census.own[i] || census.of_files[i]) && (knob[1] & 2) && std::exchange(last, at >> 15) != at >> 15) plan.push_back({at + (i * 64 + (at >> 15) * 64) % 4096, at + (i * 64 + (at >> 15) * 64) % 4096 + 1});
      }
    }
  }
  fprintf(stderr, "[plan %zu]", plan.size());
  plan.resize(std::min<size_t>(plan.size(), 4096));
  set_plan(plan);
}
template <class T> AddressRange range_of(const T& object) {
  return {reinterpret_cast<Address>(&object), reinterpret_cast<Address>(&object + 1)};
}
}  // namespace

void foresee_input(Index entry, ByteView events) {
  if (!knob[0]) return;
  while (!coming.empty() && coming.front().first <= host.entry) coming.pop_front();
  for (Reader reader(events); !reader.empty();) {
    const auto event = reader.read<tcp::Event>();
    if (std::holds_alternative<tcp::event::Data>(event.what) && (coming.empty() || coming.back().second != event.id))
      coming.emplace_back(entry, event.id);
  }
}

void foresee_turns(Carrier& next) {
  if (stat_[0] % 40000 == 39999) fprintf(stderr, "[sw %lu hit %lu absent %lu opened %lu cold %lu passed %lu]", stat_[0], stat_[1], stat_[2], stat_[3], stat_[4], stat_[5]);
  if (!knob[0]) return;
  if (const AddressSpace* space = Carrier::self().space; space && last_carrier == &Carrier::self()) {
    if (stat_[0] == 20000) learn(*space);
    const Address sp = last_thread->registers.general.rsp;
    const std::array own{(knob[1] & 1) ? space->heap : AddressRange{}, AddressRange{(sp - 8192) & -64, sp + 1024}, range_of(*last_thread), range_of(*space), range_of(*last_thread->process)};
    set_warm(std::span(own).first(knob[1] ? own.size() : 0));
  }
  last_carrier = &next;
  last_thread = run_queue.runnable.empty() ? nullptr : &run_queue.runnable.front();
  if (!last_thread) last_carrier = nullptr;
  boost::container::static_vector<Carrier*, 8> window{&next};
  const auto add = [&](Carrier* one) {
    if (one && std::ranges::find(window, one) == window.end()) window.push_back(one);
    return std::ssize(window) <= knob[0];
  };
  [&] {
    for (const Thread& thread : run_queue.runnable)
      if (thread.process->memory && !add(&thread.process->memory->carrier())) return;
    std::array<tcp::StreamId, 8> room;
    for (const tcp::StreamId id : network.streams.guess_next(room))
      if (!add(reader_of(id))) return;
    while (!coming.empty() && coming.front().first <= host.entry) coming.pop_front();
    for (const auto& [entry, id] : coming)
      if (!add(reader_of(id))) return;
  }();
  announce({window.data(), window.size()});
}
}  // namespace understudy::runtime
