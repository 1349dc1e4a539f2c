#include "runtime/fs/losses.h"

#include <algorithm>

#include "runtime/fs/store.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/paged_content.h"

namespace understudy::runtime::fs {

using volume::BlockName;

void change_losses(std::span<const BlockName> lost, std::span<const BlockName> found) {
  if (lost.empty() && found.empty()) return;
  // Replicas write stores back at different times, and a block that is written is not lost.
  PagedContent::write_back_all();
  std::vector<BlockName> all = store().lost();
  all.insert(all.end(), lost.begin(), lost.end());
  std::erase_if(all, [&](const BlockName& name) { return std::ranges::count(found, name) != 0; });
  store().set_lost(std::move(all));
  PagedContent::drop_lost_pages();
  report_losses();
}

void report_losses() {
  send_outcome(Unsound{Unsound::Finder::kLog, store().lost()});
}

void await_fate_of(const BlockName& unsound) {
  vitals().reads_disk = true;
  send_outcome(Unsound{Unsound::Finder::kServer, {unsound}});
  while (!std::holds_alternative<GiveUp>(receive_command())) {
  }
}

void save_losses(Writer& writer) {
  writer(store().lost());
}

void load_losses(Reader& reader) {
  store().set_lost(reader.read<std::vector<BlockName>>());
}

}  // namespace understudy::runtime::fs
