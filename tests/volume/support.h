// What the volume's tests share.
#pragma once

#include <sys/stat.h>

#include <deque>
#include <numeric>

#include "base/temporary_folder.h"
#include "tests/volume/model.h"
#include "tests/volume/simulated_disk.h"
#include "volume/manifest.h"
#include "volume/store.h"
#include "volume/transfer.h"

namespace understudy::volume {

// Unlike create(), this fixes the hashes' seed, so that a failing test repeats.
inline std::shared_ptr<SimulatedDisk> blank_disk(uint64_t seed = 1) {
  auto disk = std::make_shared<SimulatedDisk>();
  Stores stores(disk, Access::kWrite);
  stores.load({.checkpoint = {.seed = seed}});
  const FileSystem files(stores[kFiles], {});
  stores.commit_now({.seed = seed, .note = {'0'}, .file_system = files.save()});
  return disk;
}

// A running volume with its model.
struct Replica {
  explicit Replica(uint64_t seed, int changes = 0)
      : disk(blank_disk(seed)), volume(std::in_place, disk), model(seed, volume->files()) {
    if (changes > 0) advance(changes);
  }

  void advance(int changes) {
    model.change(volume->files(), changes);
    model.checkpoint(*volume);
  }

  std::shared_ptr<SimulatedDisk> disk;
  std::optional<Volume> volume;
  Model model;
};

// The model does not know of it.
inline Inode add_random_file(Replica& replica, size_t size) {
  FileSystem& files = replica.volume->files();
  const Inode file = files.create(kRootInode, "file", {.mode = S_IFREG}, {});
  Bytes content(size);
  std::generate(content.begin(), content.end(), std::mt19937());
  files.write(file, 0, content, {});
  replica.advance(0);
  return file;
}

// What a quota counts for an inode besides its content and attributes, from where its blocks lie.
inline uint64_t overhead_of(FileSystem& files, Inode inode) {
  std::vector<uint64_t> blocks;
  for (auto at = files.next_block(inode, 0); at; at = files.next_block(inode, *at + kBlockSize))
    blocks.push_back(*at / kBlockSize);
  if (S_ISDIR(files.mode_of(inode))) return std::max<size_t>(blocks.size(), 1) - 1;
  const auto index = [&] {
    std::set<std::pair<int, uint64_t>> nodes;
    for (const uint64_t block : blocks) {
      for (int bits = 0; blocks.back() >> bits != 0; bits += 8)
        nodes.emplace(bits, block >> (bits + 8));
    }
    return nodes.size();
  };
  const uint64_t actual = index();
  std::iota(blocks.begin(), blocks.end(), 0);
  return actual - index() + files.attributes(inode).links / 16;
}

inline void expect_stored(const Folder& folder, const Model& model) {
  verify(folder);
  Volume volume(folder);
  model.expect_checkpoint(volume);
}

// `between` runs before each answer.
inline TransferProgress transfer(
    const Folder& from, Sink& sink, const std::function<void()>& between = [] {}) {
  Source source(from);
  std::deque<Bytes> requests;
  while (!sink.done()) {
    while (auto request = sink.next_request()) requests.push_back(std::move(*request));
    INVARIANT(!requests.empty());
    between();
    sink.receive(source.answer(requests.front()));
    requests.pop_front();
  }
  INVARIANT(requests.empty());
  return sink.progress();
}

}  // namespace understudy::volume
