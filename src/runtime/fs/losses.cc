#include "runtime/fs/losses.h"

#include <sys/stat.h>

#include <algorithm>

#include "runtime/fs/host_cache.h"
#include "runtime/fs/loads.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/store.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"
#include "volume/bad_block.h"

namespace understudy::runtime::fs {

using volume::BlockName;

namespace {

class QuietReads final : public volume::ReadWatch {
 public:
  QuietReads() : before_(loads().blocks().file().swap_watch(this)) {}
  ~QuietReads() override { loads().blocks().file().swap_watch(before_); }

  void may_wait(const volume::Place&, size_t, volume::Cached) override {}
  void has_read() override {}
  void found_unsound(volume::Address) override { throw volume::Lost(); }

 private:
  ReadWatch* before_;
};

std::vector<BlockName> expected;
Index expected_in = 0;

// Of the server's own files. What else the volume holds may be in use from memory.
bool is_unlogged_content(const BlockName& name) {
  const Inode file = name.place.object;
  if (name.place.height > 0 || !store().was_ever_used(file) || !store().exists(file) ||
      !store().is_intact(file, name.place.block * volume::kBlockSize, 1)) {
    return false;
  }
  const Attributes facts = store().attributes(file);
  return old_versions().blocks().is_unnamed_version(file) ||
         (S_ISREG(facts.mode) && facts.links > 0 && !store().is_scratch(file) &&
          !Mapping::has(file));
}

}  // namespace

void expect_losses(std::span<const BlockName> lost) {
  if (std::exchange(expected_in, host.entry) != host.entry) expected.clear();
  expected.insert(expected.end(), lost.begin(), lost.end());
  change_losses(lost, {});
}

void change_losses(std::span<const BlockName> lost, std::span<const BlockName> found) {
  if (lost.empty() && found.empty()) return;
  // Replicas write stores back at different times, and a block that is written is not lost.
  PagedContent::write_back_all();
  std::vector<BlockName> all = store().lost();
  all.insert(all.end(), lost.begin(), lost.end());
  std::erase_if(all, [&](const BlockName& name) { return std::ranges::count(found, name) != 0; });
  if (expected_in == host.entry) all.insert(all.end(), expected.begin(), expected.end());
  store().set_lost(std::move(all));
  // A runtime that is restored from now on could not make a whole copy of these.
  for (const HostNode* file : HostNode::all_mapped()) {
    if (file->mapping()->has_loss()) file->mapping()->begin_paging();
  }
  PagedContent::drop_lost_pages();
  host_cache().forget_lost();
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

bool unless_damaged(const std::function<void()>& work) try {
  std::optional<QuietReads> quiet;
  if (!loads().blocks().file().is_watched()) quiet.emplace();
  work();
  return true;
} catch (const volume::Lost&) {
  return false;
}

void mend_from_memory(std::span<const BlockName> bad) {
  const Aside aside;
  const QuietReads quiet;
  const std::vector<const HostNode*> mapped = HostNode::all_mapped();
  std::vector<BlockName> doubted;
  for (const BlockName& name : bad) {
    const auto file = std::ranges::find(mapped, name.place.object, &HostNode::stored);
    const Bytes page = file == mapped.end()
                           ? Bytes()
                           : (*file)->mapping()->copied_page(name.place.block * kPageSize);
    unless_damaged([&] {
      if (!volume::rewrite_block(loads().blocks(), name, page) && is_unlogged_content(name))
        doubted.push_back(name);
    });
  }
  // Until the log calls it lost, replacing its file would keep it, in an old version.
  if (!doubted.empty()) send_outcome(Unsound{Unsound::Finder::kLoader, std::move(doubted)});
}

void save_losses(Writer& writer) {
  writer(store().lost());
}

void load_losses(Reader& reader) {
  store().set_lost(reader.read<std::vector<BlockName>>());
}

}  // namespace understudy::runtime::fs
