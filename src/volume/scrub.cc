#include "volume/scrub.h"

#include <algorithm>

#include "base/codec.h"

namespace understudy::volume {
namespace {

constexpr const char* kPositionFile = "scrub";
constexpr const char* kFlawsFile = "flaws";
constexpr size_t kLongestRun = 64;
// Further ones wait for the next pass.
constexpr size_t kMostFlaws = 4096;

// A bad position costs at most a pass.
Scrub::Position load_position(const Folder& folder) {
  try {
    const auto position = decode<Scrub::Position>(folder->load(kPositionFile).value_or(Bytes()));
    if (position.part < kParts.size()) return position;
  } catch (const Error&) {
    // As if there were none.
  }
  return {};
}

// Each is looked for in the checkpoint before anything is done about it.
std::vector<Located> load_flaws(const Folder& folder) try {
  auto flaws = decode<std::vector<Located>>(folder->load(kFlawsFile).value_or(Bytes()));
  std::erase_if(flaws, [](const Located& flaw) { return flaw.part >= kParts.size(); });
  return flaws;
} catch (const Error&) {
  return {};
}

}  // namespace

Scrub::Scrub(const Folder& folder)
    : folder_(folder),
      position_(load_position(folder)),
      flaws_(load_flaws(folder)),
      stored_flaws_(encode(flaws_)) {
  try {
    mend_manifest(folder_);
  } catch (const Error&) {
    // The next commit or pass writes it again.
  }
}

void Scrub::save_position() const {
  folder_->replace(kPositionFile, encode(position_));
}

void Scrub::rewind() {
  position_ = {.last_pass = position_.last_pass};
  reader_.reset();
}

bool Scrub::advance(size_t blocks, Duration real_time) try {
  if (!reader_) follow_manifest();
  const uint64_t goal = position_.blocks_checked + blocks;
  while (!unchecked_.empty()) {
    const Located& next = unchecked_.back();
    if (std::exchange(position_.part, next.part) != next.part) position_.place = {};
    position_.place = std::max(position_.place, next.place);
    if (position_.blocks_checked >= goal) return false;
    if (!check_next()) follow_manifest();
  }
  end_pass(real_time);
  return true;
} catch (const Error&) {
  reader_.reset();
  throw;
}

// Goes on from the same place in the checkpoint that stands now.
void Scrub::follow_manifest() {
  reader_.emplace(folder_, Access::kReadDevice);
  unchecked_.clear();
  blocks_stored_ = 0;
  for (const Part part : {kAttachments, kFiles}) {
    blocks_stored_ += reader_->blocks(part);
    const Located root = reader_->root(part);
    if (part >= position_.part && root.pointer.address != 0) unchecked_.push_back(root);
  }
}

// Checks an index block, or a run of content. False if a commit got in the way.
bool Scrub::check_next() {
  std::vector<Located> run;
  do {
    run.push_back(unchecked_.back());
    unchecked_.pop_back();
  } while (run.size() < kLongestRun && run.back().place.height == 0 && !unchecked_.empty() &&
           unchecked_.back().place.height == 0);
  const ByteView bytes = reader_->read(run);
  std::vector<Located> bad;
  for (size_t i = 0; i < run.size(); ++i) {
    if (!is_sound(block_of(bytes, i), run[i].pointer, reader_->seed())) bad.push_back(run[i]);
  }
  if (!bad.empty() && reader_->is_replaced()) return false;
  for (const Located& flaw : bad) note_flaw(flaw);
  // The way back down to the position, after a commit, is no progress.
  const bool is_new = run.front().place >= position_.place;
  position_.blocks_checked += is_new ? run.size() : 0;
  blocks_read_ += run.size();
  const auto& [part, place, pointer] = run.front();
  if (place.height == 0 || !bad.empty()) return true;
  const std::vector<Pointer> children = decode_index(bytes, pointer, reader_->seed()).value();
  for (size_t i = children.size(); i-- > 0;) {
    const Place child = child_of(place, i, children[i].height);
    if (children[i].address == 0 || is_stored_nowhere(children[i].address) ||
        ends_before(child, position_.place) ||
        (part == kFiles && passed_over_.test(children[i].address)))
      continue;
    unchecked_.push_back({part, child, children[i]});
  }
  return true;
}

void Scrub::note_flaw(const Located& flaw) {
  const auto is_same = [&](const Located& known) { return known.names(flaw); };
  if (flaws_.size() < kMostFlaws && std::ranges::none_of(flaws_, is_same)) flaws_.push_back(flaw);
}

// Writing the manifest afresh mends either of its two copies.
void Scrub::end_pass(Duration real_time) {
  rewind();
  position_.last_pass = real_time;
  refresh_manifest(folder_);
  refresh_layers(folder_);
  save_position();
}

Scrub::Mending Scrub::mend(std::span<const Lender> lenders) {
  Mending mending;
  forget_vanished_flaws();
  save_flaws();
  if (flaws_.empty()) return mending;
  const uint64_t seed = require_manifest(folder_).checkpoint.seed;
  for (std::span<const Located> rest = flaws_; !rest.empty();) {
    const size_t count = std::min(rest.size(), kMostBlocksPerFetch);
    mend_batch(rest.first(count), lenders, seed, mending);
    rest = rest.subspan(count);
  }
  forget_vanished_flaws();
  save_flaws();
  return mending;
}

void Scrub::save_flaws() try {
  Bytes flaws = encode(flaws_);
  if (flaws == stored_flaws_) return;
  folder_->replace(kFlawsFile, flaws);
  stored_flaws_ = std::move(flaws);
} catch (const SystemError&) {
  return;  // A full disk must not keep them from being mended. The next call tries again.
}

// One that is out of reach may only seem so because of a commit meanwhile.
void Scrub::forget_vanished_flaws() {
  if (flaws_.empty()) return;
  CheckpointReader reader(folder_, Access::kReadDevice);
  std::erase_if(flaws_, [&](const Located& flaw) {
    const Holding holding = reader.find(flaw).holding;
    return holding == Holding::kSound || holding == Holding::kOther;
  });
}

// A borrowed index block holds the lender's addresses, so only content can be put in place.
void Scrub::mend_batch(std::span<const Located> flaws, std::span<const Lender> lenders,
                       uint64_t seed, Mending& mending) {
  const std::vector<Borrowed> borrowed =
      borrow(lenders, {.blocks = {flaws.begin(), flaws.end()}}, seed);
  PerPart<std::optional<BlockFile>> written;
  // Without this, a commit could free a block, and the server reuse it, just before it is mended.
  folder_->exclusively([&] {
    CheckpointReader reader(folder_, Access::kReadDevice);
    for (size_t i = 0; i < flaws.size(); ++i) {
      const Part part = flaws[i].part;
      const CheckpointReader::Finding own = reader.find(flaws[i]);
      if (own.holding != Holding::kDamaged || !borrowed[i].is_curable) continue;
      if (flaws[i].place.height > 0 || borrowed[i].block.empty()) {
        mending.needs_rebuild = describe_bad_block(folder_, part, own.address);
        continue;
      }
      if (!written[part]) written[part].emplace(folder_, part, Access::kMend);
      written[part]->write(own.address, borrowed[i].block);
      ++mending.mended;
    }
  });
  for (std::optional<BlockFile>& file : written) {
    if (file) file->sync();
  }
}

}  // namespace understudy::volume
