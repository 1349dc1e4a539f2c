#include "cli/group_reader.h"

#include <condition_variable>

#include "base/report.h"

namespace understudy::cli {
namespace {

constexpr Duration kDialTimeout = 2s;
constexpr Duration kAnswerTimeout = 10s;
constexpr Duration kPollInterval = 30ms;
constexpr Duration kFailoverTime = 3s;
constexpr Duration kHoldInterval = 1s;
// A checkpoint that has not been read for this long is no longer kept for its reader.
constexpr Duration kLongestIdleHold = 10min;
constexpr double kInStepMilliseconds = 500;
constexpr double kHopelessLagMilliseconds = 10'000;

// Pauses between two polls, or throws with the obstacle if the time is up.
using Wait = std::function<void(const std::string& obstacle)>;

const Json kFilesRequest = {{"op", "files"}};

bool is_in_epoch_of(const Json& primary, const Json& reply) {
  return field<GroupId>(reply, "group") == field<GroupId>(primary, "group") &&
         field<Epoch>(reply, "epoch") == field<Epoch>(primary, "epoch");
}

// A second replica in its epoch shows that it has not been replaced.
Slot find_primary(const config::Group& group, const std::vector<Answer>& answers) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json& reply = answers[slot].reply;
    const auto in_its_epoch = [&](const Answer& other) {
      return is_in_epoch_of(reply, other.reply);
    };
    if (field<bool>(reply, "serving") && std::ranges::count_if(answers, in_its_epoch) > 1) {
      return slot;
    }
  }
  throw Error("group \"{}\" has no primary: `understudy status` says why", group.name);
}

// The primary's reply, once its server has run all that was committed when it gave the first.
Json await_execution(const Cluster& cluster, const config::Member& primary, const Json& request,
                     Json reply, const Wait& wait) {
  const auto committed = field<Index>(reply, "committed");
  while (field<Index>(reply, "executed") < committed) {
    wait(fmt::format("the server on {} has yet to run all of the log", primary.node().name));
    reply = cluster.ask(primary, request, kDialTimeout);
    if (!field<bool>(reply, "serving")) throw Error("the primary has changed");
  }
  return reply;
}

// A checkpoint will do if the files have not changed since, up to the primary's latest commit.
Index find_least_entry(const Cluster& cluster, const config::Group& group,
                       const std::vector<Answer>& answers, const GroupReader::Wish& wish,
                       const Wait& wait) {
  if (wish.checkpoint_only) return 1;
  const config::Member primary{group, find_primary(group, answers)};
  const Json& first = answers[primary.slot].reply;
  const auto committed = field<Index>(first, "committed");
  // Whoever names a replica wants its own copy, which may have changed where the primary's has not.
  if (!wish.replica.empty()) return committed;
  const Json reply = await_execution(cluster, primary, kFilesRequest, first, wait);
  return std::clamp<Index>(field<Index>(reply, "changed_at"), 1, committed);
}

// A disk from before a restore, or one that `trust` left out, has another history under the same
// entry numbers.
bool is_vouched_for(const Json& source, const std::vector<Answer>& answers, bool checkpoint_only) {
  return std::ranges::all_of(answers, [&](const Answer& other) {
    if (!field<bool>(other.reply, "serving")) return true;
    if (field<GroupId>(source, "group") != field<GroupId>(other.reply, "group")) return false;
    return checkpoint_only || (field<bool>(source, "current") &&
                               field<Epoch>(source, "epoch") >= field<Epoch>(other.reply, "epoch"));
  });
}

// One that is cut off, or whose disk is stuck, shows no lag, but its checkpoint never gets newer.
bool can_write_checkpoint(const Json& reply) {
  return field<bool>(reply, "sound") && field<bool>(reply, "stores_the_log") &&
         field<double>(reply, "lag_ms") < kHopelessLagMilliseconds;
}

// A backup, so that the primary's clients are spared. Of two, the one that need not write a
// checkpoint, or else the one whose turn it is anyway.
Slot choose_source(const config::Group& group, const std::vector<Answer>& answers, Index wanted) {
  const auto rank = [&](const Answer& answer) {
    const auto lag = field<double>(answer.reply, "lag_ms");
    const auto checkpoint = field<Index>(answer.reply, "checkpoint");
    return std::tuple(checkpoint == 0, !can_write_checkpoint(answer.reply),
                      !field<bool>(answer.reply, "sound"), text(answer.reply, "role") != "backup",
                      lag >= kInStepMilliseconds, checkpoint < wanted,
                      checkpoint < wanted ? checkpoint : ~checkpoint);
  };
  const auto best = std::ranges::min_element(answers, {}, rank);
  if (!*best) throw Error("no replica of group \"{}\" answers", group.name);
  return best - answers.begin();
}

