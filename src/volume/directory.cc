#include "volume/directory.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "base/hash.h"

namespace understudy::volume {
namespace {

constexpr int kPositionBits = 62;
constexpr int kDeepest = 48;
// A unit of a Portion has fewer names than this, and in a large directory at least half as many.
constexpr uint64_t kNamesPerUnit = 512;

// Returns the bytes that a bucket's entries take.
ByteView scan(ByteView block, const auto& visit) {
  if (block.empty()) return {};
  Reader reader(block);
  auto left = reader.read<size_t>();
  const ByteView entries = reader.rest();
  for (; left > 0; --left) visit(reader.read<DirectoryEntry>());
  return entries.first(entries.size() - reader.rest().size());
}

}  // namespace

std::optional<Inode> Directory::find(std::string_view name) {
  const ByteView block = view(bucket_of(position_of(bytes_of(name))));
  if (block.empty()) return std::nullopt;
  Reader reader(block);
  for (auto left = reader.read<size_t>(); left > 0; --left) {
    const auto entry = reader.read<DirectoryEntry>();
    if (text_of(entry.name) == name) return entry.inode;
  }
  return std::nullopt;
}

bool Directory::is_taken(std::string_view name) {
  const uint64_t position = position_of(bytes_of(name));
  bool is_found = false;
  scan(view(bucket_of(position)),
       [&](const DirectoryEntry& entry) { is_found |= position_of(entry.name) == position; });
  return is_found;
}

bool Directory::may_split_for(std::string_view name) {
  constexpr size_t kMostBesidesName = 12;  // Its length, inode and type, and the bucket's count.
  const ByteView others = scan(view(bucket_of(position_of(bytes_of(name)))), [](const auto&) {});
  return others.size() + name.size() + kMostBesidesName > kBlockSize;
}

uint64_t Directory::count_buckets() {
  uint64_t count = 0;
  for (auto block = store_.tree().next_block(inode_, 0); block;
       block = store_.tree().next_block(inode_, *block + 1)) {
    ++count;
  }
  return count;
}

uint64_t Directory::insert(const DirectoryEntry& entry) {
  const Bucket bucket = bucket_of(position_of(entry.name));
  size_t count = 1;
  const ByteView others = scan(view(bucket), [&](const auto&) { ++count; });
  Bytes& bytes = store_.scratch();
  Writer{bytes}(count);
  append(bytes, others);
  Writer{bytes}(entry);
  if (bytes.size() <= kBlockSize) {
    copy_content(bytes, store_.edit(inode_, bucket.block()).first(bytes.size()));
    return 0;
  }
  Bytes copy;
  std::vector<DirectoryEntry> entries = load(bucket, copy);
  entries.push_back(entry);
  return save(bucket, entries);
}

uint64_t Directory::erase(std::string_view name, const MayMake& may_make) {
  const Bucket bucket = bucket_of(position_of(bytes_of(name)));
  Bytes copy;
  std::vector<DirectoryEntry> entries = load(bucket, copy);
  std::erase_if(entries, [&](const DirectoryEntry& entry) { return text_of(entry.name) == name; });
  save(bucket, entries);
  return entries.empty() ? merge(bucket, may_make) : 0;
}

uint64_t Directory::merge_all(const MayMake& may_make) {
  uint64_t merged = 0;
  for (uint64_t position = 0; position >> kPositionBits == 0;) {
    const Bucket bucket = bucket_of(position);
    if (scan(view(bucket), [](const auto&) {}).empty()) merged += merge(bucket, may_make);
    position = (bucket.prefix + 1) << (kPositionBits - bucket.depth);
  }
  return merged;
}

// For an empty one.
uint64_t Directory::merge(Bucket bucket, const MayMake& may_make) {
  Bytes copy;
  std::vector<DirectoryEntry> entries;
  uint64_t merged = 0;
  for (; bucket.depth > 0; ++merged) {
    const Bucket other{bucket.depth, bucket.prefix ^ 1};
    const Bucket both{bucket.depth - 1, bucket.prefix / 2};
    if (!store_.has(inode_, other.block()) || !may_make(both.block())) break;
    if (entries.empty()) {
      entries = load(other, copy);
    } else if (!scan(view(other), [](const auto&) {}).empty()) {
      break;
    }
    for (const Bucket& half : {bucket, other})
      store_.tree().erase_blocks(inode_, half.block(), half.block() + 1);
    bucket = both;
  }
  if (merged > 0) save(bucket, entries);
  return merged;
}

void Directory::clear() {
  store_.tree().erase_objects(inode_, inode_ + 1);
}

void Directory::list(uint64_t position, const Visit& visit,
                     const std::function<void(const Damaged&)>& skip) {
  while (position >> kPositionBits == 0) {
    const Bucket bucket = bucket_of(position);
    Bytes copy;
    std::vector<std::pair<uint64_t, DirectoryEntry>> sorted;
    try {
      for (const DirectoryEntry& entry : load(bucket, copy)) {
        const uint64_t at = position_of(entry.name);
        if (at >= position) sorted.emplace_back(at, entry);
      }
    } catch (const Damaged& damage) {
      if (!skip) throw;
      skip(damage);
    }
    std::ranges::sort(sorted, [](const auto& a, const auto& b) { return a.first < b.first; });
    for (const auto& [at, entry] : sorted) {
      if (!visit(entry, at)) return;
    }
    position = (bucket.prefix + 1) << (kPositionBits - bucket.depth);
  }
}

uint64_t Directory::position_of(ByteView name) {
  return hash_of(name, store_.tree().seed()) >> (64 - kPositionBits);
}

Portion Directory::portion_at(uint64_t position, uint64_t names, uint64_t entries) const {
  if (entries == 0 || position >> kPositionBits != 0) return {};
  const int depth = std::bit_width(entries / kNamesPerUnit);
  const uint64_t first = uint64_t{1} << depth | position >> (kPositionBits - depth);
  const uint64_t count = names <= 1 ? 1 : 2 + 2 * names / kNamesPerUnit;
  return {Portion::Kind::kNames, inode_, first, std::min(count, (uint64_t{2} << depth) - first)};
}

Directory::Bucket Directory::bucket_of(uint64_t position) {
  if (where_ ? where_->all().empty() : !store_.tree().next_block(inode_, 0)) return {};
  for (int depth = 0; depth <= kDeepest; ++depth) {
    const Bucket bucket{depth, position >> (kPositionBits - depth)};
    if (where_ ? where_->holder_of(bucket.block()) != 0 : store_.has(inode_, bucket.block()))
      return bucket;
  }
  throw Error("directory {} of the volume is malformed", inode_);
}

ByteView Directory::view(const Bucket& bucket) {
  const Object holder = where_ ? where_->holder_of(bucket.block()) : inode_;
  return holder != 0 ? store_.view(holder, bucket.block()) : ByteView();
}

std::vector<DirectoryEntry> Directory::load(const Bucket& bucket, Bytes& copy) {
  copy = copy_of(view(bucket));
  if (copy.empty()) return {};
  return Reader(copy).read<std::vector<DirectoryEntry>>();
}

uint64_t Directory::save(const Bucket& bucket, const std::vector<DirectoryEntry>& entries) {
  Bytes bytes;
  bytes.reserve(2 * kBlockSize);
  Writer{bytes}(entries);
  if (bytes.size() <= kBlockSize) {
    bytes.resize(kBlockSize);
    std::ranges::copy(bytes, store_.edit(inode_, bucket.block()).begin());
    return 0;
  }
  INVARIANT(bucket.depth < kDeepest);
  store_.tree().erase_blocks(inode_, bucket.block(), bucket.block() + 1);
  std::array<std::vector<DirectoryEntry>, 2> halves;
  for (const DirectoryEntry& entry : entries) {
    halves[position_of(entry.name) >> (kPositionBits - bucket.depth - 1) & 1].push_back(entry);
  }
  const uint64_t added = 1 + save({bucket.depth + 1, bucket.prefix * 2}, halves[0]);
  return added + save({bucket.depth + 1, bucket.prefix * 2 + 1}, halves[1]);
}

}  // namespace understudy::volume
