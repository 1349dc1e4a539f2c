#include "runtime/kernel/paged_content.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/files.h"
#include "runtime/carrier/page_map.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/kernel/live_code.h"
#include "runtime/kernel/memory_room.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kChunkSize = PagedContent::kChunkSize;
// A cut writes this many back while the server waits.
constexpr size_t kMostDirtyPages = 2048;
// Hashing them all takes about 3 ms.
constexpr size_t kMostCommonPages = 4096;
// Taking a chunk from thousands of processes costs about as much as so many looks at it.
constexpr uint32_t kMostIdleLooks = 4096;

constexpr uint64_t kLargest = 4 * kGiB;
constexpr uint64_t kSmallest = 8 * kMiB;
// Each entry gives back at most this many, which takes some milliseconds.
constexpr size_t kMostShedChunks = 256;

// Linux cannot drop these pages, so they count as the server's, and must give way to its own. With
// half of the room that is left, the size settles though it is part of what was measured.
size_t most_chunks() {
  const uint64_t limit = std::min(host.limits.memory, memory_size());
  return std::clamp(std::min(limit / 8, memory_left() / 2), kSmallest, kLargest) / kChunkSize;
}

// The page cache still has many of those that a small `memory_limit` has pushed out.
size_t most_admissions() {
  const uint64_t larger = std::max(memory_size(), host.limits.machine_memory);
  return std::clamp(larger / 8, kSmallest, kLargest) / kChunkSize;
}

uint64_t chunk_start(uint64_t offset) {
  return offset & -kChunkSize;
}

size_t page_in_chunk(uint64_t offset) {
  return offset % kChunkSize / kPageSize;
}

AddressRange overlap(AddressRange one, AddressRange other) {
  return {std::max(one.start, other.start), std::min(one.end, other.end)};
}

// Room for a part of one chunk, each byte in its own place.
MutableBytes scratch(AddressRange part) {
  static std::array<uint8_t, kChunkSize> bytes;
  return MutableBytes(bytes).subspan(part.start % kChunkSize, part.size());
}

// This takes them from every process, but for its private copies.
void free_pages(const Fd& memory, AddressRange run) {
  must(fallocate(memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, run.start, run.size()),
       "cannot free the memory of a mapped file");
}

void for_each_chunk(auto& chunks, AddressRange range, const auto& visit) {
  if (range.start >= range.end) return;
  for (auto at = chunks.lower_bound(chunk_start(range.start));
       at != chunks.end() && at->first < range.end; ++at) {
    visit(at->second);
  }
}

}  // namespace

struct PagedContent::Cache {
  // The oldest are first.
  List<Chunk, &Chunk::use_hook> by_use;
  List<Chunk, &Chunk::dirty_hook> dirty;
  List<PagedContent, &PagedContent::common_hook_> with_common_pages;
  size_t common_pages = 0;
  std::map<std::array<uint64_t, 3>, PagedContent*> admitted;  // By entry, id and start.
  size_t chunks = 0;
  size_t dirty_pages = 0;
};

PagedContent::Cache& PagedContent::cache() {
  static auto& only = *new Cache;
  return only;
}

PagedContent::Pages PagedContent::Chunk::overlapping(AddressRange range) const {
  Pages pages;
  range = overlap(range, {start, start + kChunkSize});
  for (uint64_t at = page_floor(range.start); at < range.end; at += kPageSize) {
    pages.set(page_in_chunk(at));
  }
  return pages;
}

PagedContent::~PagedContent() {
  admit_all();
  cache().chunks -= chunks_.size();
  for (const Chunk& chunk : common_) cache().common_pages -= chunk.common.count();
}

Fd PagedContent::make_memory() {
  return Fd(must(memfd_create("mapping", MFD_CLOEXEC), "cannot make memory for a mapped file"));
}

// It grows as pages come in; a touch beyond its end faults like any other. It must never shrink,
// which would take private copies of its pages from a checkpoint's frozen fork too.
int PagedContent::descriptor() {
  if (!memory_) memory_ = make_memory();
  return memory_.get();
}

