#include "volume/mending.h"

#include <algorithm>

#include "base/hash.h"

namespace understudy::volume {
namespace {

Bitmap out_of_reach(const Folder& folder, CheckpointReader& reader) {
  Bitmap blocks(load_used(folder, reader.manifest(), kFiles).value_or(Bitmap::Runs()));
  reader.walk(reader.root(kFiles), [&](const Located& block) {
    if (blocks.test(block.pointer.address)) blocks.clear(block.pointer.address);
    return block.place.height > 0;
  });
  return blocks;
}

// By their hashes. They need not be the wanted block's children, if another is lost too.
std::multimap<uint64_t, Address> find_children(CheckpointReader& reader, Bitmap left,
                                               std::span<const Pointer> wanted) {
  std::multimap<uint64_t, Address> found;
  const auto take = [&](Address address, bool is_index) {
    const Located here{.pointer = {.address = address}};
    const ByteView block = reader.read({&here, 1});
    const uint64_t hash = hash_of(block, reader.seed());
    const auto is_it = [&](const Pointer& child) {
      return is_index ? child.height > 0 && is_sound(block, child, reader.seed())
                      : child.height == 0 && child.address != kLink && child.hash == hash;
    };
    const auto child = std::ranges::find_if(wanted, is_it);
    if (child == wanted.end()) return;
    found.emplace(child->hash, address);
    if (!is_index) return;
    reader.walk({kFiles, {.height = child->height}, {child->hash, address, child->height}},
                [&](const Located& below) {
                  if (left.test(below.pointer.address)) left.clear(below.pointer.address);
                  return below.place.height > 0;
                });
  };
  // A block of content that lies below a child is no child itself.
  for (const bool is_index : {true, false}) {
    for (uint64_t word = 0; word < left.words(); ++word) {
      for (uint64_t bit = 0; bit < Bitmap::kWordBlocks && left.word(word) != 0; ++bit) {
        const Address address = word * Bitmap::kWordBlocks + bit;
        if (left.test(address)) take(address, is_index);
      }
    }
  }
  return found;
}

// Empty if that cannot be done.
Bytes rebuild_index(const Folder& folder, CheckpointReader& reader, const Located& lost,
                    ByteView borrowed) {
  if (lost.part != kFiles) return {};
  std::vector<Pointer> children = decode_index(borrowed, lost.pointer, reader.seed()).value();
  std::multimap<uint64_t, Address> found =
      find_children(reader, out_of_reach(folder, reader), children);
  // One replica may store zeros where another has a blank block.
  const uint64_t zeros = hash_of(Bytes(kBlockSize), reader.seed());
  for (Pointer& child : children) {
    if (child.address == 0 || child.address == kLink) continue;
    const auto own = found.lower_bound(child.hash);
    if (own != found.end() && own->first == child.hash) {
      child.address = found.extract(own).mapped();
    } else if (child.height == 0 && child.hash == zeros) {
      child.address = kBlank;
    } else {
      return {};
    }
  }
  if (!found.empty()) return {};
  Bytes block;
  encode_index(children, reader.seed(), block);
  block.resize(kBlockSize);
  INVARIANT(is_sound(block, lost.pointer, reader.seed()));
  return block;
}

}  // namespace

std::vector<Mending> mend_in_place(const Folder& folder, std::span<const Located> blocks,
                                   std::span<const Lender> lenders) {
  CheckpointReader reader(folder, Access::kReadDevice);
  PerPart<std::optional<BlockFile>> written;
  std::vector<Mending> outcomes;
  while (!blocks.empty()) {
    const std::span<const Located> batch =
        blocks.first(std::min(blocks.size(), kMostBlocksPerFetch));
    blocks = blocks.subspan(batch.size());
    std::vector<Borrowed> borrowed =
        borrow(lenders, {.blocks = {batch.begin(), batch.end()}}, reader.seed());
    for (size_t i = 0; i < batch.size(); ++i) {
      const auto& [part, place, pointer] = batch[i];
      Bytes& block = borrowed[i].block;
      if (block.empty()) {
        outcomes.push_back(borrowed[i].is_curable ? Mending::kReplaced : Mending::kNowhere);
        continue;
      }
      if (place.height > 0) block = rebuild_index(folder, reader, batch[i], block);
      outcomes.push_back(block.empty() ? Mending::kBeyondRepair : Mending::kDone);
      if (block.empty()) continue;
      if (!written[part]) written[part].emplace(folder, part, Access::kMend);
      written[part]->write(pointer.address, block);
    }
  }
  for (std::optional<BlockFile>& file : written) {
    if (file) file->sync();
  }
  return outcomes;
}

void mend_all_in_place(const Folder& folder, std::span<const Lender> lenders) {
  CheckpointReader reader(folder, Access::kReadDevice);
  for (const Part part : kParts) {
    std::set<Address> tried;
    for (std::vector<Located> tops{reader.root(part)}; !tops.empty();) {
      std::vector<Located> bad = reader.walk(tops.back(), [](const Located&) { return true; });
      tops.pop_back();
      std::erase_if(bad, [&](auto& block) { return !tried.insert(block.pointer.address).second; });
      const std::vector<Mending> outcomes = mend_in_place(folder, bad, lenders);
      for (size_t i = 0; i < bad.size(); ++i) {
        if (outcomes[i] == Mending::kDone && bad[i].place.height > 0) tops.push_back(bad[i]);
      }
    }
  }
}

}  // namespace understudy::volume
