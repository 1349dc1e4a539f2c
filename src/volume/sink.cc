// The receiving side of a transfer. It walks the source's trees from the top, skips each subtree
// whose hash it already has, and edits its own trees until they are the same. Those edits are
// ordinary copy-on-write, so the old checkpoint is safe, and a new round starts from what they did.
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <queue>

#include "base/codec.h"
#include "base/hash.h"
#include "volume/bad_block.h"
#include "volume/last_copy.h"
#include "volume/mending.h"
#include "volume/store.h"
#include "volume/transfer.h"
#include "volume/transfer_protocol.h"
#include "volume/write_behind.h"

namespace understudy::volume {
namespace {

// Blocks are asked for in lots, each in the order in which it lies on the source's disk. A lot
// takes 12 MiB of memory, and so do the children of its index blocks.
constexpr size_t kLargestLot = kGiB / kBlockSize;

// The group lacks a copy until the sink is done.
const std::atomic<bool> kHurries = true;

// The earliest comes first, which keeps the queue short and neighbours together.
struct Later {
  bool operator()(const Located& one, const Located& other) const {
    return std::tie(one.part, one.place) > std::tie(other.part, other.place);
  }
};

bool is_index(const Located& block) {
  return block.place.height > 0;
}

// How many blocks may lie at and below it. No store has more than the limit.
uint64_t reach_of(const Located& block) {
  constexpr uint8_t kHeightOfAStore = 4;
  return span_of(std::min(block.place.height, kHeightOfAStore));
}

void run_to_end(Source& source, Sink& sink) {
  while (!sink.done()) sink.receive(source.answer(sink.next_request().value()));
}

// A folder lends to itself last, for the blocks that lie below a bad index block of its own.
std::vector<Lender> and_itself(std::vector<Lender> lenders, const Folder& folder) {
  lenders.emplace_back([folder](ByteView request) { return Source(folder).answer(request); });
  return lenders;
}

struct InFlight {
  std::vector<Located> blocks;  // None for an Ask.
  bool obsolete = false;

  bool leads_to_more() const { return !obsolete && !blocks.empty() && is_index(blocks.front()); }
};

// An answer whose damaged blocks have been borrowed, where that was possible.
struct Mended {
  std::vector<Located> sound;
  Bytes bytes;
  std::vector<Located> lost;
};

}  // namespace

struct Sink::State {
  State(const Folder& target, Kept rounds)
      : folder(target), stores(target, Access::kWrite), kept{std::move(rounds)} {
    folder->reserve(0);  // What it was kept for may be about to arrive.
    is_first = !has_manifest(folder);
    Manifest manifest = manifest_to_replace(folder);
    replaces = manifest.checkpoint.identity();
    is_unknown = volume::is_unknown(folder, manifest);
    for (const Part part : parts) {
      stores[part].file().hurry_while(kHurries);
      if (is_unknown) manifest.used[part] = all_present(folder, part);
    }
    stores.load(manifest);
    for (const auto& blocks : kept[kFiles]) stores[kFiles].space().leave_alone(*blocks);
    if (!is_unknown && !known_damage(folder)) return;
    pruned = !is_unknown && erase_bad_block(folder, stores[kFiles]);
    if (!pruned) prune();
  }

  State(const Folder& target, uint64_t files)
      : folder(target), stores(target, Access::kMend), parts{kAttachments}, files_hash(files) {
    stores[kAttachments].load(require_manifest(folder));
  }

  // Erases whatever is unsound, so that it will be fetched. The blocks below a lost index block are
  // probably fine, and can be recognised by their hashes.
  void prune() {
    for (const Part part : parts) {
      Store& store = stores[part];
      store.spill();
      store.file().disk_file().drop_cache();
      salvage[part].clear();
      if (store.tree().prune()) find_salvage(part);
    }
    pruned = true;
  }

  void find_salvage(Part part) {
    Store& store = stores[part];
    Bytes block(kBlockSize);
    for (const Address address : store.space().retired()) {
      store.file().read(address, block);
      // What cannot be read comes as zeros.
      if (std::ranges::all_of(block, std::logical_not())) continue;
      salvage[part].emplace(hash_of(block, store.tree().seed()), address);
    }
  }

