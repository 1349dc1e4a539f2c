// The serving side of a transfer: it reads the blocks that it is asked for, and checks them.
#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "volume/files_only.h"
#include "volume/preview.h"
#include "volume/transfer.h"

namespace understudy::volume {

// Between looks at the manifest for a preview's commit. That is 8 MiB, far less than a cut takes.
constexpr uint64_t kFetchesPerLook = 16;

struct Source::State {
  CheckpointReader open() const {
    for (;;) {
      CheckpointReader opened(folder, Access::kRead);
      if (last_part != kFiles) return opened;
      opened.leave_out(private_files(opened));
      if (!opened.is_replaced()) return opened;
    }
  }

  void check_request(std::span<const Located> wanted) const {
    const auto has_bad_part = [&](const Located& block) { return block.part > last_part; };
    if (wanted.size() > kMostBlocksPerFetch || std::ranges::any_of(wanted, has_bad_part)) {
      throw DecodeError("a transfer request is malformed");
    }
  }

  Checkpoint as_offered(const CheckpointReader& from) const {
    Checkpoint checkpoint = from.manifest().checkpoint;
    if (last_part == kAttachments) return checkpoint;
    checkpoint.attachment_sizes.clear();
    checkpoint.roots[kAttachments] = {};
    return checkpoint;
  }

  Bytes offer() {
    preview.reset();
    const Checkpoint checkpoint = as_offered(reader.emplace(open()));
    offered = checkpoint.index;
    Offer offer{.identity = checkpoint.identity(),
                .checkpoint = checkpoint,
                .blanks = reader->manifest().blanks.value};
    for (const Part part : kParts) offer.blocks[part] = part > last_part ? 0 : reader->blocks(part);
    return encode(Answer(std::move(offer)));
  }

  // A preview that has been committed is offered as that, even if there is a later one by now.
  Bytes offer_awaited(Index awaited) {
    if (preview) look_for_commit();
    if (preview && !preview->is_preview) return encode(Answer(*std::exchange(preview, {})));
    Bytes committed = offer();
    if (*offered >= awaited || last_part != kAttachments) return committed;
    std::optional<Offer> found = load_preview(folder);
    if (!found || found->checkpoint.index < awaited) return committed;
    preview = std::move(found);
    offered = preview->checkpoint.index;
    return encode(Answer(*preview));
  }

  void look_for_commit() {
    preview->is_preview =
        preview->is_preview && require_manifest(folder).checkpoint.identity() != preview->identity;
  }

  // A mirror asks over several links, and the index blocks that leave files out exist only in a
  // reader of the very checkpoint that one of them was offered.
  void follow(uint64_t identity) {
    if (std::exchange(followed, identity) == identity || as_offered(*reader).identity() == identity)
      return;
    CheckpointReader latest = open();
    if (as_offered(latest).identity() == identity) reader = std::move(latest);
  }

  Bytes fetch(const Fetch& request, std::optional<Instant> came_at) {
    if (preview && ++fetches % kFetchesPerLook == 0) look_for_commit();
    const std::span<const Located> wanted = request.blocks;
    check_request(wanted);
    if (!reader) offer();
    if (last_part == kFiles) follow(request.identity);
    reader->read_ahead_of(wanted);
    const MutableBytes bytes = reader->read(wanted);
    const auto is_bad = [&](size_t i) {
      return !is_sound(block_of(bytes, i), wanted[i].pointer, reader->seed());
    };
    std::vector<size_t> bad;
    for (size_t i = 0; i < wanted.size(); ++i) {
      if (is_bad(i)) bad.push_back(i);
    }
    if (bad.empty())
      return encode(Answer(Blocks{bytes, {}, came_at ? Clock::now() - *came_at : 0ns}));
    CheckpointReader latest = open();
    const bool is_latest = request.identity == as_offered(latest).identity();
    const auto is_damaged_file = [&](size_t i) {
      return wanted[i].part == kFiles &&
             (is_latest || latest.find(wanted[i]).holding == Holding::kDamaged);
    };
    if (request.despite_damage && std::ranges::all_of(bad, is_damaged_file)) {
      has_met_damage = true;
      for (const size_t i : bad) std::ranges::fill(block_of(bytes, i), 0);
      return encode(Answer(Blocks{bytes, {bad.begin(), bad.end()}}));
    }
    if (!is_latest) return offer();
    for (const bool search : {false, true}) {
      replace(wanted, bad, search, bytes);
      std::erase_if(bad, std::not_fn(is_bad));
      if (bad.empty()) return encode(Answer(Blocks{bytes}));
    }
    const Located& lost = wanted[bad.front()];
    throw Damaged("{}", describe_bad_block(folder, lost.part, lost.pointer.address));
  }

