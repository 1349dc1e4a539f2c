#include "runtime/fs/saves.h"

#include "runtime/fs/growth.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

// A save that would take longer is rather a program that writes its log over an old one.
constexpr uint64_t kMostPeriods = 1000;
constexpr uint64_t kEnoughInAPeriod = kMiB / volume::kBlockSize;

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
  save.was_cut_again = !is_new;
  save.uses_at_cut = store().claim_of(file.inode()).uses;
  save.largest = std::max(save.largest, blocks);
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
  if (save.at_close != AtClose::kGoesOn) end(file);
}

bool Saves::goes_on(const Save& save, const volume::Claim& claim) {
  if (save.was_cut_again) return true;
  if (save.was_trimmed || claim.uses <= save.uses_before) return false;
  const uint64_t least = std::clamp<uint64_t>(claim.whole / kMostPeriods, 1, kEnoughInAPeriod);
  return claim.left == 0 || claim.left + least <= save.left_before;
}

void Saves::expire() {
  while (!by_period_end_.empty() && by_period_end_.begin()->first <= host.clocks.monotonic()) {
    const Inode file = by_period_end_.begin()->second;
    Save& save = saves_.at(file);
    if (!goes_on(save, store().claim_of(file))) {
      end(file);
      continue;
    }
    // A file that is saved again and again does not keep the room of its largest version for ever.
    if (save.largest > 0) store().limit_claim(file, save.largest);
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
  writer(saves_, store().claims());
}

void Saves::fields(Reader& reader) {
  std::map<Inode, volume::Claim> claims;
  reader(saves_, claims);
  for (const auto& [file, save] : saves_) by_period_end_.emplace(save.period_end, file);
  for (const auto& [file, claim] : claims) store().set_claim(file, claim);
}

Saves& saves() {
  static auto* const instance = new Saves;
  return *instance;
}

}  // namespace understudy::runtime::fs
