#include "runtime/fs/saves.h"

#include <algorithm>

namespace understudy::runtime::fs {
namespace {

// Waiting too long costs only spare disk.
constexpr Duration kKeptAfterClose = 1h;
// Under the 5 s that a folder's move waits, so that it takes no finished save for one that it cuts.
constexpr Duration kShortPause = 4s;
constexpr size_t kMostOfOneContent = 4;
constexpr size_t kAlwaysKept = 2;     // Of the latest among those.
constexpr size_t kMostOfAFile = 256;  // With its attributes'. Each edit goes through them all.

// By how much each is longer than all the later ones. A save that is cut off is mostly shorter than
// what it replaces, so the last whole version tends to lead by most.
std::vector<int64_t> leads_of(const std::vector<Version>& kept) {
  std::vector<int64_t> leads(kept.size());
  int64_t longest = 0;
  for (size_t at = kept.size(); at-- > 0;) {
    const int64_t length = kept[at].is_retry ? 0 : static_cast<int64_t>(kept[at].written);
    leads[at] = length - longest;
    longest = std::max(longest, length);
  }
  return leads;
}

Duration expiry_of(const Save& save) {
  const bool is_open = save.opened == Save::Opened::kBySaver && !save.progress.is_in_place;
  return is_open ? Duration::max() : save.progress.touched + kKeptAfterClose;
}

template <class Key>
void include(std::set<Key>& set, const Key& key, bool is_added) {
  INVARIANT(is_added ? set.insert(key).second : set.erase(key) == 1);
}

}  // namespace

std::vector<bool> likely_among(const std::vector<Version>& kept) {
  const std::vector<int64_t> leads = leads_of(kept);
  const int64_t most = std::ranges::max(leads);
  std::vector<bool> is_likely(kept.size());
  for (size_t at = 0; at < kept.size(); ++at)
    is_likely[at] = !kept[at].is_retry && (at == 0 || at + 1 == kept.size() || leads[at] == most);
  return is_likely;
}

Duration Save::under_way_until() const {
  if (progress.has_ended) return Duration::min();
  // A database looks like a save in place, and is never closed.
  if (opened == Opened::kBySaver && !progress.is_in_place) return Duration::max();
  const bool awaits_more = !is_full() && (opened != Opened::kNot || progress.written == 0);
  return progress.touched + (awaits_more ? kLongPause : kShortPause);
}

const Save* Saves::find(Inode file) const {
  const auto found = records_.find(file);
  return found != records_.end() ? &found->second.save : nullptr;
}

Save::Progress* Saves::progress_of(Inode file) {
  const auto found = records_.find(file);
  return found != records_.end() ? &found->second.save.progress : nullptr;
}

bool Saves::is_under_way(Inode file) const {
  const auto found = records_.find(file);
  return found != records_.end() && found->second.rank == Rank::kUnderWay;
}

std::vector<Inode> Saves::all_under_way(Duration now) const {
  std::vector<Inode> files;
  for (const auto& [file, record] : records_) {
    if (now < record.save.under_way_until()) files.push_back(file);
  }
  return files;
}

Inode Saves::file_of(Inode version) const {
  Inode file = 0;
  for (const auto& [key, queue] : queues_) {
    for (const auto& [place, blocks] : queue.versions) {
      if (place.version == version) file = place.file;
    }
  }
  INVARIANT(file != 0);
  return file;
}

void Saves::edit(Inode file, Duration now, const std::function<void(Save&)>& change) {
  const auto known = records_.find(file);
  Save save = known != records_.end() ? known->second.save : Save();
  if (change) change(save);
  std::erase_if(save.versions, [](const auto& each) { return each.second.empty(); });
  const Duration until = save.under_way_until();
  const Rank at_rest = save.is_full() ? Rank::kReplaced : Rank::kAtRest;
  Record record{.rank = now < until ? Rank::kUnderWay : at_rest,
                .touched = save.progress.touched,
                .due = std::min(now < until ? until : expiry_of(save), save.room_until())};
  record.save = std::move(save);
  if (known != records_.end()) list(file, known->second, false);
  list(file, records_[file] = std::move(record), true);
}

Save Saves::extract(Inode file) {
  list(file, records_.at(file), false);
  return std::move(records_.extract(file).mapped().save);
}

void Saves::list(Inode file, const Record& record, bool is_added) {
  const Save& save = record.save;
  include(by_due_, {record.due, file}, is_added);
  if (save.versions.empty()) include(without_versions_, {record.touched, file}, is_added);
  for (const auto& [attribute, kept] : save.versions) {
    const std::vector<int64_t> leads = leads_of(kept);
    const std::vector<bool> is_likely = likely_among(kept);
    const auto likeliest = static_cast<size_t>(std::ranges::max_element(leads) - leads.begin());
    for (size_t at = 0; at < kept.size(); ++at) {
      // A file's attributes may be written after its content.
      Rank rank = attribute == Save::kContent ? record.rank : std::max(record.rank, Rank::kAtRest);
      if (!is_likely[at]) rank = std::min(rank, Rank::kUnlikely);
      const std::pair key(rank, rank == Rank::kReplaced ? 0 : save.owner);
      const Place place{is_likely[at],  at == likeliest && rank != Rank::kReplaced,
                        record.touched, file,
                        leads[at],      kept[at].inode};
      Queue& queue = queues_[key];
      if (is_added) {
        INVARIANT(queue.versions.emplace(place, kept[at].blocks).second);
        queue.blocks += kept[at].blocks;
        ++versions_;
      } else {
        INVARIANT(queue.versions.erase(place) == 1);
        queue.blocks -= kept[at].blocks;
        --versions_;
        if (queue.versions.empty()) queues_.erase(key);
      }
    }
  }
}

std::optional<std::pair<Duration, Inode>> Saves::next_due() const {
  if (by_due_.empty() || by_due_.begin()->first == Duration::max()) return std::nullopt;
  return *by_due_.begin();
}

bool Saves::has_expired(Inode file, Duration now) const {
  return expiry_of(records_.at(file).save) <= now;
}

uint64_t Saves::replaced_blocks() const {
  const auto queue = queues_.find({Rank::kReplaced, 0});
  if (queue == queues_.end()) return 0;
  const auto& [blocks, versions] = queue->second;
  const Place& next = versions.begin()->first;
  return next.is_likely && next.file == versions.rbegin()->first.file ? 0 : blocks;
}

// An unlikely version says nothing of its file's others.
Inode Saves::next_file_to_go() const {
  if (!without_versions_.empty()) return without_versions_.begin()->second;
  Rank rank = queues_.begin()->first.first;
  if (const auto later = queues_.lower_bound({Rank::kAtRest, 0});
      rank == Rank::kUnlikely && later != queues_.end()) {
    rank = later->first.first;
  }
  return first_of(rank, false).file;
}

Saves::Victim Saves::next_to_go(bool by_blocks) const {
  INVARIANT(!queues_.empty());
  return first_of(queues_.begin()->first.first, by_blocks);
}

Saves::Victim Saves::first_of(Rank rank, bool by_blocks) const {
  const auto most = std::ranges::max_element(
      queues_.lower_bound({rank, 0}), queues_.upper_bound({rank, UINT32_MAX}), {},
      [&](const auto& each) {
        return by_blocks ? each.second.blocks : each.second.versions.size();
      });
  const Place& place = most->second.versions.begin()->first;
  return {place.file, place.version};
}

std::optional<Inode> Saves::one_too_many(Inode file) const {
  size_t count = 0;
  Inode oldest_value = UINT64_MAX;
  for (const auto& [attribute, kept] : records_.at(file).save.versions) {
    if (kept.size() > kMostOfOneContent) {
      const std::vector<int64_t> leads = leads_of(kept);
      return kept[std::min_element(leads.begin() + 1, leads.end() - kAlwaysKept) - leads.begin()]
          .inode;
    }
    count += kept.size();
    if (attribute != Save::kContent) oldest_value = std::min(oldest_value, kept.front().inode);
  }
  return count > kMostOfAFile ? std::optional(oldest_value) : std::nullopt;
}

void Saves::fields(Reader& reader) {
  reader(records_);
  for (const auto& [file, record] : records_) list(file, record, true);
}

}  // namespace understudy::runtime::fs
