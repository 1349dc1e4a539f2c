#include "runtime/fs/host_cache.h"

#include <dirent.h>

#include <algorithm>

#include "base/originals.h"
#include "runtime/fs/data_ways.h"
#include "runtime/host/host.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

// Well above what one call can need, so that forgetting cannot keep a call from finishing.
constexpr uint64_t kMostNameBytes = 3 * HostNode::kLargestListing;
constexpr uint64_t kBytesPerName = 512;

// The files that were fetched last are spared, since one call may need a script, a program and its
// loader together. Where there is no room otherwise, only the small ones are.
constexpr uint64_t kMostContentBytes = 2 * HostNode::kLargestFile;
constexpr uint64_t kSparedFiles = 8;
constexpr uint64_t kSmallFile = kMiB;

constexpr uint32_t kMostRestarts = 3;
constexpr size_t kMostReplaced = 8;

// The rest between passes grows with the names, so that the host's effort stays small.
constexpr size_t kNamesPerRecheck = 256;
constexpr Duration kShortestRest = 2s;
constexpr Duration kRestPerName = 500us;
constexpr Duration kLongestAwaitedPass = 2s;
constexpr Duration kLongestRecheck = 5s;

// Such as EIO or EMFILE on the primary. It fails one call, and the next asks again.
bool may_pass(int error) {
  constexpr std::array kLasting{0, ENOENT, ENOTDIR, EACCES, ENAMETOOLONG, EFBIG, kCovered};
  return std::ranges::count(kLasting, error) == 0;
}

}  // namespace

HostCache& host_cache() {
  static auto* const cache = new HostCache;
  return *cache;
}

void report_host_error(std::string_view path, int error) {
  if (error == kCovered) {
    notice(
        "the server was refused {}: it is in another group's data folder, in one that has left "
        "`data` and is still covered, or in a bind mount of its own, so the host's copy is stale",
        path);
  }
  if (error != EACCES) return;
  notice(
      "the server was refused {}: it is the cluster's key or state, or the user that runs the "
      "replica may not read it",
      path);
}

Ref<HostNode> HostCache::find(Thread& thread, const std::string& path, const Ahead& ahead) {
  const Known& known = look_up_or_ask(thread, path, ahead);
  if (known.node || known.error == ENOENT) return known.node;
  const int error = known.error;
  report_host_error(path, error);
  if (may_pass(error) || error == kCovered) forget_changed(path);
  fail(error);
}

Ref<HostNode> HostCache::find_readable(Thread& thread, const std::string& path) {
  const Known& known = look_up_or_ask(thread, path, {});
  return may_pass(known.error) ? find(thread, path, {}) : known.node;
}

void HostCache::fail_if_covered(Thread& thread, const std::string& path) {
  if (look_up_or_ask(thread, path, {}).error == kCovered) find(thread, path, {});
}

void HostCache::forget_covered() {
  for (auto next = known_.begin(); next != known_.end();) {
    const auto& [path, known] = *next++;
    if (known.error == kCovered) forget_changed(std::string(path));
  }
}

void HostCache::forget_lost() {
  for (auto next = known_.begin(); next != known_.end();) {
    const auto& [path, known] = *next++;
    const Inode stored = known.node ? known.node->stored() : 0;
    if (stored != 0 && !store().is_intact(stored, 0, HostNode::kLargestFile)) {
      forget_changed(std::string(path));
    }
  }
}

const HostCache::Known* HostCache::look_up(const std::string& path) const {
  static const Known missing{.error = ENOENT};
  if (const auto found = known_.find(path); found != known_.end()) return &found->second;
  const auto parent = known_.find(directory_of(path));
  if (parent == known_.end() || !parent->second.node) return nullptr;
  const HostNode& folder = *parent->second.node;
  return folder.listing() && !folder.listed_type(last_name_of(path)) ? &missing : nullptr;
}

const HostCache::Known& HostCache::look_up_or_ask(Thread& thread, const std::string& path,
                                                  const Ahead& ahead) {
  await_recheck_after_outage(thread);
  if (const Known* known = look_up(path)) return *known;
  make_room();
  const std::string whole = path + std::string(ahead.rest_of_path);
  wait(thread, ask(WalkQuestion{whole, ahead.content, path.size()}, path));
}

