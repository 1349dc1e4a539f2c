#include "volume/volume.h"

#include <algorithm>
#include <mutex>

#include "base/codec.h"
#include "base/hash.h"
#include "volume/preview.h"
#include "volume/read_through.h"
#include "volume/reclaimer.h"
#include "volume/staged.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kReserveUnit = 4 * kMiB;

// What the volume and its drafts share.
struct Shared {
  explicit Shared(const Folder& folder) : folder(folder), stores(folder, Access::kWrite) {}

  Folder folder;
  Stores stores;
  std::atomic<uint64_t> cuts = 0;
  uint64_t bytes_reported = 0;
  // The blocks of the committed checkpoint, and of those that are kept.
  PerPart<std::map<Index, std::shared_ptr<const Bitmap>>> readable;
  // Nothing may be given back of the space that a Sink is filling. Nor afterwards, until the
  // commit: the store then knows only the new blocks.
  std::mutex attachments_mutex;
  bool attachments_are_lent = false;
  std::optional<uint64_t> staged;  // The identity of the copy that was opened, until a commit.
};

class OpenDraft : public Draft {
 public:
  OpenDraft(Shared& shared, Checkpoint checkpoint)
      : shared_(shared),
        attachments_(shared.stores[kAttachments]),
        checkpoint_(std::move(checkpoint)),
        cut_(++shared.cuts),
        frozen_{shared.stores[kFiles].freeze()} {}

  void share_no_attachment() override { attachments_.tree().clear(checkpoint_.seed); }

  void attach(AttachmentId id, uint64_t offset, ByteView bytes) override {
    uint64_t& size = checkpoint_.attachment_sizes[id];
    INVARIANT(!written_ && offset % kBlockSize == 0 && offset >= size);
    if (bytes.empty()) return;
    attachments_.tree().erase_blocks(id, blocks_for(size), offset / kBlockSize);
    size = offset + bytes.size();
    const size_t whole = bytes.size() - bytes.size() % kBlockSize;
    write_changed(id, offset / kBlockSize, bytes.first(whole));
    if (whole == bytes.size()) return;
    Bytes last = copy_of(bytes.subspan(whole));
    last.resize(kBlockSize);
    write_changed(id, size / kBlockSize, last);
  }

  void put(AttachmentId id, uint64_t offset, ByteView blocks) override {
    INVARIANT(!written_ && offset % kBlockSize == 0 && blocks.size() % kBlockSize == 0);
    uint64_t& size = checkpoint_.attachment_sizes[id];
    size = std::max(size, offset + blocks.size());
    write_changed(id, offset / kBlockSize, blocks);
  }

  void clear(AttachmentId id, Extent blocks) override {
    INVARIANT(!written_);
    attachments_.tree().erase_blocks(id, blocks.offset / kBlockSize,
                                     (blocks.offset + blocks.length) / kBlockSize);
  }

  std::optional<uint64_t> write_unless(const std::function<bool()>& is_given_up) override {
    INVARIANT(!written_);
    erase_unattached();
    write_frozen(kFiles);
    freeze_attachments();
    if (attachments_.file().hurries()) show_preview();
    const std::optional<uint64_t> bytes = make_durable(is_given_up);
    if (!bytes && has_preview_) forget_preview(shared_.folder);
    return bytes;
  }

  uint64_t lend_attachments() override {
    write_frozen(kFiles);
    set_lent(true);
    checkpoint_.roots[kFiles] = frozen_[kFiles].root;
    return checkpoint_.files_hash();
  }

  uint64_t take_attachments(ByteView fetched) override {
    const auto manifest = decode<Manifest>(fetched);
    INVARIANT(!written_ && manifest.checkpoint.files_hash() == checkpoint_.files_hash());
    checkpoint_.attachment_sizes = manifest.checkpoint.attachment_sizes;
    attachments_.load(manifest);
    freeze_attachments();
    return make_durable({}).value();
  }