  std::optional<Bytes> next_request() {
    if (committed || in_flight.size() >= most_in_flight) return std::nullopt;
    if (!offer) {
      if (is_waiting()) return std::nullopt;
      in_flight.emplace_back();
      return encode(Request(Ask{.awaited = awaited}));
    }
    if (lot.empty() && std::ranges::none_of(in_flight, &InFlight::leads_to_more)) draw_lot();
    if (lot.empty()) return std::nullopt;
    std::vector<Located>& blocks = in_flight.emplace_back().blocks;
    for (; !lot.empty() && blocks.size() < kMostBlocksPerFetch; lot.pop_back()) {
      blocks.push_back(lot.back());
    }
    return encode(Request(Fetch{offer->identity, blocks, lenders.has_value()}));
  }

  void draw_lot() {
    for (size_t weight = 0; !missing.empty() && weight < kLargestLot; missing.pop()) {
      weight += is_index(lot.emplace_back(missing.top())) ? kFanout : 1;
    }
    std::ranges::sort(lot, std::greater(), [](const Located& block) {
      return std::tuple(!is_index(block), block.part, block.pointer.address);
    });
  }

  void receive(const Answer& answer) {
    if (in_flight.empty()) throw DecodeError("a transfer answer came unasked");
    const InFlight request = std::move(in_flight.front());
    in_flight.pop_front();
    const auto* blocks = std::get_if<Blocks>(&answer);
    held_by_source = blocks ? blocks->held : 0ns;
    if (request.obsolete) return;
    for (const Located& block : request.blocks) unfetched -= reach_of(block);
    const std::optional<Mended> mended = blocks && !blocks->damaged.empty()
                                             ? std::optional(mend(request.blocks, *blocks))
                                             : std::nullopt;
    try {
      mended ? take(*mended) : take(answer, request);
    } catch (const Damaged&) {
      if (files_hash) throw;
      prune();
      end_round();
    } catch (const Lost&) {
      prune();
      end_round();
    }
    if (const auto refusal = std::exchange(obstacle, std::nullopt)) throw Damaged("{}", *refusal);
    // Waiting for obsolete answers too leaves the link with nothing in flight.
    if (offer && missing.empty() && lot.empty() && in_flight.empty()) {
      if (!offer->is_preview) return commit();
      end_round();
    }
    if (is_first && progress.fetched - saved >= most_at_risk) save_progress();
  }

  void save_progress() {
    write_behind.finish();
    salvage = {};  // Those blocks become free.
    commit_stores({.seed = stores[kFiles].tree().seed()}, save_unfinished);
    saved = progress.fetched;
  }

  void take(const Answer& answer, const InFlight& request) {
    if (const auto* other = std::get_if<OtherVersion>(&answer)) {
      throw DecodeError(
          "the peer stores format version {} and this program version {}; run the same version on "
          "both",
          other->format_version, kFormatVersion);
    }
    if (const auto* blocks = std::get_if<Blocks>(&answer)) {
      return take_blocks(request.blocks, blocks->bytes);
    }
    const auto* offer = std::get_if<Offer>(&answer);
    if (offer == nullptr) throw DecodeError("an answer came unasked");
    if (request.blocks.empty()) return begin_round(*offer);
    ++progress.overtaken;
    end_round();
  }

  Mended mend(const std::vector<Located>& wanted, const Blocks& answer) {
    const auto is_wrong = [&](size_t i) { return i >= wanted.size() || wanted[i].part != kFiles; };
    if (!lenders || answer.bytes.size() != wanted.size() * kBlockSize ||
        std::ranges::any_of(answer.damaged, is_wrong)) {
      throw DecodeError("a transfer answer is malformed");
    }
    Borrow request;
    for (const size_t i : answer.damaged) request.blocks.push_back(wanted[i]);
    request.search = on_loss == OnDamage::kSkip;
    const std::vector<Borrowed> borrowed = borrow(*lenders, request, offer->checkpoint.seed);
    Mended mended;
    for (size_t i = 0; i < wanted.size(); ++i) {
      const size_t loan = std::ranges::find(answer.damaged, i) - answer.damaged.begin();
      const ByteView block =
          loan < borrowed.size() ? ByteView(borrowed[loan].block) : block_of(answer.bytes, i);
      (block.empty() ? mended.lost : mended.sound).push_back(wanted[i]);
      append(mended.bytes, block);
    }
    if (request.search && gives_up_its_own()) {
      std::vector<Located> given_up = mended.lost;
      std::erase_if(given_up, [&](const Located& block) { return address_to_keep(block); });
      require_conclusive_search(folder, given_up);
    }
    return mended;
  }

  // In a far copy, the rounds keep what the checkpoint had.
  bool gives_up_its_own() const { return kept[kFiles].empty(); }