Ref<HostNode> HostCache::fetch(Thread& thread, const std::string& path) {
  Ref<HostNode> node = find(thread, path, {.content = true});
  if (!node) fail(ENOENT);
  if (!node->is_regular() && !node->is_directory()) fail(ESTALE);
  if (const int error = node->content_error(); may_pass(error)) {
    node->drop_content();
    fail(error);
  }
  if (node->is_complete() || node->content_error() != 0) return node;
  if (node->is_fetching()) {
    ask_for_pieces(*node);
    wait(thread, path);
  }
  make_room();
  wait(thread, ask(WalkQuestion{path, true, path.size()}, path));
}

void HostCache::prefetch(const std::string& path, bool with_content) {
  ask(WalkQuestion{path, with_content}, "/");
}

Ref<HostNode> HostCache::pin(Thread& thread, const std::string& path) {
  auto [node, error] = find_despite_errors(thread, path);
  if (!node || !(node->is_directory() || node->is_link()) ||
      is_placeholder(node->facts().mode, node->facts().uid)) {
    node = make<HostNode>(path, stand_in_for(path));
    known_[path] = {node, error == ENOENT ? 0 : error};
  }
  pinned_.insert(path);
  return node;
}

std::map<std::string, uint8_t> HostCache::pinned_in(std::string_view directory) const {
  std::map<std::string, uint8_t> names;
  for (const std::string& path : pinned_) {
    if (path == "/" || directory_of(path) != directory) continue;
    names.emplace(last_name_of(path), IFTODT(known_.at(path).node->type()));
  }
  return names;
}

std::string HostCache::ask(const HostQuestion& question, const std::string& needed) {
  const auto [open, is_new] = open_.try_emplace(encode(question));
  if (is_new) open->second = {host.requests.ask(question), needed};
  return open->second.needed;
}

void HostCache::ask_for_pieces(HostNode& node) {
  while (const std::optional<uint64_t> offset = node.next_piece()) {
    ask(PieceQuestion{node.path(), *offset}, node.path());
  }
}

// Those of an earlier try may have been read before this try's first piece.
void HostCache::cancel_pieces(const std::string& path) {
  std::erase_if(open_, [&](const auto& each) {
    const auto& [question, open] = each;
    if (open.needed != path ||
        !std::holds_alternative<PieceQuestion>(decode<HostQuestion>(question))) {
      return false;
    }
    host.requests.cancel(open.id);
    return true;
  });
  wake(path);
}

void HostCache::wake(const std::string& path) {
  if (auto waiters = waiters_.extract(path)) waiters.mapped().wake_all();
}

void HostCache::wait(Thread& thread, const std::string& path) {
  throw CallEnded{block_on(thread, waiters_[path], kBlockedNoSignals)};
}

void HostCache::take_answer(ByteView question, ByteView answer) {
  const auto open = open_.extract(copy_of(question));
  if (!open) return;
  const auto asked = decode<HostQuestion>(question);
  if (const auto* walk = std::get_if<WalkQuestion>(&asked)) {
    take_walk(*walk, decode<WalkAnswer>(answer), open.mapped().needed);
  } else if (const auto* piece = std::get_if<PieceQuestion>(&asked)) {
    take_piece(*piece, decode<Piece>(answer));
  } else {
    take_recheck(std::get<RecheckQuestion>(asked), decode<RecheckAnswer>(answer));
  }
  wake(open.mapped().needed);
  end_doubt_if_answered();
}

void HostCache::remember(const std::string& path, const Known& known) {
  if (known_.try_emplace(path, known).second) name_bytes_ += kBytesPerName + path.size();
}

