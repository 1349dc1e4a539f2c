#include "volume/rounds.h"

#include <random>
#include <set>

#include "volume/file_system.h"
#include "volume/handle_key.h"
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

// A runtime cannot start without reading them, and records them anew.
void drop_damaged_records(FileSystem& files) try {
  files.xattrs(kRootInode);
} catch (const Damaged&) {
  if (const int error = files.store_xattrs(kRootInode, {}, files.attributes(kRootInode).changed))
    throw SystemError(-error, "cannot drop the volume's damaged records");
}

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
  look_again();
}

std::vector<std::string> Rounds::unreadable() const {
  std::vector<std::string> sentences(unreadable_.size());
  std::ranges::transform(unreadable_, sentences.begin(), [this](uint32_t place) {
    return fmt::format("the round in {} is damaged, or cannot be read",
                       view_of({.place = place})->name());
  });
  return sentences;
}

Folder Rounds::view_of(const Round& round) const {
  return std::make_shared<RoundDisk>(folder_, round.place);
}

Bitmap Rounds::blocks_of(const Round& round) const {
  return Bitmap(require_manifest(view_of(round)).used[kFiles]);
}

Bitmap Rounds::blocks() {
  std::vector<Round> rounds;
  std::vector<uint32_t> unreadable;
  Bitmap all;
  const auto look_at = [&](uint32_t place) {
    try {
      const std::optional<Manifest> manifest = load_manifest(view_of({.place = place}));
      if (!manifest) return;
      rounds.emplace_back(Reader(manifest->checkpoint.note).read<Round>()).place = place;
      all.add(Bitmap(manifest->used[kFiles]));
    } catch (const Damaged&) {
      unreadable.push_back(place);
    }
  };
  folder_->exclusively([&] {
    for (uint32_t place = 0; place < kMost; ++place) look_at(place);
  });
  std::ranges::sort(rounds, {}, &Round::number);
  rounds_ = std::move(rounds);
  unreadable_ = std::move(unreadable);
  try {
    if (!are_all_known()) all.add(Bitmap(all_present(folder_, kFiles)));
  } catch (const Damaged&) {
    // The store is missing, so there is nothing to keep.
  }
  return all;
}

// Layers go with later commits, so a round's manifest has its whole map.
const Round& Rounds::add(Round round) {
  INVARIANT(rounds_.empty() || round.number > rounds_.back().number);
  round.place = 0;
  while (round.place < kMost && has_manifest(view_of(round))) ++round.place;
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

void Rounds::drop_all() {
  while (!rounds_.empty()) drop(rounds_.front());
  for (const uint32_t place : std::exchange(unreadable_, {})) drop({.place = place});
}

void Rounds::free_unused_blocks() {
  BlockFile files(folder_, kFiles, Access::kWrite);
  folder_->sync_names();  // A power loss must not bring a dropped round back.
  Bitmap used = blocks();
  const Manifest own = manifest_to_replace(folder_);
  if (is_unknown(folder_, own)) return;
  used.add(Bitmap(load_maybe_used(folder_, own, kFiles)));
  free_all_but(used, files.disk_file());
}

// Damage that was marked stays so, since the round may share it.
void Rounds::start_from(const Round& round) {
  const Manifest manifest = require_manifest(view_of(round));
  const BlockFile excludes_writers(folder_, kFiles, Access::kWrite);
  forget_unfinished(folder_);
  save_manifest(folder_, manifest);
}

// The limit follows the disks, and the server's next start sets it.
void Rounds::found(ByteView program, Index index, Bytes note) {
  const Manifest manifest = require_manifest(folder_);
  Stores stores(folder_, Access::kWrite);
  stores.load(manifest);
  stores[kFiles].space().leave_alone(blocks());
  FileSystem files(stores[kFiles], manifest.checkpoint.file_system);
  files.set_limit(UINT64_MAX);
  drop_damaged_records(files);
  // An NFS client would otherwise take this for a restart, keep its locks and its cache, and write
  // on past what the round lacks.
  if (std::optional<HandleKey> key = recorded_handle_key(files)) {
    std::random_device entropy;
    std::ranges::generate(*key, std::ref(entropy));
    if (const int error = record_handle_key(files, *key))
      throw SystemError(-error, "cannot end the old file handles");
  }
  write_program(stores[kFiles], program);
  stores.commit_now({manifest.checkpoint.seed, index, std::move(note), files.save()});
  forget_damage(folder_);
}

}  // namespace understudy::volume