  // The folder's own copy of a lost block may only read wrongly for now, so it stays where it is.
  std::optional<Address> address_to_keep(const Located& block) {
    if (block.place.height > 0) return std::nullopt;
    const std::optional<Address> own = address_in(folder, block);
    const Space& space = stores[kFiles].space();
    return own && !space.is_live(*own) && !space.is_fresh(*own) ? own : std::nullopt;
  }

  void take(const Mended& mended) {
    if (!mended.sound.empty()) take_blocks(mended.sound, mended.bytes);
    for (const Located& block : mended.lost) {
      if ((obstacle = objection_to_losing(block.place))) return end_round();
      take_lost(block);
    }
  }

  std::optional<std::string_view> objection_to_losing(const Place& place) {
    const bool covers_the_root_folder = place.object == 0 && place.block == 0;
    if (on_loss == OnDamage::kThrow || covers_the_root_folder ||
        (is_own_source && place.height > 0)) {
      return "a block is damaged on every replica in reach";
    }
    if (gives_up_its_own() && !is_first && place.height > 0 && has_any_of(place)) {
      return "an index block is damaged on every replica in reach, and only this one has what it "
             "once led to; save that with `understudy export --state`, and then empty this state "
             "folder";
    }
    return std::nullopt;
  }

  bool has_any_of(const Place& place) {
    Tree& tree = stores[kFiles].tree();
    if (place.height > kTallestObject) return tree.find(place) != nullptr;
    return tree.next_block(place.object, place.block, place.block + span_of(place.height))
        .has_value();
  }

  // It gets a block all the same, in which the scrub can mend it if it turns up.
  void take_lost(const Located& block) {
    const auto& [part, place, theirs] = block;
    Store& store = stores[part];
    if (place.height > 0) {
      erase_children(part, place, 0, kFanout);
    } else {
      store.tree().erase_blocks(place.object, place.block, place.block + 1);
    }
    const std::optional<Address> own = address_to_keep(block);
    const Address address = own ? *own : store.space().allocate();
    if (own) {
      store.space().occupy(address);
      erase_if(salvage[part], [&](const auto& each) { return each.second == address; });
    } else {
      store.file().write(address, Bytes(kBlockSize));
    }
    store.tree().put_lost(place, {theirs.hash, address, place.height});
    lost.push_back({part, place, {theirs.hash, address, place.height}});
    ++progress.lost;
  }

  // What lies below a lost index block still counts as used at the source, and the server must find
  // the same room on every replica.
  void count_what_is_out_of_reach() {
    Space& space = stores[kFiles].space();
    while (space.live_blocks() < offer->blocks[kFiles] + offer->blanks) space.occupy(kBlank);
  }

  bool is_waiting() const { return !in_flight.empty() && !in_flight.back().obsolete; }

  void end_round() {
    for (InFlight& request : in_flight) request.obsolete = true;
    missing = {};
    unfetched = 0;
    lot.clear();
    offer.reset();
  }

  void begin_round(Offer offered) {
    Checkpoint& checkpoint = offered.checkpoint;
    if (offered.identity != checkpoint.identity() ||
        !std::ranges::all_of(checkpoint.roots, is_valid_root)) {
      throw DecodeError("a transfer offer is malformed");
    }
    if (checkpoint.index < at_least) {
      throw DecodeError("the peer offers entry {}, which is before entry {}", checkpoint.index,
                        at_least);
    }
    is_early = checkpoint.index < awaited || (offered.is_preview && offered.identity == previewed);
    if (is_early) return;
    if (offered.is_preview) previewed = offered.identity;
    if (files_hash && files_hash != checkpoint.files_hash()) {
      throw DecodeError("the peer offers entry {}, with other files", checkpoint.index);
    }
    progress.index = checkpoint.index;
    progress.whole = 0;
    fetched_before = is_first ? 0 : progress.fetched;
    for (const Part part : parts) {
      progress.whole += offered.blocks[part] * kBlockSize;
      Tree& tree = stores[part].tree();
      const Pointer& root = checkpoint.roots[part];
      if (tree.seed() != checkpoint.seed || root.address == 0) {
        tree.clear(checkpoint.seed);
        salvage[part].clear();
        if (is_unknown) find_salvage(part);
      }
      stores[part].spill();
      if (root.address != 0) compare(part, {.height = kRootHeight}, root);
    }
    offer = std::move(offered);
  }

  void compare(Part part, const Place& place, const Pointer& theirs) {
    if (stores[part].matches(place, theirs.hash)) return;
    if (is_stored_nowhere(theirs.address) && place.height == 0 && part == kFiles) {
      return stores[part].adopt(place.object, place.block, theirs);
    }
    const auto found = place.height == 0 ? salvage[part].find(theirs.hash) : salvage[part].end();
    if (found == salvage[part].end()) {
      const Located block{part, place, theirs};
      unfetched += reach_of(block);
      return missing.push(block);
    }
    stores[part].adopt(place.object, place.block, {theirs.hash, found->second});
    salvage[part].erase(found);
  }