void PagedContent::adopt(Fd memory) {
  memory_ = std::move(memory);
  free_pages(memory_, {0, page_ceiling(size() + 1)});
}

// For one chunk. A cache that has become too large shrinks as entries end.
void PagedContent::make_room() {
  if (cache().chunks < most_chunks()) return;
  Chunk& oldest = cache().by_use.front();
  oldest.file->evict(oldest);
}

void PagedContent::evict(Chunk& chunk) {
  write_back(chunk, chunk.watched);
  drop(chunk, chunk.loaded);
  chunks_.erase(uint64_t{chunk.start});
  --cache().chunks;
}

bool PagedContent::is_admitted(uint64_t offset) const {
  return admits_all_ || admitted_.contains(chunk_start(offset));
}

Result PagedContent::await_pages(Thread& thread, AddressRange range) {
  range = {chunk_start(range.start), std::min(chunk_start(range.end - 1) + kChunkSize, size())};
  while (range.start < range.end && is_admitted(range.start)) range.start += kChunkSize;
  return range.start < range.end ? await_stored(thread, range) : 0;
}

void PagedContent::admit_all() {
  expect_replicated();
  admits_all_ = true;
  for (const auto& [start, entry] : admitted_) cache().admitted.erase({entry, id(), start});
  admitted_.clear();
}

void PagedContent::limit_admissions() {
  auto& admitted = cache().admitted;
  for (; admitted.size() > most_admissions(); admitted.erase(admitted.begin())) {
    const auto& [key, file] = *admitted.begin();
    const uint64_t start = key.back();
    file->admitted_.erase(start);
    if (file->chunks_.contains(start)) file->evict(file->chunks_.at(start));
  }
  for (size_t n = 0; n < kMostShedChunks && cache().chunks > most_chunks(); ++n) make_room();
}

void PagedContent::restored() {
  for (const auto& [start, entry] : admitted_) cache().admitted[{entry, id(), start}] = this;
}

AddressRange PagedContent::bring_in(uint64_t offset) {
  const uint64_t start = chunk_start(offset);
  if (!is_admitted(start)) {
    expect_replicated();
    admitted_[start] = host.entry;
    cache().admitted[{host.entry, id(), start}] = this;
  }
  if (!chunks_.contains(start)) {
    make_room();
    ++cache().chunks;
  }
  Chunk& chunk = chunks_[start];
  chunk.file = this;
  chunk.start = start;
  chunk.use_hook.unlink();
  cache().by_use.push_back(chunk);

  AddressRange whole{start, std::min(start + kChunkSize, page_ceiling(size()))};
  if (is_lost(whole)) whole = {page_floor(offset), page_floor(offset) + kPageSize};
  const Pages missing = chunk.overlapping(whole) & ~chunk.loaded;
  for_each_run(missing, start, [&](AddressRange run) {
    read_stored(run.start, scratch(run));
    write_at(descriptor(), scratch(run), run.start);
  });
  chunk.loaded |= missing;
  return whole;
}

AddressSet PagedContent::loaded_pages(bool common_too) const {
  AddressSet runs;
  for (const auto& [start, chunk] : chunks_) {
    for_each_run(common_too ? chunk.loaded : chunk.loaded & ~chunk.common, start,
                 [&](AddressRange run) { runs += interval_of(run); });
  }
  return runs;
}

void PagedContent::with_blank_page(uint64_t offset, const std::function<void()>& work) {
  const auto chunk = chunks_.find(chunk_start(offset));
  if (chunk != chunks_.end() && chunk->second.loaded[page_in_chunk(offset)]) return work();
  write_at(descriptor(), Bytes(kPageSize), offset);
  work();
  free_pages(memory_, {offset, offset + kPageSize});
}

