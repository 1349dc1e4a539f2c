#include "runtime/fs/mapping.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/files.h"
#include "runtime/fs/store.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kChunkSize = 256 * kKiB;
constexpr uint64_t kSliceSize = 16 * kKiB;
constexpr int kSlicesPerSweep = 4;
constexpr Duration kBetweenSweeps = 2ms;  // Holds them to about 1% of the server's time.
// Some databases sync their whole mapping at each commit.
constexpr uint64_t kMostHashedAtSync = 4 * kMiB;

auto& reserved_mappings = *new std::map<uint64_t, Mapping*>;  // By id.

struct {
  uint64_t mapping = 0;
  uint64_t offset = 0;
} next_swept;
Duration next_sweep{};  // Monotonic.

void mark_modified(Inode inode) {
  store().change(inode, {.modified = host.clocks.real()}, host.clocks.real());
}

bool is_zero(ByteView bytes) {
  return std::all_of(bytes.begin(), bytes.end(), [](uint8_t byte) { return byte == 0; });
}

void write_changed_blocks(Inode inode, uint64_t offset, ByteView current, ByteView stored) {
  for (size_t at = 0; at < current.size(); at += volume::kBlockSize) {
    const ByteView block = current.subspan(at, std::min(volume::kBlockSize, current.size() - at));
    if (std::equal(block.begin(), block.end(), stored.begin() + at)) continue;
    const int64_t written = store().write(inode, offset + at, block, std::nullopt);
    INVARIANT(written == static_cast<int64_t>(block.size()));
  }
}

}  // namespace

Mapping::Mapping(Ref<Node> node) : node_(std::move(node)), size_(node_->attributes().size) {
  node_->set_mapping(this);
}

Mapping::~Mapping() {
  or_fail([this] {
    notice_stores(0, size_);
    write_back();
  });
  reserved_mappings.erase(id());
  node_->set_mapping(nullptr);
}

void Mapping::restored() {
  node_->set_mapping(this);
  if (reserved_) reserved_mappings[id()] = this;
}

Ref<Mapping> Mapping::of(Node& node) {
  return node.mapping() ? Ref<Mapping>(node.mapping()) : make<Mapping>(Ref<Node>(&node));
}

size_t Mapping::read(uint64_t offset, MutableBytes into) const {
  return has_pages() ? read_pages(offset, into) : node_->read(offset, into);
}

size_t Mapping::read_pages(uint64_t offset, MutableBytes into) const {
  if (offset >= size_) return 0;
  return read_at(pages_.get(), into.first(std::min(into.size(), size_ - offset)), offset);
}

int Mapping::descriptor() {
  if (!pages_) pages_ = copy_to_memory();
  return pages_.get();
}

Fd Mapping::copy_to_memory() const {
  Fd pages(must(memfd_create("mapping", MFD_CLOEXEC), "cannot make memory for a mapped file"));
  must(ftruncate(pages.get(), size_), "cannot size the memory for a mapped file");
  Bytes chunk(std::min(kChunkSize, size_));
  for (uint64_t offset = 0; offset < size_; offset += kChunkSize) {
    if (!is_immutable()) {
      const int64_t data = store().seek_data(inode_number(), offset);
      if (data < 0) break;
      offset = data;
    }
    const ByteView bytes = ByteView(chunk).first(node_->read(offset, chunk));
    if (!is_zero(bytes)) write_at(pages.get(), bytes, offset);
  }
  return pages;
}

bool Mapping::allow_stores() {
  if (reserved_) return true;
  if (size_ != 0 && store().allocate(inode_number(), 0, size_, true, std::nullopt) != 0) {
    notice("the volume lacks the room to map {} for writing; raise `volume_limit`", path());
    return false;
  }
  reserved_ = true;
  reserved_mappings[id()] = this;
  hash_slices(0, size_);
  return true;
}

void Mapping::follow_write(uint64_t offset, ByteView bytes) {
  follow_size();
  if (pages_) write_at(pages_.get(), bytes, offset);
  hash_slices(offset, bytes.size());
}

void Mapping::follow_size() {
  const uint64_t old_size = std::exchange(size_, node_->attributes().size);
  if (size_ == old_size) return;
  if (pages_) must(ftruncate(pages_.get(), size_), "cannot size the memory for a mapped file");
  if (size_ < old_size) {
    hash_slices(size_ - size_ % kSliceSize, kSliceSize);
  } else {
    // What was stored past the old end is in no checkpoint, so some replicas would lack it.
    follow_hole(old_size, size_ - old_size);
  }
}

void Mapping::follow_hole(uint64_t offset, uint64_t length) {
  if (pages_) {
    must(fallocate(pages_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length),
         "cannot clear the memory of a mapped file");
  }
  hash_slices(offset, length);
}

bool Mapping::hash_slices(uint64_t offset, uint64_t length) {
  if (!reserved_ || length == 0) return false;
  slice_hashes_.resize((size_ + kSliceSize - 1) / kSliceSize);
  static std::array<uint8_t, kSliceSize> slice;
  bool changed = false;
  for (uint64_t index = offset / kSliceSize; index * kSliceSize < std::min(offset + length, size_);
       ++index) {
    const uint64_t hash = hash_of(ByteView(slice).first(read(index * kSliceSize, slice)));
    host.digest.add(hash);
    changed |= std::exchange(slice_hashes_[index], hash) != hash;
  }
  return changed;
}

void Mapping::notice_stores(uint64_t offset, uint64_t length) {
  if (hash_slices(offset, length)) mark_modified(inode_number());
}

void Mapping::sync(uint64_t offset, uint64_t length) {
  if (reserved_ && std::min(length, size_) > kMostHashedAtSync)
    return mark_modified(inode_number());
  notice_stores(offset, length);
}

void Mapping::sweep() {
  if (host.clocks.monotonic() < next_sweep) return;
  next_sweep = host.clocks.monotonic() + kBetweenSweeps;
  for (int left = kSlicesPerSweep; left > 0 && !reserved_mappings.empty(); --left) {
    auto next = reserved_mappings.lower_bound(next_swept.mapping);
    if (next == reserved_mappings.end()) next = reserved_mappings.begin();
    const auto [id, mapping] = *next;
    if (id != next_swept.mapping) next_swept = {id, 0};
    mapping->notice_stores(next_swept.offset, kSliceSize);
    next_swept.offset += kSliceSize;
    if (next_swept.offset >= mapping->size_) next_swept = {id + 1, 0};
  }
}

void Mapping::save_sweep(Writer& writer) {
  writer(next_swept.mapping, next_swept.offset, next_sweep);
}

void Mapping::load_sweep(Reader& reader) {
  reader(next_swept.mapping, next_swept.offset, next_sweep);
}

void Mapping::write_back() {
  if (!pages_ || !reserved_) return;
  const Inode inode = inode_number();
  Bytes current(std::min(kChunkSize, size_));
  Bytes stored(current.size());
  without_limit([&] {
    // A hole in the pages was never stored to, so the volume has zeros there too.
    for (off_t offset = 0; (offset = lseek(pages_.get(), offset, SEEK_DATA)) >= 0;
         offset += kChunkSize) {
      const size_t count = read_pages(offset, current);
      store().read(inode, offset, stored);
      write_changed_blocks(inode, offset, ByteView(current).first(count), stored);
    }
  });
}

bool Mapping::any_is_writable() {
  return !reserved_mappings.empty();
}

void Mapping::write_back_all() {
  for (const auto& [id, mapping] : reserved_mappings) mapping->write_back();
}

}  // namespace understudy::runtime::fs