  void take_blocks(const std::vector<Located>& blocks, ByteView bytes) {
    if (blocks.empty() || bytes.size() != blocks.size() * kBlockSize) {
      throw DecodeError("a transfer answer has the wrong length");
    }
    const uint64_t seed = offer->checkpoint.seed;
    for (size_t i = 0; i < blocks.size(); ++i) {
      if (!is_sound(block_of(bytes, i), blocks[i].pointer, seed)) {
        throw DecodeError("a transferred block fails its checksum");
      }
    }
    for (size_t first = 0, end = 0; first < blocks.size(); first = end) {
      const auto& [part, place, pointer] = blocks[first];
      end = first + 1;
      if (place.height > 0) {
        take_index(part, place, *decode_index(block_of(bytes, first), pointer, seed));
        continue;
      }
      while (end < blocks.size() && blocks[end].part == part && !is_index(blocks[end])) ++end;
      stores[part].put({&blocks[first], end - first}, blocks_of(bytes, first, end));
    }
    progress.fetched += bytes.size();
    write_behind.keep_up();
  }

  void erase_children(Part part, const Place& place, size_t first, size_t end) {
    Tree& tree = stores[part].tree();
    const Place from = child_of(place, first, 0);
    const Place to = child_of(place, end, 0);
    if (place.height > kTallestObject) return tree.erase_objects(from.object, to.object);
    tree.erase_blocks(place.object, from.block, to.block);
  }

  void take_index(Part part, const Place& place, const std::vector<Pointer>& children) {
    Tree& tree = stores[part].tree();
    erase_children(part, place, children.size(), kFanout);
    for (size_t i = 0; i < children.size(); ++i) {
      const Place child = child_of(place, i, children[i].height);
      if (children[i].address == 0) {
        erase_children(part, place, i, i + 1);
        continue;
      }
      if (place.height == kTallestObject + 1) {
        tree.erase_blocks(child.object, span_of(child.height), kObjectBlocks);
      }
      compare(part, child, children[i]);
    }
  }

  void commit() {
    const Checkpoint& checkpoint = offer->checkpoint;
    for (const Part part : parts) {
      stores[part].spill();
      if (stores[part].tree().root().hash != checkpoint.roots[part].hash) {
        throw DecodeError("the transferred checkpoint differs from the one offered");
      }
    }
    if (lenders) count_what_is_out_of_reach();
    write_behind.finish();
    if (is_first) forget_unfinished(folder);
    files_hash ? store_attachments(checkpoint) : commit_stores(checkpoint, save_manifest);
    if (pruned) forget_damage(folder);
    committed = Committed{checkpoint.index, checkpoint.note};
  }

  // A runtime that was stopped may have left a gigabyte unwritten, which nobody needs. Syncing that
  // would hold up the log. But blocks that were found without a manifest may be among it.
  void commit_stores(const Checkpoint& checkpoint, Stores::Save save) {
    INVARIANT(!is_unknown || !is_first);  // So this commit is the last, and need keep nothing.
    if (is_unknown) return stores.commit_now(checkpoint, save);
    PerPart<Frozen> frozen;
    for (const Part part : kParts) {
      frozen[part] = stores[part].freeze();
      stores[part].write_frozen();
      stores[part].file().mark();
      stores[part].file().sync_marked();
    }
    stores.commit(checkpoint, frozen, kept, save);
  }

  void store_attachments(const Checkpoint& checkpoint) {
    const Frozen frozen = stores[kAttachments].freeze();
    stores[kAttachments].make_durable();
    Manifest manifest{.checkpoint = checkpoint};
    manifest.checkpoint.roots[kAttachments] = frozen.root;
    manifest.used[kAttachments] = frozen.used->runs();
    attachments = encode(manifest);
  }