void PagedContent::drop_lost_pages() {
  for (Chunk& chunk : cache().by_use) {
    const AddressRange range{chunk.start, chunk.start + kChunkSize};
    if (!chunk.file->is_lost(range)) continue;
    LiveCode::stop_running(*chunk.file, range);
    chunk.file->drop(chunk, chunk.loaded);
  }
}

void PagedContent::watch(uint64_t offset, ByteView page) {
  Chunk& chunk = chunks_.at(chunk_start(offset));
  if (chunk.watched[page_in_chunk(offset)]) return;
  chunk.hashes[page_in_chunk(offset)] = hash_of(page, offset);
  chunk.watched.set(page_in_chunk(offset));
}

bool PagedContent::note(uint64_t offset, ByteView page) {
  const auto found = chunks_.find(chunk_start(offset));
  if (found == chunks_.end() || !found->second.watched[page_in_chunk(offset)]) return false;
  Chunk& chunk = found->second;
  const uint64_t difference = page.empty() ? rehash(chunk, Pages().set(page_in_chunk(offset)))
                                           : rehash(chunk, offset, page);
  count_stores(difference);
  return difference != 0;
}

void PagedContent::make_common_if_crowded(uint64_t offset) {
  if (!is_crowded() || cache().common_pages >= kMostCommonPages) return;
  Chunk& chunk = chunks_.at(chunk_start(offset));
  if (chunk.common[page_in_chunk(offset)]) return;
  for_each_run(chunk.loaded & ~chunk.common, chunk.start, [&](AddressRange run) {
    read_at(memory_.get(), scratch(run), run.start);
    for (uint64_t at = run.start; at < run.end; at += kPageSize) {
      if (is_hole(at)) continue;
      watch(at, scratch({at, at + kPageSize}));
      chunk.common.set(page_in_chunk(at));
      ++cache().common_pages;
    }
  });
  if (!chunk.common_hook.is_linked()) common_.push_back(chunk);
  if (!common_hook_.is_linked()) cache().with_common_pages.push_back(*this);
}

PagedContent::Pages PagedContent::common_pages(uint64_t offset) const {
  return chunks_.at(chunk_start(offset)).common;
}

void PagedContent::for_each_with_common_pages(
    const std::function<void(const PagedContent&)>& visit) {
  for (const PagedContent& file : cache().with_common_pages) visit(file);
}

void PagedContent::note_common_pages() {
  for (Chunk& chunk : common_) {
    const uint64_t difference = rehash(chunk, chunk.common);
    chunk.idle_looks = difference == 0 ? chunk.idle_looks + 1 : 0;
    count_stores(difference);
  }
}

void PagedContent::end_common_pages() {
  while (!common_.empty()) evict(common_.front());
}

// The host visits the whole crowd to drop a chunk, so only one goes at a time.
void PagedContent::review_common_pages(bool crowded_too) {
  bool may_evict_crowded = true;
  cache().with_common_pages.remove_if([](const auto& file) { return file.common_.empty(); });
  for (PagedContent& file : cache().with_common_pages) {
    if (!file.is_crowded()) {
      file.end_common_pages();
    } else if (crowded_too) {
      file.note_common_pages();
      Chunk& idlest = *std::ranges::max_element(file.common_, {}, &Chunk::idle_looks);
      if (idlest.idle_looks > kMostIdleLooks && std::exchange(may_evict_crowded, false)) {
        file.evict(idlest);
      }
    }
  }
}

// Both return the difference. The second leaves the pages in the scratch.
uint64_t PagedContent::rehash(Chunk& chunk, uint64_t offset, ByteView page) {
  const size_t index = page_in_chunk(offset);
  const uint64_t hash = hash_of(page, offset);
  const uint64_t difference = hash - std::exchange(chunk.hashes[index], hash);
  if (difference != 0 && !chunk.dirty[index]) {
    if (chunk.dirty.none()) cache().dirty.push_back(chunk);
    chunk.dirty.set(index);
    ++cache().dirty_pages;
  }
  return difference;
}

