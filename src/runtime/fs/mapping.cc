#include "runtime/fs/mapping.h"

#include <algorithm>

#include "base/files.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/host_node.h"
#include "runtime/fs/losses.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/reaper.h"
#include "runtime/fs/store.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

// A host file up to this size is copied whole. Most are libraries, in which each new process would
// otherwise take hundreds of faults.
constexpr uint64_t kLargestWhole = 4 * kMiB;

// They take memory whether touched or not, so the later ones are paged too.
uint64_t most_whole_bytes() {
  return std::max(host.limits.memory / 8, 8 * kLargestWhole);
}

constexpr Duration kCrowdInterval = 250ms;

static_assert(volume::kBlockSize == kPageSize);

auto& unsettled_mappings = *new std::map<uint64_t, Mapping*>;  // By id.
auto& all_mappings = *new std::set<Mapping*>;
uint64_t whole_bytes = 0;  // Of those that are not paged.

// When crowded files were last settled, and how far the server had then run.
Duration settled_at{};
uint64_t settled_ticket = 0;

bool is_only_in_scratch(const VolumeNode& file) try {
  return file.attributes().links == 1 && is_in_scratch(file.directory()) &&
         store().lookup(file.directory(), file.name()) == static_cast<int64_t>(file.inode());
} catch (const volume::Lost&) {
  return false;
}

// Each visit is made in the process's carrier.
void for_each_region_of(const Content& content,
                        const std::function<void(AddressSpace&, const Region&)>& visit) {
  for (const auto& [pid, process] : kernel.processes) {
    AddressSpace* const space = process->memory.get();
    if (space == nullptr) continue;
    for (const auto& entry : space->regions().all()) {
      const Region& region = entry.second;
      if (region.content.get() == &content) space->carrier().call([&] { visit(*space, region); });
    }
  }
}

}  // namespace

Mapping::Mapping(Ref<Node> node) : node_(std::move(node)), size_(node_->attributes().size) {
  is_paged_ = node_->key().device == Device::kVolume || size_ > kLargestWhole ||
              whole_bytes + size_ > most_whole_bytes();
  if (!is_paged_) whole_bytes += size_;
  if (node_->key().device != Device::kVolume) admit_all();
  if (VolumeNode::from(*node_)) old_versions().note_mapped(inode_number());
  node_->set_mapping(this);
  all_mappings.insert(this);
}

Mapping::~Mapping() {
  or_fail([this] {
    write_back();
    date_stores();
  });
  node_->set_mapping(nullptr);
  all_mappings.erase(this);
  if (!is_paged_) whole_bytes -= size_;
}

void Mapping::restored() {
  PagedContent::restored();
  if (!is_paged_) whole_bytes += size_;
  node_->set_mapping(this);
  all_mappings.insert(this);
  count_stores(std::exchange(unsettled_, 0));
}

Ref<Mapping> Mapping::of(Node& node) {
  return node.mapping() ? Ref<Mapping>(node.mapping()) : make<Mapping>(Ref<Node>(&node));
}

bool Mapping::has(Inode file) {
  return std::ranges::any_of(all_mappings, [&](const Mapping* mapping) {
    return mapping->node_->key() == NodeKey{Device::kVolume, file};
  });
}

// With a bad block it is paged instead, so that only a touch of that block needs it.
int Mapping::descriptor() {
  const auto copy_whole = [this] {
    Fd whole = make_memory();
    Bytes chunk(std::min(kChunkSize, size_));
    for (uint64_t offset = 0; offset < size_; offset += kChunkSize) {
      write_at(whole.get(), ByteView(chunk).first(read(offset, chunk)), offset);
    }
    whole_ = std::move(whole);
  };
  if (!paged() && !whole_) has_bad_block_ = !unless_damaged(copy_whole);
  return paged() ? PagedContent::descriptor() : whole_.get();
}

Bytes Mapping::copied_page(uint64_t offset) const {
  Bytes page(whole_ && offset < size_ ? std::min(kPageSize, size_ - offset) : 0);
  if (!page.empty()) read_at(whole_.get(), page, offset);
  return page;
}

Result Mapping::await_stored(Thread& thread, AddressRange range) {
  const Inode inode = inode_number();
  const Result parked = await_portion(thread, Portion::of_content(inode, range.start, range.end));
  read_ahead_.notice(inode, range.start, range.end, size_);
  return parked;
}