  void commit_keeping(const std::vector<Index>& copied, const std::vector<Index>& read) override {
    INVARIANT(written_ && cut_ == shared_.cuts);
    if (const std::optional<uint64_t> staged = std::exchange(shared_.staged, std::nullopt)) {
      const Manifest manifest = require_manifest(shared_.folder);
      INVARIANT(manifest.checkpoint.identity() == *staged);
      shared_.stores.follow(manifest);
    }
    PerPart<Kept> kept;
    for (const Part part : kParts) {
      auto& readable = shared_.readable[part];
      std::erase_if(readable, [&](const auto& each) {
        return std::ranges::count(copied, each.first) == 0 &&
               (part != kFiles || std::ranges::count(read, each.first) == 0);
      });
      for (const auto& [index, blocks] : readable) kept[part].push_back(blocks);
      readable[checkpoint_.index] = frozen_[part].used;
    }
    shared_.stores.commit(checkpoint_, frozen_, kept);
    set_lent(false);
    if (has_preview_) forget_preview(shared_.folder);
  }

 private:
  void set_lent(bool lent) {
    const std::lock_guard lock(shared_.attachments_mutex);
    shared_.attachments_are_lent = lent;
  }

  void write_frozen(Part part) {
    shared_.stores[part].write_frozen();
    shared_.stores[part].file().mark();
  }

  void freeze_attachments() {
    frozen_[kAttachments] = attachments_.freeze();
    write_frozen(kAttachments);
  }

  void show_preview() {
    Offer preview{.checkpoint = checkpoint_, .blanks = frozen_[kFiles].blanks, .is_preview = true};
    for (const Part part : kParts) {
      preview.checkpoint.roots[part] = frozen_[part].root;
      preview.blocks[part] = frozen_[part].used->count();
    }
    preview.identity = preview.checkpoint.identity();
    save_preview(shared_.folder, preview);
    has_preview_ = true;
  }

  std::optional<uint64_t> make_durable(const BlockFile::Stops& stops) {
    uint64_t bytes = 0;
    for (const Part part : kParts) {
      BlockFile& file = shared_.stores[part].file();
      if (file.sync_marked(frozen_[part].used.get(), stops) != 0) return std::nullopt;
      bytes += file.bytes_written();
    }
    written_ = true;
    return bytes - std::exchange(shared_.bytes_reported, bytes);
  }

  void write_changed(AttachmentId id, uint64_t first, ByteView blocks) {
    const size_t count = blocks.size() / kBlockSize;
    const auto is_unchanged = [&](size_t i) {
      const ByteView block = blocks.subspan(i * kBlockSize, kBlockSize);
      return attachments_.matches({id, first + i}, hash_of(block, checkpoint_.seed));
    };
    for (size_t start = 0, end = 0; start < count; start = end + 1) {
      for (end = start; end < count && !is_unchanged(end);) ++end;
      attachments_.write(id, (first + start) * kBlockSize,
                         blocks.subspan(start * kBlockSize, (end - start) * kBlockSize));
    }
  }

  void erase_unattached() {
    Tree& tree = attachments_.tree();
    Object next = 0;
    for (const auto& [id, size] : checkpoint_.attachment_sizes) {
      tree.erase_objects(next, id);
      tree.erase_blocks(id, blocks_for(size), kObjectBlocks);
      next = Object{id} + 1;
    }
    tree.erase_objects(next, span_of(kTableLevels));
  }

  Shared& shared_;
  Store& attachments_;
  Checkpoint checkpoint_;
  uint64_t cut_;
  PerPart<Frozen> frozen_;
  bool written_ = false;
  bool has_preview_ = false;
};

}  // namespace

struct Volume::State : Shared {
  State(const Folder& folder, bool runs_ahead) : Shared(folder) {
    const std::optional<Staged> copy = runs_ahead ? load_staged(folder) : std::nullopt;
    Manifest manifest = copy ? copy->manifest : require_manifest(folder);
    if (const auto damage = known_damage(folder)) throw Damaged("{}", *damage);
    stores.load(manifest);
    if (copy) {
      staged = manifest.checkpoint.identity();
      for (const Part part : kParts) stores[part].space().leave_alone(Bitmap(copy->replaced[part]));
    }
    if (load_preview(folder)) forget_preview(folder);
    opened = std::move(manifest.checkpoint);
    for (const Part part : kParts) {
      const auto cut = stores[part].space().last_committed();
      readable[part][opened.index] = {cut, &cut->used};
    }
    files.emplace(stores[kFiles], opened.file_system);
  }

  uint64_t attachment_size(AttachmentId id) const {
    INVARIANT(cuts == 0);
    const auto found = opened.attachment_sizes.find(id);
    return found != opened.attachment_sizes.end() ? found->second : 0;
  }