void HostCache::take_walk(const WalkQuestion& question, WalkAnswer answer,
                          const std::string& needed) {
  for (WalkStep& step : answer.steps) {
    const bool leads_to_data = reconcile_way(step);
    const Sighting seen{answer.observer, step.facts.identity, answer.time, host.clocks.monotonic()};
    if (step.error == 0) machine_ = step.facts.machine;
    if (!known_.contains(step.path)) {
      remember(step.path,
               {step.error ? nullptr : make<HostNode>(step.path, step.facts), step.error, seen});
    } else if (step.path == question.path && pinned_.contains(step.path)) {
      update_pinned(step, seen);
    }
    // A link may have come to lead through it, and its permissions must be followed from now on.
    if (leads_to_data && pinned_.contains(question.path) && known_.at(step.path).node)
      pinned_.insert(step.path);
  }
  // This host's folders may differ from those that were cached, so the walk may have gone astray.
  WalkStep& last = answer.steps.back();
  remember(needed, {.error = last.error != 0 ? last.error : ENOENT,
                    .seen = {answer.observer, 0, answer.time, host.clocks.monotonic()}});
  const bool is_pinned = pinned_.contains(question.path);
  // The next recheck then finds it changed.
  if (is_pinned && may_pass(last.error)) known_.at(question.path).seen.identity = 0;

  if (answer.content) take_first_piece(last, *answer.content);
  const bool wanted_own_content = question.with_content && question.path == needed;
  HostNode* missed = wanted_own_content ? node_without_content(needed) : nullptr;
  if (missed) missed->drop_content(last.error != 0 ? last.error : is_pinned ? ENOTDIR : ESTALE);
}

// Without waiting, so that no host can hold up the way to the server's own files.
void HostCache::refresh(const std::string& pinned) {
  ask(WalkQuestion{pinned, false, pinned.size()}, pinned);
}

// A host that lacks the folder leaves it as it was.
void HostCache::update_pinned(const WalkStep& step, const Sighting& seen) {
  Known& known = known_.at(step.path);
  if (std::exchange(known.seen, seen).identity != seen.identity) forget_changed(step.path);
  if (step.error != 0 || is_placeholder(step.facts.mode, step.facts.uid)) return;
  if (known.node->take_facts(step.facts)) ++generation_;
}

void HostCache::take_first_piece(const WalkStep& step, const Piece& piece) {
  Ref<HostNode> node(node_without_content(step.path));
  if (!node || node->type() != (step.facts.mode & S_IFMT)) return;
  if (node->is_regular() && node->facts().file != step.facts.file) {
    node = known_.at(step.path).node = make<HostNode>(step.path, step.facts);
  }
  const bool is_stored = node->is_regular() && piece.total_size <= HostNode::kLargestFile;
  if (is_stored && !make_room_for_content(piece.total_size)) {
    notice(
        "the replicas' disks have no room for the host's file {} beside those that the server has "
        "open; give them more space",
        step.path);
    return node->drop_content(ENOSPC);
  }
  cancel_pieces(step.path);
  node->begin_content(step.facts, piece);
  if (node->content_error() != 0) return;
  Known& known = known_.at(step.path);
  uint64_t& sum = node->is_regular() ? content_bytes_ : name_bytes_;
  sum -= std::min(sum, std::exchange(known.content_bytes, piece.total_size));
  sum += piece.total_size;
  if (node->is_regular()) known.fetch = ++fetches_;
}

void HostCache::take_piece(const PieceQuestion& question, const Piece& piece) {
  const auto found = known_.find(question.path);
  if (found == known_.end() || !found->second.node) return;
  HostNode& node = *found->second.node;
  const auto restarts = restarts_.find(question.path);
  const bool is_last_try = restarts != restarts_.end() && restarts->second == kMostRestarts;
  if (node.add_piece(question.offset, piece, is_last_try)) {
    if (node.is_complete()) restarts_.erase(question.path);
    return;
  }
  if (piece.error == 0 && !is_last_try) {
    // It changed, or another host is answering. Its waiters will start again.
    ++restarts_[question.path];
    return node.drop_content();
  }
  if (piece.error == 0) notice("the host's file {} keeps changing while it is read", question.path);
  restarts_.erase(question.path);
  node.drop_content(piece.error != 0 ? piece.error : ESTALE);
}