void add_folders(const Json& reply, view::Vouched& vouched) {
  vouched.data = reply.at("data");
  for (const auto& [path, folder] : reply.at("above").items()) {
    vouched.above[path] = {folder.at("mode"), folder.at("uid"), folder.at("gid")};
  }
}

}  // namespace

GroupReader::GroupReader(const std::string& config_file, const std::string& group)
    : GroupReader([=] { return std::make_shared<Cluster>(config_file, group); }, group) {}

GroupReader::GroupReader(Open open, const std::string& group)
    : open_(std::move(open)), cluster_(open_()) {
  group_ = cluster_->one_group(group).name;
  holder_ = std::jthread([this](const std::stop_token& stop) { keep_holding(stop); });
}

// A reader may outlive keys and members.
std::shared_ptr<const Cluster> GroupReader::cluster() {
  const std::lock_guard lock(cluster_mutex_);
  try {
    cluster_ = open_();
  } catch (const Error& error) {
    if (std::exchange(complaint_, error.what()) != complaint_) {
      report_warning("keeping the old configuration: {}", complaint_);
    }
  }
  return cluster_;
}

void GroupReader::send(Slot replica, ByteView request) {
  std::unique_ptr<link::Client>& link = links_.at(replica);
  if (!link) {
    const auto known = cluster();
    const config::Node& node = known->config().group(group_).replicas.at(replica);
    link = std::make_unique<link::Client>(
        known->keys(), node.address,
        link::Hello{link::Purpose::kTransfer, group_, "reader", node.name}, kDialTimeout);
  }
  link->send(request);
  link->flush();
}

Bytes GroupReader::receive(Slot replica) {
  return links_.at(replica)->receive(kAnswerTimeout);
}

void GroupReader::hang_up(Slot replica) {
  links_.at(replica).reset();
  ++hang_ups_.at(replica);
}

view::Vouched GroupReader::latest(const Wish& wish) {
  const Instant deadline = Clock::now() + wish.timeout;
  for (Instant progress = Clock::now();; std::this_thread::sleep_for(kPollInterval)) {
    try {
      return attempt(wish, deadline, progress);
    } catch (const Error&) {
      if (is_cancelled_ || Clock::now() > std::min(deadline, progress + kFailoverTime)) throw;
    }
  }
}

view::Vouched GroupReader::attempt(const Wish& wish, Instant deadline, Instant& progress) {
  const auto known = cluster();
  const config::Group& group = known->config().group(group_);
  view::Vouched vouched{.as_of = Clock::now()};
  const std::vector<Answer> answers = known->ask_replicas({&group}, kFilesRequest, wish.patience);
  const Wait wait = [&](const std::string& obstacle) {
    progress = Clock::now();
    if (is_cancelled_ || progress > deadline) throw Error("gave up waiting: {}", obstacle);
    std::this_thread::sleep_for(kPollInterval);
  };
  const Index wanted = find_least_entry(*known, group, answers, wish, wait);
  const config::Member source = wish.replica.empty()
                                    ? config::Member{group, choose_source(group, answers, wanted)}
                                    : known->config().replica(wish.replica);
  const auto ask = [&](const Json& request) { return known->ask(source, request, kDialTimeout); };
  Index requested = 0;
  for (;; wait(source.node().name + " is writing a checkpoint")) {
    const Json before = ask(kFilesRequest);
    if (!is_vouched_for(before, answers, wish.checkpoint_only)) {
      throw Error("{} does not follow the group's primary", source.node().name);
    }
    if (field<Index>(before, "checkpoint") < wanted) {
      if (wish.replica.empty() && !can_write_checkpoint(before) &&
          choose_source(group, known->ask_replicas({&group}, kFilesRequest, wish.patience),
                        wanted) != source.slot) {
        throw Error("{} cannot write a checkpoint", source.node().name);
      }
      if (requested < wanted) requested = field<Index>(ask({{"op", "checkpoint"}}), "index");
      continue;
    }
    vouched.fetched = hold_latest(source.slot);
    const Index held = vouched.fetched->origin().checkpoint.index;
    vouched.is_kept = std::bind_front(&GroupReader::is_still_held, this, source.slot, held,
                                      hang_ups_.at(source.slot).load());
    vouched.take_changes = [this, heard = Heard{field<GroupId>(before, "group"),
                                                field<Epoch>(before, "epoch"), held}]() mutable {
      return changes_since(heard);
    };
    // A commit that had begun before the hold does not know of it.
    const Json after = ask(kFilesRequest);
    const bool is_kept =
        !field<bool>(after, "committing") && field<Index>(after, "checkpoint") == held;
    if (is_kept && held >= wanted) break;
  }
  if (wish.with_folders) add_folders(known->ask(source, {{"op", "above"}}), vouched);
  return vouched;
}