  Folder folder;
  Stores stores;
  PerPart<Kept> kept;
  std::vector<Located> lost;
  std::vector<Part> parts{kFiles, kAttachments};
  std::optional<uint64_t> files_hash;
  Bytes attachments;
  uint64_t replaces = 0;  // That checkpoint's identity.
  bool is_unknown = false;
  bool pruned = false;
  bool is_first = false;  // The folder has no checkpoint.
  bool is_own_source = false;
  uint64_t saved = 0;
  uint64_t most_at_risk = kGiB;
  size_t most_in_flight = 16;
  Index at_least = 0;
  Index awaited = 0;
  bool is_early = false;
  std::optional<uint64_t> previewed;  // That one's identity.
  std::optional<std::vector<Lender>> lenders;
  OnDamage on_loss = OnDamage::kThrow;
  std::optional<std::string_view> obstacle;  // Unlike Damaged, it says nothing of this folder.
  bool disk_failed = false;  // The trees may point to blocks that were never written.
  PerPart<boost::unordered_flat_map<uint64_t, Address>> salvage;  // By hash.
  std::optional<Offer> offer;                                     // Of this round.
  std::priority_queue<Located, std::vector<Located>, Later> missing;
  uint64_t unfetched = 0;       // The reach of all that is missing, in the lot or in flight.
  uint64_t fetched_before = 0;  // This round, unless those blocks are mostly part of it.
  std::vector<Located> lot;     // The next comes last.
  std::deque<InFlight> in_flight;
  Duration held_by_source{};
  std::optional<Committed> committed;
  TransferProgress progress;
  WriteBehind write_behind{stores};
};

Sink::Sink(const Folder& folder) : state_(std::make_unique<State>(folder, Kept())) {}

Sink::Sink(const Folder& folder, Bitmap of_rounds)
    : state_(
          std::make_unique<State>(folder, Kept{std::make_shared<Bitmap>(std::move(of_rounds))})) {}

Sink::Sink(const Folder& folder, uint64_t files_hash)
    : state_(std::make_unique<State>(folder, files_hash)) {}

Sink::~Sink() = default;

std::optional<Bytes> Sink::next_request() {
  return state_->next_request();
}

void Sink::receive(ByteView answer) {
  INVARIANT(!state_->disk_failed);
  try {
    state_->receive(decode_transfer<Answer>(answer));
  } catch (const SystemError&) {
    state_->disk_failed = true;
    throw;
  }
}

Duration Sink::held_by_source() const {
  return state_->held_by_source;
}

void Sink::restart() {
  state_->end_round();
  state_->in_flight.clear();
  state_->is_own_source = false;
  state_->is_early = false;
  state_->previewed.reset();
}

void Sink::insist_on(Index at_least) {
  state_->at_least = at_least;
}

void Sink::await(Index at_least) {
  state_->awaited = at_least;
}

bool Sink::is_early() const {
  return state_->is_early;
}

void Sink::get_past_damage(std::vector<Lender> lenders, OnDamage on_loss) {
  state_->on_loss = on_loss;
  state_->lenders = and_itself(std::move(lenders), state_->folder);
}

void Sink::keep_in_flight(size_t requests) {
  state_->most_in_flight = requests;
}

void Sink::risk_at_most(uint64_t bytes) {
  state_->most_at_risk = bytes;
}

void Sink::require_made_from(const Checkpoint& own) {
  state_->is_own_source = true;
  if (state_->replaces == own.identity()) return;
  state_->disk_failed = true;
  throw SystemError(EIO, fmt::format("cannot rely on what was read of {}", state_->folder->name()));
}

bool Sink::can_go_on() const {
  return !state_->disk_failed;
}

bool Sink::done() const {
  return state_->committed.has_value();
}

const Committed& Sink::committed() const {
  INVARIANT(done());
  return *state_->committed;
}

const Bytes& Sink::attachments() const {
  return state_->attachments;
}

const std::vector<Located>& Sink::lost() const {
  return state_->lost;
}

TransferProgress Sink::progress() const {
  TransferProgress progress = state_->progress;
  const uint64_t most = progress.whole + state_->fetched_before;
  progress.lacking = std::min(std::min(state_->unfetched, most / kBlockSize) * kBlockSize,
                              most - std::min(most, progress.fetched));
  return progress;
}

void restore(const Folder& folder, Sink& sink, std::vector<Lender> lenders, OnDamage on_loss) {
  sink.require_made_from(require_manifest(folder).checkpoint);
  if (on_loss == OnDamage::kSkip) sink.get_past_damage(lenders, on_loss);
  Source source(folder, and_itself(lenders, folder));
  try {
    run_to_end(source, sink);
  } catch (const Damaged&) {
    // No new checkpoint can keep what lies below a lost index block, so this one stays.
    if (on_loss == OnDamage::kSkip) mend_all_in_place(folder, lenders);
    throw;
  }
}

TransferProgress transfer(const Folder& from, const Folder& to) {
  Source source(from);
  Sink sink(to);
  run_to_end(source, sink);
  return sink.progress();
}

}  // namespace understudy::volume