void HostCache::recheck() {
  if (doubted_until_ && host.clocks.monotonic() >= *doubted_until_) forget();
  if (!rechecking_.names.empty() &&
      host.clocks.monotonic() - rechecking_.monotonic >= kLongestRecheck) {
    give_up_recheck();
    end_recheck();
  }
  if (host.clocks.monotonic() < recheck_at_) return;
  RecheckQuestion question{.monotonic = host.clocks.monotonic()};
  auto next = known_.lower_bound(recheck_from_);
  for (; next != known_.end() && question.names.size() < kNamesPerRecheck; ++next) {
    const auto& [path, known] = *next;
    if (known.node && known.node->awaits_pieces()) continue;
    if (known.is_stuck) {
      forget_changed(path);
    } else {
      question.names.emplace_back(path, known.seen);
    }
  }
  recheck_from_ = next == known_.end() ? "" : next->first;
  if (question.names.empty()) return end_pass();
  recheck_at_ = Duration::max();
  ask(question, "");
  rechecking_ = std::move(question);
}

// One of the names may lie on a file system that hangs. None is asked about again before the answer
// has come, or each pass would use up one of the host's threads.
void HostCache::give_up_recheck() {
  for (const auto& [path, seen] : std::exchange(rechecking_, {}).names) {
    const auto known = known_.find(path);
    if (known == known_.end()) continue;
    known->second.is_stuck = pinned_.contains(path);
    forget_changed(path);
  }
}

void HostCache::end_recheck() {
  rechecking_ = {};
  recheck_at_ = {};
  if (recheck_from_.empty()) end_pass();
}

// Machines share no identity for a file, but a package gives it the same time on all.
void HostCache::find_replaced() {
  replaced_.clear();
  for (const HostNode* mapped : HostNode::all_mapped()) {
    const std::string path = mapped->path();
    const Known* known = look_up(path);
    if (!known) prefetch(path, false);
    if (!known || replaced_.size() == kMostReplaced || std::ranges::count(replaced_, path))
      continue;
    const auto version = [](const HostFacts& of) { return std::tie(of.size, of.modified); };
    if (known->node ? version(known->node->facts()) != version(mapped->facts())
                    : known->error == ENOENT) {
      replaced_.push_back(path);
    }
  }
}

void HostCache::end_pass() {
  find_replaced();
  const Duration rest = std::max<Duration>(kShortestRest, known_.size() * kRestPerName);
  recheck_at_ = host.clocks.monotonic() + (++passes_ < wanted_passes_ ? 0s : rest);
  wake("");
}

uint64_t HostCache::want_pass() {
  const bool is_under_way = recheck_at_ == Duration::max() || !recheck_from_.empty();
  if (!is_under_way) recheck_at_ = {};
  return wanted_passes_ = passes_ + (is_under_way ? 2 : 1);
}

void HostCache::note_outage() {
  doubted_until_ = host.clocks.monotonic() + kLongestAwaitedPass;
  want_pass();
}

// A pinned folder that has changed takes one more answer.
void HostCache::end_doubt_if_answered() {
  const auto is_refresh = [&](const auto& open) { return pinned_.contains(open.second.needed); };
  if (!doubted_until_ || passes_ < wanted_passes_ || std::ranges::any_of(open_, is_refresh)) return;
  doubted_until_.reset();
  wake("");
}

void HostCache::await_recheck_after_outage(Thread& thread) {
  if (doubted_until_) wait(thread, "");
}

void HostCache::await_recheck(Thread& thread) {
  uint64_t& wanted = thread.call.progress;
  if (wanted == 0) wanted = want_pass();
  if (passes_ < wanted && !timed_out(thread, kLongestAwaitedPass)) wait(thread, "");
  if (passes_ < wanted) forget();
  thread.call.deadline.reset();
}