uint64_t PagedContent::rehash(Chunk& chunk, Pages pages) {
  uint64_t difference = 0;
  for_each_run(pages, chunk.start, [&](AddressRange run) {
    read_at(memory_.get(), scratch(run), run.start);
    for (uint64_t at = run.start; at < run.end; at += kPageSize) {
      difference += rehash(chunk, at, scratch({at, at + kPageSize}));
    }
  });
  return difference;
}

void PagedContent::mark_clean(Chunk& chunk, Pages pages) {
  cache().dirty_pages -= (chunk.dirty & pages).count();
  chunk.dirty &= ~pages;
  if (chunk.dirty.none()) chunk.dirty_hook.unlink();
}

// What is written is hashed again, or a later store that undid a recent one would go unnoticed.
void PagedContent::write_back(Chunk& chunk, Pages pages) {
  count_stores(rehash(chunk, pages));
  for_each_run(chunk.dirty, chunk.start,
               [&](AddressRange run) { write_stored(run.start, scratch(run)); });
  mark_clean(chunk, chunk.dirty);
}

void PagedContent::write_back() {
  for (auto& [start, chunk] : chunks_) write_back(chunk, chunk.watched);
}

void PagedContent::write_back_all() {
  for (PagedContent& file : cache().with_common_pages) file.note_common_pages();
  while (!cache().dirty.empty()) {
    Chunk& oldest = cache().dirty.front();
    oldest.file->write_back(oldest, oldest.dirty);
  }
}

void PagedContent::write_back_excess() {
  while (cache().dirty_pages > kMostDirtyPages) {
    Chunk& oldest = cache().dirty.front();
    oldest.file->write_back(oldest, oldest.dirty);
  }
}

void PagedContent::drop(Chunk& chunk, Pages pages) {
  for_each_run(pages & chunk.loaded, chunk.start,
               [&](AddressRange run) { free_pages(memory_, run); });
  mark_clean(chunk, pages);
  cache().common_pages -= (chunk.common & pages).count();
  chunk.common &= ~pages;
  chunk.watched &= ~pages;
  chunk.loaded &= ~pages;
}

void PagedContent::add_stores(uint64_t offset, MutableBytes bytes) const {
  const AddressRange range{offset, offset + bytes.size()};
  for_each_chunk(chunks_, range, [&](const Chunk& chunk) {
    for_each_run(chunk.watched & chunk.overlapping(range), chunk.start, [&](AddressRange run) {
      run = overlap(run, range);
      read_at(memory_.get(), bytes.subspan(run.start - offset, run.size()), run.start);
    });
  });
}

// The change is no store, so it is kept out of the sum.
void PagedContent::follow_bytes(uint64_t offset, ByteView bytes) {
  const AddressRange range{offset, offset + bytes.size()};
  LiveCode::stop_running(*this, range);
  for_each_chunk(chunks_, range, [&](Chunk& chunk) {
    const Pages pages = chunk.loaded & chunk.overlapping(range);
    count_stores(rehash(chunk, pages & chunk.watched));
    for_each_run(pages, chunk.start, [&](AddressRange run) {
      run = overlap(run, range);
      write_at(memory_.get(), bytes.subspan(run.start - offset, run.size()), run.start);
    });
    rehash(chunk, pages & chunk.watched);
  });
}

void PagedContent::follow_zeros(AddressRange range) {
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  const uint64_t first = std::min(page_ceiling(range.start), range.end);
  const AddressRange whole{first, std::max(page_floor(range.end), first)};
  follow_bytes(range.start, ByteView(kZeros).first(whole.start - range.start));
  follow_bytes(whole.end, ByteView(kZeros).first(range.end - whole.end));
  LiveCode::stop_running(*this, whole);
  for_each_chunk(chunks_, whole, [&](Chunk& chunk) {
    const Pages pages = chunk.overlapping(whole);
    count_stores(rehash(chunk, pages & chunk.watched));
    drop(chunk, pages);
  });
}

}  // namespace understudy::runtime