  // Blank blocks will need room when they are written, which others on this disk must not take.
  bool follow_blanks() {
    const uint64_t wanted =
        stores[kFiles].space().blanks() * kBlockSize / kReserveUnit * kReserveUnit;
    const std::optional<uint64_t> before = reserved;
    if (reserved != wanted) reserved = folder->reserve(wanted);
    return reserved != before.value_or(0);
  }

  std::optional<uint64_t> reserved;
  Checkpoint opened;
  std::optional<FileSystem> files;
  PerPart<Reclaimer> reclaimers;
};

Volume::Volume(const Folder& folder, Helper helper, size_t cache_bytes, bool runs_ahead)
    : state_(std::make_unique<State>(folder, runs_ahead)) {
  state_->stores[kFiles].cache_content(cache_bytes, std::move(helper));
}

Volume::~Volume() = default;

FileSystem& Volume::files() {
  return *state_->files;
}

Store& Volume::store_of_files() {
  return state_->stores[kFiles];
}

Index Volume::index() const {
  return state_->opened.index;
}

const Bytes& Volume::note() const {
  return state_->opened.note;
}

uint64_t Volume::seed() const {
  return state_->opened.seed;
}

std::vector<AttachmentId> Volume::attachments() const {
  std::vector<AttachmentId> ids;
  for (const auto& [id, size] : state_->opened.attachment_sizes) ids.push_back(id);
  return ids;
}

std::vector<Extent> Volume::attachment_extents(AttachmentId id) {
  const uint64_t size = state_->attachment_size(id);
  Store& store = state_->stores[kAttachments];
  std::vector<Extent> extents;
  for (uint64_t end = 0; const auto first = store.tree().next_block(id, end);) {
    end = store.next_hole(id, *first, kObjectBlocks);
    const uint64_t offset = *first * kBlockSize;
    extents.push_back({offset, std::min(end * kBlockSize, size) - offset});
  }
  return extents;
}

void Volume::read_attachment(AttachmentId id, uint64_t offset, MutableBytes into) {
  INVARIANT(state_->cuts == 0);
  state_->stores[kAttachments].read(id, offset, into);
}

Pointer Volume::find_attached(AttachmentId id, uint64_t offset) {
  INVARIANT(state_->cuts == 0);
  Pointer block;
  state_->stores[kAttachments].tree().find_run(id, offset / kBlockSize, {&block, 1});
  return block;
}

void Volume::read_attached(const Pointer& block, MutableBytes into) {
  BlockFile& file = state_->stores[kAttachments].file();
  file.read(block.address, into);
  if (!is_sound(into, block, state_->opened.seed)) file.fail(block.address);
}

void Volume::read_attachments_ahead(uint64_t free_memory, const std::stop_token& stop) {
  Store& store = state_->stores[kAttachments];
  const auto cut = store.space().last_committed();
  const uint64_t room = free_memory - std::min(free_memory, cut->used.count() * kBlockSize);
  read_through(store.file().disk_file(), cut->used, room, stop);
}

Bytes Volume::read_attachment(AttachmentId id) {
  Bytes bytes(state_->attachment_size(id));
  read_attachment(id, 0, bytes);
  return bytes;
}

std::shared_ptr<Draft> Volume::cut(Index index, Bytes note) {
  return std::make_shared<OpenDraft>(*state_, Checkpoint{.seed = state_->opened.seed,
                                                         .index = index,
                                                         .note = std::move(note),
                                                         .file_system = files().save()});
}

void Volume::tend(Duration now) {
  state_->stores[kFiles].content_cache().tend(now);
}

void Volume::hurry_while(const std::atomic<bool>& hurries) {
  for (const Part part : kParts) state_->stores[part].file().hurry_while(hurries);
}

bool Volume::write_back() {
  bool is_busy = state_->follow_blanks();
  for (const Part part : kParts) {
    Store& store = state_->stores[part];
    is_busy |= store.file().write_back_settled();
    const std::lock_guard lock(state_->attachments_mutex);
    if (part == kAttachments && state_->attachments_are_lent) continue;
    is_busy |= state_->reclaimers[part].tick(store.file(), store.space());
  }
  return is_busy;
}

}  // namespace understudy::volume