void Mapping::read_stored(uint64_t offset, MutableBytes pages) const {
  const MutableBytes rest = pages.subspan(read(offset, pages));
  std::ranges::fill(rest, 0);
  if (rest.size() == past_end_.size()) std::ranges::copy(past_end_, rest.begin());
}

void Mapping::write_stored(uint64_t offset, ByteView pages) {
  const ByteView bytes = pages.first(std::min(pages.size(), size_ - offset));
  for (uint64_t at = 0; at < bytes.size(); at += kPageSize) {
    // Any other page has changed only past what was the file's end, which is cleared.
    if (is_hole(offset + at)) continue;
    const ByteView page = bytes.subspan(at, std::min(kPageSize, bytes.size() - at));
    const int64_t written = store().write(inode_number(), offset + at, page, std::nullopt);
    INVARIANT(written == std::ssize(page));
  }
  if (bytes.size() < pages.size()) keep_past_end(pages.subspan(bytes.size()));
}

void Mapping::keep_past_end(ByteView bytes) {
  const bool is_zero = std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
  past_end_ = is_zero ? Bytes() : copy_of(bytes);
}

VolumeNode& Mapping::in_volume() const {
  return *VolumeNode::from(*node_);
}

// Each region holds one reference, so every replica has the same count.
bool Mapping::is_crowded() const {
  return references() >= kLeastCrowd && kernel.processes.size() >= kLeastCrowd;
}

bool Mapping::is_lost(AddressRange range) const {
  const auto [device, inode] = node_->key();
  if (device != Device::kVolume && device != Device::kHost) return false;
  const Inode stored = device == Device::kHost ? static_cast<HostNode&>(*node_).stored() : inode;
  return !store().is_intact(stored, range.start, range.size());
}

bool Mapping::is_hole(uint64_t offset) const {
  return offset >= size_ || !store().owns_block(inode_number(), offset / kPageSize);
}

bool Mapping::can_fill_holes(AddressRange range) const {
  // A store cannot wait for the reaper, as a call does.
  while (!has_room_to_write(in_volume(), range.start, range.size())) {
    if (reaper().hurry()) continue;
    // Nor can it fail without killing its process, which had the block until a snapshot came.
    const Growth growth(in_volume(), range.size());
    growth.allow_copies();
    if (store().has_room_to_write(inode_number(), range.start, range.size())) return true;
    old_versions().rescue(inode_number(), OldVersions::Refused::kWrite);
    return false;
  }
  return true;
}

void Mapping::fill_hole(uint64_t offset) {
  const Growth growth(in_volume(), kPageSize);
  const uint64_t blocks = node_->attributes().blocks;
  store().own_block(inode_number(), offset / kPageSize);
  if (node_->attributes().blocks != blocks) count_stores(hash_of({}, offset));
}

void Mapping::punch_hole(uint64_t offset, uint64_t length) {
  node_->digest_change({offset, length});
  checked(in_volume().punch_hole(offset, length));
}

void Mapping::count_stores(uint64_t difference) {
  if (difference == 0) return;
  unsettled_ += difference;
  unsettled_mappings.try_emplace(id(), this);
}

bool Mapping::digest_stores() {
  unsettled_mappings.erase(id());
  if (unsettled_ == 0) return false;
  node_->digest_change({std::exchange(unsettled_, 0)});
  return true;
}

// The clock steps, so that no two contents have the same time.
void Mapping::date_stores() {
  if (!digest_stores()) return;
  host.clocks.tick();
  dated_at_ = host.clocks.real();
  if (is_lost({})) return;  // Its inode or index is.
  store().change(inode_number(), {.modified = host.clocks.real()}, host.clocks.real());
}

void Mapping::settle() {
  if (is_crowded()) {
    const Duration age = host.clocks.real() - dated_at_;
    if (age >= 0ns && age < kCrowdInterval) return;
  }
  Pager::find_stores();
  note_common_pages();
  date_stores();
}

void Mapping::settle_all() {
  const Duration now = host.clocks.monotonic();
  const bool crowded_too =
      kernel.processes.size() < kLeastCrowd || now >= settled_at + kCrowdInterval;
  if (crowded_too) std::tie(settled_at, settled_ticket) = std::pair(now, run_queue.last_ticket);
  review_common_pages(crowded_too);
  Pager::end_turn();
  for (auto next = unsettled_mappings.begin(); next != unsettled_mappings.end();) {
    Mapping& mapping = *next++->second;
    if (crowded_too || !mapping.is_crowded()) mapping.date_stores();
  }
}

