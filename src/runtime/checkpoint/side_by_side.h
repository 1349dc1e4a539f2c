// Divides a restore's work among carriers of its own. The caller must hold no server memory.
#pragma once

#include <span>
#include <vector>

#include "runtime/carrier/carrier.h"
#include "runtime/host/failure.h"

namespace understudy::runtime {

// `work` is given each part of the items. A single part is left to the caller's own carrier.
template <class Item>
void side_by_side(std::span<Item> items, size_t parts, const auto& work) {
  if (parts <= 1) return work(items);
  std::vector<Carrier::Handle> workers(parts);
  for (size_t i = 0; i < parts; ++i) {
    const size_t first = items.size() * i / parts;
    workers[i] = or_fail(Carrier::fork);
    workers[i]->begin_call(
        [&, part = items.subspan(first, items.size() * (i + 1) / parts - first)] {
          const LocalBlocks blocks;
          or_fail([&] { work(part); });
        });
  }
  for (const Carrier::Handle& worker : workers) worker->finish_call();
}

}  // namespace understudy::runtime
