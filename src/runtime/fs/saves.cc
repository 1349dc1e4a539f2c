#include "runtime/fs/saves.h"

#include "runtime/fs/growth.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

// A save that would take longer is rather a program that writes its log over an old one.
constexpr uint64_t kMostPeriods = 1000;
constexpr uint64_t kEnoughInAPeriod = kMiB / volume::kBlockSize;
// For saves that seem to be over. Every checkpoint holds them all.
constexpr uint32_t kMostPeriodsGivenUp = 60;
constexpr uint32_t kMostPeriodsBegunAnew = 5;
constexpr size_t kMostSaves = 16384;

}  // namespace

void Saves::begin(const VolumeNode& file, uint64_t blocks) {
  const auto [found, is_new] = saves_.try_emplace(file.inode());
  Save& save = found->second;
  if (is_new) begin_period(file.inode(), save);
  save.at_close = file.attributes().size > 0 ? AtClose::kEnds
                  : file.has_writers()       ? AtClose::kEndsIfWritten
                                             : AtClose::kGoesOn;
  save.account = account_in_debt(file);
  save.was_trimmed = file.has_appenders() || file.attributes().size > 0;
  save.was_sparse &= store().claim_of(file.inode()).lent > 0;
  save.was_cut_again = !is_new;
  save.trickles = 0;
  // Otherwise the count goes on, for the room of a larger version.
  if (blocks >= store().claim_of(file.inode()).whole) save.periods_given_up = 0;
  save.uses_at_cut = store().claim_of(file.inode()).uses;
  save.largest = std::max(save.largest, blocks);
}

void Saves::lend_for_holes(const VolumeNode& file, uint64_t holes) {
  const Inode inode = file.inode();
  store().add_claim(inode, holes, 0, store().claim_of(inode).index);
  store().lend_claim(inode, holes);
  if (!saves_.contains(inode)) begin(file, 0);
  Save& save = saves_.at(inode);
  save.was_sparse = true;
  save.largest = std::max(save.largest, store().claim_of(inode).whole);
}

// An empty claim lets it copy its shared blocks, and those that a snapshot comes to share.
void Saves::begin_in_place(const VolumeNode& file) {
  const Inode inode = file.inode();
  store().add_claim(inode, 0, volume::blocks_for(file.attributes().size),
                    store().claim_of(inode).index);
  watch(file);
  saves_.at(inode).was_trimmed = false;
}

void Saves::keep_for_xattrs(const VolumeNode& file, uint64_t blocks) {
  const Inode inode = file.inode();
  if (!store().claims().contains(inode)) store().add_claim(inode, 0, 0, 0);
  volume::Claim claim = store().claim_of(inode);
  claim.xattrs += blocks;
  claim.held_xattrs += blocks;
  store().set_claim(inode, claim);
  const bool is_new = !saves_.contains(inode);
  watch(file);
  saves_.at(inode).was_cut_again |= !is_new;
}

void Saves::watch(const VolumeNode& file) {
  const auto [found, is_new] =
      saves_.try_emplace(file.inode(), Save{.was_trimmed = true, .account = account_in_debt(file)});
  if (is_new) begin_period(file.inode(), found->second);
  found->second.largest = std::max(found->second.largest, store().claim_of(file.inode()).whole);
}

void Saves::tie_to_writers(Inode file) {
  if (const auto found = saves_.find(file); found != saves_.end())
    found->second.at_close = AtClose::kEnds;
}

void Saves::closed(Inode file) {
  const auto found = saves_.find(file);
  if (found == saves_.end()) return;
  Save& save = found->second;
  if (save.at_close == AtClose::kEndsIfWritten && store().claim_of(file).uses == save.uses_at_cut)
    save.at_close = AtClose::kGoesOn;
  if (save.at_close == AtClose::kGoesOn) return;
  lend(file, save);
  store().yield_loan(file);
  if (store().claim_of(file).blocks() == 0) end(file);
}

bool Saves::goes_on(const Save& save, const volume::Claim& claim) {
  if (save.was_trimmed || claim.uses <= save.uses_before) return false;
  const uint64_t least = std::clamp<uint64_t>(claim.whole / kMostPeriods, 1, kEnoughInAPeriod);
  return claim.left == 0 || claim.left + least <= save.left_before;
}

// A file that is saved again and again does not keep its largest version's room for ever. But a
// save that is begun anew looks the same at first.
void Saves::forget_larger_versions(Inode file, Save& save) {
  const volume::Claim claim = store().claim_of(file);
  lend(file, save, claim.whole - std::min(claim.whole, save.largest + claim.lent));
  const uint32_t most = store().has_lent_too_much() ? kMostPeriodsBegunAnew : kMostPeriodsGivenUp;
  if (++save.periods_given_up > kMostPeriodsBegunAnew) store().yield_loan(file);
  if (save.periods_given_up <= most) return;
  save.periods_given_up = 0;
  store().limit_claim(file, save.largest);
}

// These two are for one that has made no headway in this period, and whose room is lent. A save
// may write a little before it stalls, but a log does so again.
bool Saves::has_stalled(Inode file, Save& save) {
  if (store().claim_of(file).uses > save.uses_before) ++save.trickles;
  return !save.was_trimmed && save.trickles <= 1 && VolumeNode::is_open_for_writing(file);
}

bool Saves::is_over(Inode file, Save& save) const {
  if (!save.was_trimmed && VolumeNode::is_open_for_writing(file))
    return save.was_sparse && store().has_lent_too_much();
  return store().claim_of(file).blocks() == 0 || store().has_lent_too_much() ||
         ++save.periods_given_up > kMostPeriodsGivenUp || saves_.size() > kMostSaves;
}

void Saves::lend(Inode file, const Save& save, uint64_t blocks) {
  give_back(save.account, [&] { store().lend_claim(file, blocks); });
}

void Saves::expire() {
  while (!by_period_end_.empty() && by_period_end_.begin()->first <= host.clocks.monotonic()) {
    const Inode file = by_period_end_.begin()->second;
    Save& save = saves_.at(file);
    if (save.was_cut_again) {
      forget_larger_versions(file, save);
    } else if (goes_on(save, store().claim_of(file))) {
      save.periods_given_up = save.trickles = 0;
    } else {
      lend(file, save);
      if (!has_stalled(file, save)) {
        store().yield_loan(file);
        store().yield_xattrs(file);
      }
      if (is_over(file, save)) {
        end(file);
        continue;
      }
    }
    begin_period(file, save);
  }
}

void Saves::begin_period(Inode file, Save& save) {
  by_period_end_.erase({save.period_end, file});
  save.period_end = host.clocks.monotonic() + kPeriod;
  save.uses_before = store().claim_of(file).uses;
  save.left_before = store().claim_of(file).left;
  save.was_cut_again = false;
  save.largest = 0;
  by_period_end_.emplace(save.period_end, file);
}

void Saves::end(Inode file) {
  const Save save = saves_.extract(file).mapped();
  by_period_end_.erase({save.period_end, file});
  give_back(save.account, [&] { store().set_claim(file, std::nullopt); });
}

void Saves::fields(Writer& writer) {
  writer(saves_, store().claims(), store().yields());
}

void Saves::fields(Reader& reader) {
  std::map<Inode, volume::Claim> claims;
  reader(saves_, claims);
  for (const auto& [file, save] : saves_) by_period_end_.emplace(save.period_end, file);
  for (const auto& [file, claim] : claims) store().set_claim(file, claim);
  reader(store().yields());
}

Saves& saves() {
  static auto* const instance = new Saves;
  return *instance;
}

}  // namespace understudy::runtime::fs