// In another epoch, the same entry numbers may have another history.
std::optional<std::vector<volume::Inode>> GroupReader::changes_since(Heard& heard) try {
  const auto known = cluster();
  const config::Group& group = known->config().group(group_);
  const Json request = {{"op", "files"}, {"changed_after", heard.entry}};
  const std::vector<Answer> answers = known->ask_replicas({&group}, request);
  const Slot primary = find_primary(group, answers);
  const Instant deadline = Clock::now() + kPollInterval;
  const Json reply = await_execution(*known, {group, primary}, request, answers[primary].reply,
                                     [&](const std::string& obstacle) {
                                       if (Clock::now() > deadline) throw Error("{}", obstacle);
                                     });
  if (!reply.contains("changed") || field<GroupId>(reply, "group") != heard.group ||
      field<Epoch>(reply, "epoch") != heard.epoch) {
    return std::nullopt;
  }
  heard.entry = std::max(heard.entry, field<Index>(reply, "changed_at"));
  return field<std::vector<volume::Inode>>(reply, "changed");
} catch (const Error&) {
  return std::nullopt;  // latest() is more patient, and says what is wrong.
}

std::shared_ptr<volume::FetchedFiles> GroupReader::hold_latest(Slot replica) {
  const std::lock_guard lock(held_mutex_);
  volume::Fetcher::Origin origin = fetcher_.hold_latest(replica, held_at(replica));
  for (Held& held : held_) {
    auto fetched = held.fetched.lock();
    if (fetched && fetched->origin().replica == replica &&
        fetched->origin().checkpoint.identity() == origin.checkpoint.identity()) {
      held.last_read = Clock::now();
      return fetched;
    }
  }
  auto fetched = std::make_shared<volume::FetchedFiles>(fetcher_, std::move(origin));
  held_.push_back({fetched, 0, Clock::now()});
  return fetched;
}

// A hold ends with its link, and naming the checkpoint on another link does not bring it back.
bool GroupReader::is_still_held(Slot replica, Index checkpoint, uint64_t hang_ups) {
  if (hang_ups_.at(replica) != hang_ups) return false;
  const std::lock_guard lock(held_mutex_);
  const std::vector<Index> indices = held_at(replica);
  return std::ranges::count(indices, checkpoint) > 0 && fetcher_.hold(replica, indices) &&
         hang_ups_.at(replica) == hang_ups;
}

std::vector<Index> GroupReader::held_at(Slot replica) {
  const Instant now = Clock::now();
  std::erase_if(held_, [](const Held& held) { return held.fetched.expired(); });
  std::multimap<Instant, Index, std::greater<>> by_use;
  for (Held& held : held_) {
    const auto fetched = held.fetched.lock();
    if (!fetched || fetched->origin().replica != replica) continue;
    if (const uint64_t reads = fetched->reads(); std::exchange(held.reads, reads) != reads) {
      held.last_read = now;
    }
    if (now - held.last_read > kLongestIdleHold) continue;
    by_use.emplace(held.last_read, fetched->origin().checkpoint.index);
  }
  std::vector<Index> indices;
  for (const auto& [when, index] : by_use) indices.push_back(index);
  return indices;
}

// It also keeps the links alive. A replica that has gone is asked only now and then, since readers
// wait meanwhile.
void GroupReader::keep_holding(const std::stop_token& stop) {
  std::array<Instant, kReplicas> next_try{};
  std::condition_variable_any never;
  std::unique_lock lock(held_mutex_);
  while (!never.wait_for(lock, stop, kHoldInterval, [&] { return stop.stop_requested(); })) {
    for (Slot replica = 0; replica < kReplicas; ++replica) {
      const std::vector<Index> indices = held_at(replica);
      if (indices.empty()) {
        fetcher_.let_go(replica);
      } else if (Clock::now() >= next_try.at(replica) && !fetcher_.hold(replica, indices)) {
        next_try.at(replica) = Clock::now() + kAnswerTimeout;
      }
    }
  }
}

}  // namespace understudy::cli