std::vector<Inode> Mapping::prepare_snapshot() {
  std::vector<Inode> scratch;
  std::map<Inode, Mapping*> changed;
  for (Mapping* mapping : all_mappings) {
    const VolumeNode* file = VolumeNode::from(*mapping->node_);
    if (!file || file->is_read_only() || !store().is_intact(file->inode())) continue;
    if (file->attributes().links == 0 || store().is_as_in_snapshot(file->inode())) continue;
    if (is_only_in_scratch(*file)) {
      scratch.push_back(file->inode());
    } else {
      changed[file->inode()] = mapping;
    }
  }
  std::ranges::sort(scratch);
  if (!changed.empty()) close_pages_of(changed);
  return scratch;
}

void Mapping::close_pages_of(const std::map<Inode, Mapping*>& files) {
  for (const auto& [pid, process] : kernel.processes) {
    if (process->memory) process->memory->pager().close_pages();
  }
  for (const auto& [inode, mapping] : files) {
    mapping->end_common_pages();
    mapping->date_stores();
  }
  write_back_all();
}

std::optional<Duration> Mapping::next_settling() {
  if (kernel.processes.size() < kLeastCrowd || settled_ticket == run_queue.last_ticket) return {};
  return settled_at + kCrowdInterval;
}

void Mapping::list_unsettled(std::vector<Inode>& inodes) {
  for (const auto& [id, mapping] : unsettled_mappings) inodes.push_back(mapping->inode_number());
  for_each_with_common_pages([&](const PagedContent& file) {
    if (!unsettled_mappings.contains(file.id())) inodes.push_back(file.inode_number());
  });
}

void Mapping::save_settling(Writer& writer) {
  writer(settled_at, settled_ticket);
}

void Mapping::load_settling(Reader& reader) {
  reader(settled_at, settled_ticket);
}

void Mapping::follow_time() {
  Pager::find_stores();
  note_common_pages();
  digest_stores();
  dated_at_ = {};
}

void Mapping::follow_write(uint64_t offset, ByteView bytes) {
  follow_size();
  follow_bytes(offset, bytes);
}

void Mapping::follow_size() {
  const uint64_t old_size = std::exchange(size_, node_->attributes().size);
  if (size_ == old_size) return;
  past_end_.clear();
  follow_zeros({std::min(size_, old_size), page_ceiling(old_size)});
  const uint64_t end = page_ceiling(size_);
  if (end >= old_size || !was_mapped_privately) return;
  // That flag differs between replicas, so only what the search finds may count as work.
  bool found_one = false;
  for_each_region_of(*this, [end, &found_one](AddressSpace& space, const Region& region) {
    found_one |= !region.shared;
    const uint64_t kept = end - std::min(end, region.offset);
    if (kept < region.range.size())
      space.discard(region.part({region.range.start + kept, kGuestEnd}));
  });
  if (found_one) charge_work(kernel.processes.size() * kMappingWork);
}

void Mapping::follow_hole(uint64_t offset, uint64_t length) {
  Bytes rest = past_end_;
  for (uint64_t at = std::max(offset, size_); at < std::min(offset + length, size_ + rest.size());
       ++at) {
    rest[at - size_] = 0;
  }
  keep_past_end(rest);
  follow_zeros({offset, offset + length});
}

void Mapping::begin_paging() {
  if (!std::exchange(is_paged_, true)) whole_bytes -= size_;
  if (!whole_) return;
  // In this order, or a child that is taking its first faults could map a hole.
  for_each_region_of(*this,
                     [](AddressSpace& space, const Region& region) { space.begin_paging(region); });
  adopt(std::move(whole_));
}

void Mapping::follow_copy(Ref<Node> copy) {
  std::exchange(node_, std::move(copy))->set_mapping(nullptr);
  node_->set_mapping(this);
  begin_paging();
  follow_zeros({0, page_ceiling(size_)});  // The copy may be of a newer version.
  follow_size();
}

void require_not_running(const Node& node) {
  if (node.mapping() == nullptr || !node.mapping()->has_been_run) return;
  for (const auto& [pid, process] : kernel.processes) {
    if (process->memory && process->fs.program.get() == node.mapping()) fail(ETXTBSY);
  }
}

}  // namespace understudy::runtime::fs
