#include "volume/rounds.h"

#include <set>

#include "base/report.h"
#include "volume/file_system.h"
#include "volume/program.h"
#include "volume/store.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

std::string file_at(uint32_t place) {
  return fmt::format("round.{}", place);
}

// It shares the stores. What lies beside the folder's own manifest says nothing of a round.
class RoundDisk : public Disk {
 public:
  RoundDisk(Folder whole, uint32_t place) : whole_(std::move(whole)), file_(file_at(place)) {}

  std::string name() const override { return fmt::format("{}/{}", whole_->name(), file_); }
  std::unique_ptr<DiskFile> open(const std::string& file, Access access) override {
    INVARIANT(access != Access::kWrite);
    return whole_->open(file, access);
  }
  std::optional<Bytes> load(const std::string& file) override {
    return file == kManifestFile ? whole_->load(file_) : std::nullopt;
  }
  void replace(const std::string& file, ByteView content) override {
    if (file == kManifestFile) whole_->replace(file_, content);
  }
  void remove(const std::string& file) override {
    if (file == kManifestFile) whole_->remove(file_);
  }
  uint64_t reserve(uint64_t) override { return 0; }
  void sync_names() override { whole_->sync_names(); }
  void exclusively(const std::function<void()>& work) override { whole_->exclusively(work); }

 private:
  Folder whole_;
  std::string file_;
};

}  // namespace

std::vector<Round> surplus_among(std::span<const Round> rounds, std::span<const Keeping> rules) {
  if (rounds.empty()) return {};
  std::set<uint64_t> kept{rounds.back().number};
  for (const auto [period, count] : rules) {
    size_t left = count;
    for (size_t i = rounds.size(); left > 0 && i-- > 0;) {
      if (i > 0 && rounds[i - 1].time / period == rounds[i].time / period) continue;
      kept.insert(rounds[i].number);
      --left;
    }
  }
  std::vector<Round> surplus;
  for (const Round& round : rounds) {
    if (!kept.contains(round.number)) surplus.push_back(round);
  }
  return surplus;
}

Rounds::Rounds(Folder folder) : folder_(std::move(folder)) {
  folder_->exclusively([&] {
    for (uint32_t place = 0; place < kMost; ++place) find_at(place);
  });
  std::ranges::sort(rounds_, {}, &Round::number);
}

void Rounds::find_at(uint32_t place) try {
  if (const std::optional<Manifest> manifest = load_manifest(view_of({.place = place})))
    rounds_.emplace_back(Reader(manifest->checkpoint.note).read<Round>()).place = place;
} catch (const Damaged&) {
  report_warning("{} is damaged, so that round is lost", view_of({.place = place})->name());
}

Folder Rounds::view_of(const Round& round) const {
  return std::make_shared<RoundDisk>(folder_, round.place);
}

Bitmap Rounds::blocks_of(const Round& round) const {
  return Bitmap(require_manifest(view_of(round)).used[kFiles]);
}

Bitmap Rounds::blocks() const {
  Bitmap all;
  for (const Round& round : rounds_) all.add(blocks_of(round));
  return all;
}

// Layers go with later commits, so a round's manifest has its whole map.
const Round& Rounds::add(Duration time, GroupId group) {
  Round round{rounds_.empty() ? 1 : rounds_.back().number + 1, time, group};
  while (std::ranges::count(rounds_, round.place, &Round::place) != 0) ++round.place;
  if (round.place == kMost) throw Error("{} has {} rounds already", folder_->name(), kMost);
  Manifest manifest = require_manifest(folder_);
  INVARIANT(manifest.checkpoint.roots[kAttachments].address == 0);
  std::optional<Bitmap::Runs> used = load_used(folder_, manifest, kFiles);
  if (!used) report_damage(folder_, describe_lost_layer(folder_));
  manifest.used[kFiles] = *std::move(used);
  manifest.layers = {};
  manifest.checkpoint.note = encode(round);
  save_manifest(view_of(round), manifest);
  return rounds_.emplace_back(round);
}

void Rounds::drop(const Round& round) {
  forget_checkpoint(view_of(round));
  std::erase(rounds_, Round(round));
}

void Rounds::free_unused_blocks() const {
  BlockFile files(folder_, kFiles, Access::kWrite);
  folder_->sync_names();  // A power loss must not bring a dropped round back.
  Bitmap used = blocks();
  used.add(Bitmap(load_maybe_used(folder_, manifest_to_replace(folder_), kFiles)));
  free_all_but(used, files.disk_file());
}

// The limit follows the disks, and the server's next start sets it.
void Rounds::go_back_to(const Round& round, ByteView program, Index index, Bytes note) {
  const Manifest manifest = require_manifest(view_of(round));
  Stores stores(folder_, Access::kWrite);
  // From here on, the blocks of the checkpoint that it replaces may be written.
  save_manifest(folder_, manifest);
  forget_damage(folder_);
  stores.load(manifest);
  stores[kFiles].space().leave_alone(blocks());
  FileSystem files(stores[kFiles], manifest.checkpoint.file_system);
  files.set_limit(UINT64_MAX);
  write_program(stores[kFiles], program);
  stores.commit_now({manifest.checkpoint.seed, index, std::move(note), files.save()});
}

}  // namespace understudy::volume