  void replace(std::span<const Located> wanted, const std::vector<size_t>& bad, bool search,
               MutableBytes bytes) const {
    Borrow request{.search = search};
    for (const size_t i : bad) request.blocks.push_back(wanted[i]);
    const std::vector<Borrowed> borrowed = borrow(lenders, request, reader->seed());
    for (size_t i = 0; i < bad.size(); ++i) {
      std::ranges::copy(borrowed[i].block, block_of(bytes, bad[i]).begin());
    }
  }

  // A folder without a checkpoint says that it lacks them, since silence might hide a sound copy.
  Bytes lend_blocks(const Borrow& request) const try {
    check_request(request.blocks);
    CheckpointReader latest = open();
    return encode(Answer(lend(latest, request)));
  } catch (const Damaged&) {
    if (has_manifest(folder)) throw;
    return encode(Answer(Loans{std::vector(request.blocks.size(), Loan{Holding::kDamaged})}));
  }

  Bytes hold(const Hold& request) {
    held = request.checkpoints;
    if (!request.and_latest) return encode(Answer(Blocks{}));
    Bytes answer = offer();
    held.insert(held.begin(), *std::exchange(offered, std::nullopt));
    return answer;
  }

  Bytes find(const Find& request) {
    check_request(request.blocks);
    if (!is_valid_root(request.root)) throw DecodeError("a transfer request is malformed");
    if (!reader) reader.emplace(open());
    std::vector<Bytes> found(request.blocks.size());
    const auto find_in_latest = [&] {
      return find_below(reader->root(kFiles).pointer, latest_trail, request.blocks, found);
    };
    find_below(request.root, trail, request.blocks, found);
    std::optional<Address> bad = find_in_latest();
    while (std::ranges::any_of(found, &Bytes::empty) && reader->is_replaced()) {
      reader.emplace(open());
      bad = find_in_latest();
    }
    has_met_damage |= bad.has_value();
    return encode(Answer(Found{{found.begin(), found.end()}, bad.has_value()}));
  }

  // Fills in what is still lacking. Returns the address of a block that should be sound and is not.
  std::optional<Address> find_below(const Pointer& root, CheckpointReader::Trail& way,
                                    std::span<const Located> wanted, std::vector<Bytes>& found) {
    std::optional<Address> bad;
    std::vector<Located> located;
    std::vector<Bytes*> slots;
    for (size_t i = 0; i < wanted.size(); ++i) {
      if (!found[i].empty()) continue;
      const auto finding = reader->locate({kFiles, {.height = kRootHeight}, root}, wanted[i], way);
      if (finding.holding == Holding::kOutOfReach) return finding.address;
      if (finding.holding != Holding::kSound) continue;
      located.emplace_back(wanted[i]).pointer.address = finding.address;
      slots.push_back(&found[i]);
    }
    reader->read_ahead_of(located);
    const ByteView bytes = reader->read(located);
    for (size_t i = 0; i < located.size(); ++i) {
      if (is_sound(block_of(bytes, i), located[i].pointer, reader->seed())) {
        *slots[i] = copy_of(block_of(bytes, i));
      } else {
        bad = located[i].pointer.address;
      }
    }
    return bad;
  }

  Folder folder;
  std::vector<Lender> lenders;
  std::optional<CheckpointReader> reader;
  std::optional<Index> offered;
  std::optional<Offer> preview;  // If that is what was offered.
  uint64_t fetches = 0;
  uint64_t followed = 0;  // That checkpoint's identity.
  std::vector<Index> held;
  CheckpointReader::Trail trail;
  CheckpointReader::Trail latest_trail;
  bool has_met_damage = false;
  Part last_part = kAttachments;
};

Source::Source(const Folder& folder, std::vector<Lender> lenders)
    : state_(std::make_unique<State>(State{folder, std::move(lenders)})) {}

Source::~Source() = default;

void Source::give_only_files() {
  state_->last_part = kFiles;
}

bool Source::has_met_damage() const {
  return state_->has_met_damage;
}

std::optional<Index> Source::offered() const {
  return state_->last_part == kFiles ? std::nullopt : state_->offered;
}

std::vector<Index> Source::held() const {
  const bool reads_offer = state_->last_part == kFiles && state_->offered;
  return reads_offer ? std::vector{*state_->offered} : state_->held;
}

Bytes Source::answer(ByteView request, std::optional<Instant> came_at) {
  return std::visit(Overloaded{[this](const Ask& ask) {
                                 if (ask.format_version != kFormatVersion)
                                   return encode(Answer(OtherVersion{}));
                                 return state_->offer_awaited(ask.awaited);
                               },
                               [&](const Fetch& fetch) { return state_->fetch(fetch, came_at); },
                               [this](const Borrow& borrow) { return state_->lend_blocks(borrow); },
                               [this](const Hold& hold) { return state_->hold(hold); },
                               [this](const Find& find) { return state_->find(find); }},
                    decode_transfer<Request>(request));
}

}  // namespace understudy::volume