void HostCache::take_recheck(const RecheckQuestion& question, const RecheckAnswer& answer) {
  auto news = answer.news.begin();
  for (uint32_t place = 0; place < question.names.size(); ++place) {
    const auto& [path, asked] = question.names[place];
    const bool is_news = news != answer.news.end() && news->place == place;
    const auto now = is_news ? *news++ : RecheckAnswer::News{place, asked.identity};
    const auto found = known_.find(path);
    if (found == known_.end()) continue;
    Known& known = found->second;
    known.is_stuck = false;
    if (known.seen != asked) continue;
    known.seen.observer = answer.observer;
    known.seen.identity = now.identity;
    // An error that nobody has waited for must not fail a much later call.
    const bool has_old_error = known.node && may_pass(known.node->content_error());
    if (!now.changed && !has_old_error) continue;
    if (now.identity != 0 && pinned_.contains(path)) refresh(path);
    forget_changed(path);
  }
  if (question.names == rechecking_.names && question.monotonic == rechecking_.monotonic) {
    end_recheck();
  }
}

void HostCache::forget_changed(const std::string& path) {
  Known& known = known_.at(path);
  uint64_t& sum = known.node && known.node->is_regular() ? content_bytes_ : name_bytes_;
  sum -= std::min(sum, std::exchange(known.content_bytes, 0));
  if (pinned_.contains(path)) return known.node->drop_content();
  name_bytes_ -= std::min(name_bytes_, kBytesPerName + path.size());
  known_.erase(path);
  ++generation_;
}

HostNode* HostCache::node_without_content(const std::string& path) const {
  const auto found = known_.find(path);
  HostNode* node = found == known_.end() ? nullptr : found->second.node.get();
  if (!node || !(node->is_regular() || node->is_directory())) return nullptr;
  return node->is_complete() || node->is_fetching() || node->content_error() != 0 ? nullptr : node;
}

// Fetches carry on, or a stream of new names could keep a large file from ever arriving.
void HostCache::make_room() {
  if (name_bytes_ > kMostNameBytes) drop_known(true);
}

// Forgets files that nobody has open, the oldest first.
bool HostCache::make_room_for_content(uint64_t size) {
  const uint64_t room = room_for_host_files();
  const uint64_t most = std::min(kMostContentBytes, room / 2);
  const auto fits = [&] { return HostNode::stored_bytes() + size <= room; };
  if (content_bytes_ + size <= most && fits()) return true;
  std::map<uint64_t, std::string> idle;
  for (const auto& [path, known] : known_) {
    if (known.content_bytes == 0 || !known.node->is_regular()) continue;
    if (known.node->references() == 1 && !known.node->awaits_pieces()) idle[known.fetch] = path;
  }
  for (const auto& [fetch, path] : idle) {
    const bool is_recent = fetches_ - fetch < kSparedFiles;
    if (fits() && (is_recent || content_bytes_ + size <= most / 2)) break;
    if (!is_recent || known_.at(path).content_bytes > kSmallFile) forget_changed(path);
  }
  return fits();
}

void HostCache::forget() {
  if (HostNode::all_mapped().empty()) replaced_.clear();
  give_up_recheck();
  std::erase_if(open_, [&](const auto& open) {
    // The answer to a recheck tells when the pinned folders may be asked about again.
    if (open.second.needed.empty() && !pinned_.empty()) return false;
    host.requests.cancel(open.second.id);
    return true;
  });
  passes_ = std::max(passes_, wanted_passes_);
  doubted_until_.reset();
  recheck_at_ = host.clocks.monotonic() + kShortestRest;
  drop_known(false);
  for (const std::string& path : pinned_) refresh(path);
  for (auto& [path, waiters] : std::exchange(waiters_, {})) waiters.wake_all();
}

void HostCache::drop_known(bool spare_fetches) {
  const auto is_spared = [&](const Known& known) {
    return spare_fetches && known.node && known.node->awaits_pieces();
  };
  std::erase_if(known_, [&](const auto& entry) {
    return !pinned_.contains(entry.first) && !is_spared(entry.second);
  });
  for (auto& [path, known] : known_) {
    known.content_bytes = 0;
    if (!is_spared(known)) known.node->drop_content();
  }
  restarts_.clear();
  name_bytes_ = 0;
  content_bytes_ = 0;
  ++generation_;
}

}  // namespace understudy::runtime::fs
