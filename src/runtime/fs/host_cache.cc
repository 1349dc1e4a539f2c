#include "runtime/fs/host_cache.h"

#include <dirent.h>

#include <algorithm>

#include "runtime/host/host.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

// Each is well above what one call can need, so that forgetting cannot keep a call from finishing.
constexpr uint64_t kMostNameBytes = 3 * HostNode::kLargestListing;
constexpr uint64_t kMostContentBytes = 2 * HostNode::kLargestFile;
constexpr uint64_t kBytesPerName = 512;

constexpr uint32_t kMostRestarts = 3;

// The rest between passes grows with the names, so that the host's effort stays small.
constexpr size_t kNamesPerRecheck = 256;
constexpr Duration kShortestRest = 2s;
constexpr Duration kRestPerName = 500us;
constexpr Duration kLongestAwaitedPass = 2s;

// Others, such as EIO or EMFILE on the primary, may pass.
bool is_lasting(int error) {
  return error == ENOENT || error == ENOTDIR || error == EACCES || error == ENAMETOOLONG;
}

bool lists(const std::vector<HostName>& listing, std::string_view name) {
  const auto found = std::partition_point(listing.begin(), listing.end(),
                                          [&](const HostName& other) { return other.name < name; });
  return found != listing.end() && found->name == name;
}

}  // namespace

HostCache& host_cache() {
  static auto* const cache = new HostCache;
  return *cache;
}

