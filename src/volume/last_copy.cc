#include "volume/last_copy.h"

#include <algorithm>

#include "base/codec.h"
#include "base/unreadable.h"
#include "volume/transfer.h"

namespace understudy::volume {
namespace {

std::optional<CheckpointReader> reader_of(const Folder& folder) try {
  return CheckpointReader(folder, Access::kReadDevice);
} catch (const Damaged&) {
  return std::nullopt;
}

CheckpointReader::Finding locate(CheckpointReader& reader, const Located& block) {
  CheckpointReader::Trail trail;
  return reader.locate(reader.root(kFiles), block, trail);
}

[[noreturn]] void refuse() {
  throw Damaged(
      "a block is damaged on both peers, and this replica may have the last copy of it. If that "
      "lasts, save what it has with `understudy export --state`, and then empty its state folder");
}

// Goes through a peer's files in the order of their places. So it can go on from the same place in
// a later checkpoint, and it ends however fast the files change.
class Inspection {
 public:
  Inspection(Folder own, const Lender& source, const Lender& peers)
      : own_(std::move(own)), source_(source), peers_(peers) {}

  void run() {
    for (take(Ask{}, {}); !unread_.empty();) {
      reached_ = std::max(reached_, unread_.back().place);
      const size_t count = std::min(unread_.size(), kMostBlocksPerFetch);
      const std::vector<Located> batch(unread_.rbegin(),
                                       unread_.rbegin() + static_cast<ptrdiff_t>(count));
      unread_.resize(unread_.size() - count);
      take(Fetch{offer_.identity, batch, true}, batch);
    }
  }

 private:
  void take(const Request& request, const std::vector<Located>& batch) {
    const Bytes bytes = source_(encode(request));
    const auto answer = decode_transfer<Answer>(bytes);
    if (const auto* offer = std::get_if<Offer>(&answer)) return begin(*offer);
    const auto* blocks = std::get_if<Blocks>(&answer);
    if (!blocks || batch.empty() || blocks->bytes.size() != batch.size() * kBlockSize) {
      throw DecodeError("a transfer answer is malformed");
    }
    std::vector<Bytes> read;
    for (size_t i = 0; i < batch.size(); ++i) read.push_back(copy_of(block_of(blocks->bytes, i)));
    replace_unsound(batch, read);
    for (size_t i = batch.size(); i-- > 0;) {
      if (batch[i].place.height > 0) add_children(batch[i], read[i]);
    }
  }

  void begin(const Offer& offer) {
    offer_ = offer;
    const Pointer& root = offer.checkpoint.roots[kFiles];
    if (!is_valid_root(root)) throw DecodeError("a transfer offer is malformed");
    unread_.clear();
    if (root.address != 0) unread_.push_back({kFiles, {.height = kRootHeight}, root});
  }

  void replace_unsound(const std::vector<Located>& batch, std::vector<Bytes>& read) const {
    const uint64_t seed = offer_.checkpoint.seed;
    Borrow request{.search = true};
    std::vector<Bytes*> slots;
    for (size_t i = 0; i < batch.size(); ++i) {
      if (is_sound(read[i], batch[i].pointer, seed)) continue;
      request.blocks.push_back(batch[i]);
      slots.push_back(&read[i]);
    }
    std::vector<Borrowed> borrowed = borrow({&peers_, 1}, request, seed);
    Borrow lost{.search = true};
    for (size_t i = 0; i < slots.size(); ++i) {
      *slots[i] = std::move(borrowed[i].block);
      if (slots[i]->empty()) lost.blocks.push_back(request.blocks[i]);
    }
    if (!lost.blocks.empty()) require_lost_here_too(lost);
  }

  // This replica may have some of what an index block led to.
  void require_lost_here_too(const Borrow& lost) const {
    const Lender itself = [this](ByteView request) { return Source(own_).answer(request); };
    const std::vector<Loan> loans = ask(itself, lost);
    if (loans.empty()) refuse();
    for (size_t i = 0; i < loans.size(); ++i) {
      if (!loans[i].block.empty() || lost.blocks[i].place.height > 0) refuse();
    }
    require_conclusive_search(own_, lost.blocks);
  }

  void add_children(const Located& index, ByteView block) {
    const std::vector<Pointer> children =
        decode_index(block, index.pointer, offer_.checkpoint.seed).value();
    for (size_t i = children.size(); i-- > 0;) {
      const Place child = child_of(index.place, i, children[i].height);
      const bool is_stored = children[i].address != 0 && !is_stored_nowhere(children[i].address);
      if (is_stored && !ends_before(child, reached_))
        unread_.push_back({kFiles, child, children[i]});
    }
  }

  Folder own_;
  const Lender& source_;
  const Lender& peers_;
  Offer offer_;
  std::vector<Located> unread_;  // The earliest is last.
  Place reached_;
};

}  // namespace

std::optional<Address> address_in(const Folder& folder, const Located& block) {
  std::optional<CheckpointReader> reader = reader_of(folder);
  if (!reader) return std::nullopt;
  const CheckpointReader::Finding found = locate(*reader, block);
  return found.holding == Holding::kSound ? std::optional(found.address) : std::nullopt;
}

void require_conclusive_search(const Folder& folder, std::span<const Located> blocks) {
  if (blocks.empty()) return;
  BlockFile file(folder, kFiles, Access::kReadDevice);
  Bytes bytes(kBlockSize);
  file.disk_file().read(bytes, 0);
  std::optional<CheckpointReader> reader = reader_of(folder);
  if (!reader) return;
  const auto reread = [&](const Pointer& pointer, ByteView) {
    try {
      file.disk_file().read(bytes, pointer.address * kBlockSize);
    } catch (const SystemError& error) {
      if (!is_unreadable(error)) throw;
      refuse();
    }
    if (is_sound(bytes, pointer, reader->seed())) refuse();  // The search must have failed there.
  };
  std::set<uint64_t> hashes;
  for (const Located& block : blocks) {
    const CheckpointReader::Finding found = locate(*reader, block);
    if (found.holding == Holding::kOther) {
      hashes.insert(block.pointer.hash);
    } else {
      reread({block.pointer.hash, found.address, block.pointer.height}, {});
    }
  }
  reader->visit_by_hash(hashes, reread);
}

void require_dispensable(const Folder& own, const Lender& source, const Lender& peers) {
  Inspection(own, source, peers).run();
}

}  // namespace understudy::volume
