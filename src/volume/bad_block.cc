#include "volume/bad_block.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

constexpr const char* kFile = "bad-block";
constexpr uint64_t kQuickToCheck = 4 * kGiB / kBlockSize;
// A disk on which the server keeps finding bad blocks is checked whole each so many times.
constexpr uint64_t kMostInARow = 4;

struct BadBlock {
  std::string what;
  Place place;
  Address address = 0;
  uint64_t count = 0;  // Of all that were ever noted here.
};

BadBlock load(const Folder& folder) try {
  return decode<BadBlock>(folder->load(kFile).value_or(Bytes()));
} catch (const DecodeError&) {
  return {};
}

}  // namespace

void note_bad_block(const Folder& folder, const std::string& what, const Place& place,
                    Address address) try {
  folder->replace(kFile, encode(BadBlock{what, place, address, load(folder).count + 1}));
} catch (const SystemError&) {
  // All of the store is checked then.
}

bool erase_bad_block(const Folder& folder, Store& files) try {
  const auto [what, place, address, count] = load(folder);
  // What lay below an index block can only be found by a search.
  if (files.space().live_blocks() < kQuickToCheck || known_damage(folder) != what ||
      count % kMostInARow == 0 || place.height > 0) {
    return false;
  }
  if (!files.space().is_live(address)) return true;  // It was written after the checkpoint.
  const Slot* slot = files.tree().find(place);
  if (slot == nullptr || slot->pointer.address != address) return false;
  files.tree().erase_blocks(place.object, place.block, place.block + 1);
  return true;
} catch (const Damaged&) {
  return false;
}

bool rewrite_block(Store& files, const BlockName& name, ByteView content) {
  const Slot* slot = files.tree().find(name.place);
  if (slot == nullptr || !slot->is_stored() || is_stored_nowhere(slot->pointer.address) ||
      slot->pointer.hash != name.hash) {
    return false;
  }
  Bytes block = slot->node ? slot->node->content : copy_of(content);
  if (slot->node && name.place.height > 0) {
    std::vector<Pointer> children(slot->node->children.size());
    std::ranges::transform(slot->node->children, children.begin(), &Slot::pointer);
    encode_index(children, files.tree().seed(), block);
  }
  block.resize(kBlockSize);
  if (!is_sound(block, slot->pointer, files.tree().seed())) return false;
  files.file().write(slot->pointer.address, block);
  return true;
}

}  // namespace understudy::volume