void report_host_error(std::string_view path, int error) {
  if (error == kCovered) {
    notice(
        "the server was refused {}: it is in another group's data folder, or in one that has left "
        "`data` and is still covered, so the host's own copy is stale",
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
  if (!is_lasting(error)) known_.erase(path);
  fail(error);
}

void HostCache::fail_if_covered(Thread& thread, const std::string& path) {
  if (look_up_or_ask(thread, path, {}).error == kCovered) find(thread, path, {});
}

const HostCache::Known* HostCache::look_up(const std::string& path) const {
  static const Known missing{.error = ENOENT};
  if (const auto found = known_.find(path); found != known_.end()) return &found->second;
  const auto parent = known_.find(directory_of(path));
  if (parent == known_.end() || !parent->second.node) return nullptr;
  const auto* listing = parent->second.node->listing();
  return listing && !lists(*listing, last_name_of(path)) ? &missing : nullptr;
}

const HostCache::Known& HostCache::look_up_or_ask(Thread& thread, const std::string& path,
                                                  const Ahead& ahead) {
  if (const Known* known = look_up(path)) return *known;
  make_room();
  wait(thread, ask(WalkQuestion{path + std::string(ahead.rest_of_path), ahead.content}, path));
}

Ref<HostNode> HostCache::fetch(Thread& thread, const std::string& path) {
  Ref<HostNode> node = find(thread, path, {.content = true});
  if (!node) fail(ENOENT);
  if (!node->is_regular() && !node->is_directory()) fail(ESTALE);
  if (node->is_complete() || node->content_error() != 0) return node;
  if (node->is_fetching()) {
    ask_for_pieces(*node);
    wait(thread, path);
  }
  make_room();
  wait(thread, ask(WalkQuestion{path, true}, path));
}

void HostCache::prefetch(const std::string& path, bool with_content) {
  ask(WalkQuestion{path, with_content}, "/");
}

Ref<HostNode> HostCache::pin(Thread& thread, const std::string& path) {
  Ref<HostNode> node = find_readable(thread, path);
  if (!node || !(node->is_directory() || node->is_link())) {
    node = make<HostNode>(path, HostFacts{.mode = S_IFDIR | 0755, .size = volume::kBlockSize});
    known_[path] = {node};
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
  if (auto waiters = waiters_.extract(open.mapped().needed)) waiters.mapped().wake_all();
}

void HostCache::remember(const std::string& path, const Known& known) {
  if (known_.try_emplace(path, known).second) name_bytes_ += kBytesPerName + path.size();
}

void HostCache::take_walk(const WalkQuestion& question, WalkAnswer answer,
                          const std::string& needed) {
  for (const WalkStep& step : answer.steps) {
    if (known_.contains(step.path)) continue;
    remember(step.path,
             {step.error ? nullptr : make<HostNode>(step.path, step.facts),
              step.error,
              {answer.witness, step.facts.identity, answer.time, host.clocks.monotonic()}});
  }
  // This host's folders may differ from those that were cached, so the walk may have gone astray.
  WalkStep& last = answer.steps.back();
  remember(needed, {.error = last.error != 0 ? last.error : ENOENT,
                    .seen = {answer.witness, 0, answer.time, host.clocks.monotonic()}});

  HostNode* reached = answer.content ? node_without_content(last.path) : nullptr;
  if (reached && reached->type() == (last.facts.mode & S_IFMT)) {
    if (reached->is_regular() && reached->facts().file != last.facts.file) {
      reached = (known_.at(last.path).node = make<HostNode>(last.path, last.facts)).get();
    }
    reached->begin_content(std::move(last.facts), *answer.content);
    if (reached->content_error() == 0) {
      (reached->is_regular() ? content_bytes_ : name_bytes_) += answer.content->total_size;
      known_.at(last.path).content_bytes += answer.content->total_size;
    }
  }
  HostNode* missed = question.with_content ? node_without_content(question.path) : nullptr;
  if (missed) missed->drop_content(last.error != 0 ? last.error : ESTALE);
}

void HostCache::take_piece(const PieceQuestion& question, const Piece& piece) {
  const auto found = known_.find(question.path);
  if (found == known_.end() || !found->second.node) return;
  HostNode& node = *found->second.node;
  if (node.add_piece(question.offset, piece)) return;
  // It changed, or another host is answering. Its waiters will start again.
  const bool gives_up = ++restarts_[question.path] % (kMostRestarts + 1) == 0;
  if (gives_up) notice("the host's file {} keeps changing while it is read", question.path);
  node.drop_content(gives_up ? ESTALE : 0);
}

// The way to a mount stays as it is, so only its listings can go stale.
void HostCache::recheck() {
  if (host.clocks.monotonic() < recheck_at_) return;
  RecheckQuestion question{.monotonic = host.clocks.monotonic()};
  auto next = known_.lower_bound(recheck_from_);
  for (; next != known_.end() && question.names.size() < kNamesPerRecheck; ++next) {
    const auto& [path, known] = *next;
    if (known.node && known.node->is_fetching()) continue;
    if (pinned_.contains(path) && !known.node->is_complete()) continue;
    question.names.emplace_back(path, known.seen);
  }
  recheck_from_ = next == known_.end() ? "" : next->first;
  if (question.names.empty()) return end_pass();
  recheck_at_ = Duration::max();
  ask(question, "");
}

void HostCache::end_pass() {
  const Duration rest = std::max<Duration>(kShortestRest, known_.size() * kRestPerName);
  recheck_at_ = host.clocks.monotonic() + (++passes_ < wanted_passes_ ? 0s : rest);
  if (auto waiters = waiters_.extract("")) waiters.mapped().wake_all();
}

void HostCache::await_recheck(Thread& thread) {
  uint64_t& wanted = thread.call.progress;
  if (wanted == 0) {
    const bool is_under_way = recheck_at_ == Duration::max() || !recheck_from_.empty();
    wanted = wanted_passes_ = passes_ + (is_under_way ? 2 : 1);
    if (!is_under_way) recheck_at_ = {};
  }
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
    if (found == known_.end() || found->second.seen != asked) continue;
    found->second.seen = {answer.witness, now.identity, answer.time, question.monotonic};
    if (now.changed) forget_changed(path);
  }
  recheck_at_ = {};
  if (recheck_from_.empty()) end_pass();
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
  if (name_bytes_ > kMostNameBytes || content_bytes_ > kMostContentBytes) drop_known(true);
}

void HostCache::forget() {
  for (const auto& [question, open] : open_) host.requests.cancel(open.id);
  open_.clear();
  passes_ = std::max(passes_, wanted_passes_);
  recheck_at_ = host.clocks.monotonic() + kShortestRest;
  drop_known(false);
  for (auto& [path, waiters] : std::exchange(waiters_, {})) waiters.wake_all();
}

void HostCache::drop_known(bool spare_fetches) {
  const auto is_spared = [&](const Known& known) {
    return spare_fetches && known.node && known.node->is_fetching();
  };
  std::erase_if(known_, [&](const auto& entry) {
    return !pinned_.contains(entry.first) && !is_spared(entry.second);
  });
  for (const auto& [path, known] : known_) {
    if (!is_spared(known)) known.node->drop_content();
  }
  restarts_.clear();
  name_bytes_ = 0;
  content_bytes_ = 0;
  ++generation_;
}

}  // namespace understudy::runtime::fs
