#include "cli/mirror_copy.h"

#include "base/estimate.h"
#include "base/report.h"
#include "cli/group_reader.h"
#include "cli/table.h"
#include "link/transport/link.h"
#include "replica/process/lenders.h"

namespace understudy::cli {
namespace {

// 1 Gbit/s needs 10 MB under way at 80 ms. Linux gives one connection a few, and after a loss its
// window grows by only one segment in each round trip. journal/far-copy.md has the trials.
constexpr size_t kConnections = 32;
constexpr size_t kAskedOfEach = 2;
// So far may the other connections get ahead of the slowest: 128 MiB.
constexpr size_t kMostUntaken = 256;
// A source that gives way to its commits still answers sooner.
constexpr Duration kLongestSilence = 30s;
constexpr Duration kProgressInterval = 30s;

link::Hello hello_to(const config::Member& replica) {
  return {link::Purpose::kTransfer, replica.group.name, "mirror", replica.node().name};
}

// Each connection takes the next request when it has room, so one that has met a loss gets fewer.
// Answers are given in the order of the requests.
class WideClient {
 public:
  WideClient(const link::Keys& keys, const config::Member& source)
      : hub_(loop_, keys), name_(source.node().name) {
    for (Way& way : ways_) {
      way.dialer = link::Dialer(hub_, source.node().address, hello_to(source),
                                {.message = [&way, this](ByteView message) { take(way, message); },
                                 .down = [this](const std::string& reason) { failure_ = reason; }});
    }
    wait_until([&] { return std::ranges::all_of(ways_, &link::Dialer::up, &Way::dialer); });
  }

  void send(Bytes request) { unsent_.push_back(std::move(request)); }

  Bytes receive() {
    wait_until([&] { return answers_.contains(received_); });
    return std::move(answers_.extract(received_++).mapped());
  }

 private:
  struct Way {
    std::deque<size_t> asked;
    link::Dialer dialer;
  };

  void take(Way& way, ByteView answer) {
    if (way.asked.empty()) throw DecodeError("an answer came unasked");
    answers_[way.asked.front()] = copy_of(answer);
    way.asked.pop_front();
  }

  void deal() {
    for (; !unsent_.empty(); unsent_.pop_front()) {
      Way& way =
          *std::ranges::min_element(ways_, {}, [](const Way& each) { return each.asked.size(); });
      if (way.asked.size() == kAskedOfEach) return;
      way.asked.push_back(sent_++);
      way.dialer.send_bytes(unsent_.front());
    }
  }

  void wait_until(const std::function<bool()>& is_done) {
    for (const Instant deadline = Clock::now() + kLongestSilence;;) {
      deal();
      hub_.flush(Clock::now());
      if (!failure_.empty()) throw Error("\"{}\": {}", name_, failure_);
      if (is_done()) return;
      if (Clock::now() >= deadline) throw Error("\"{}\" does not answer", name_);
      loop_.wait(std::min(deadline, hub_.deadline()));
    }
  }

  EventLoop loop_;
  link::Hub hub_;
  std::string name_;
  std::string failure_;
  std::deque<Bytes> unsent_;
  std::map<size_t, Bytes> answers_;
  std::array<Way, kConnections> ways_;
  size_t sent_ = 0;
  size_t received_ = 0;
};

}  // namespace

volume::Lender replicas_as_lender(const Cluster& cluster, const config::Group& group) {
  std::vector<replica::PeerLender> lenders;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const config::Member replica{group, slot};
    lenders.push_back(replica::lender_at(cluster.keys(), replica.node(), hello_to(replica)));
  }
  return replica::as_one_lender(std::move(lenders));
}

MirrorCopy::Outcome MirrorCopy::take_round(const std::shared_ptr<const Cluster>& cluster,
                                           const config::Group& group, Duration timeout) {
  GroupReader reader([cluster] { return cluster; }, group.name);
  const view::Vouched fresh = reader.latest({.timeout = timeout, .patience = kFarPatience});
  const Duration time =
      std::chrono::system_clock::now().time_since_epoch() - (Clock::now() - fresh.as_of);
  const auto& [checkpoint, slot] = fresh.fetched->origin();
  require_own_group(checkpoint);

  if (!sink_ || !sink_->can_go_on()) {
    sink_.emplace(folder_.volume());
    sink_->leave_alone(folder_.rounds().blocks());
    sink_->keep_in_flight(kMostUntaken);
  }
  sink_->restart();
  sink_->insist_on(checkpoint.index);
  // A block that no replica has must not keep all other files from being copied.
  sink_->get_past_damage(
      {replicas_as_lender(*cluster, group)},
      std::exchange(has_met_damage_, false) ? volume::OnDamage::kSkip : volume::OnDamage::kThrow);
  try {
    fetch(*cluster, {group, slot});
  } catch (const volume::Damaged&) {
    has_met_damage_ = true;
    throw;
  }
  const volume::TransferProgress progress = sink_->progress();
  const GroupId id = require_own_group({.note = sink_->committed().note});
  sink_.reset();
  if (progress.lost > 0) {
    has_met_damage_ = true;
    report_warning("{} blocks are damaged on every replica, so this round lacks them",
                   progress.lost);
  }
  return {folder_.rounds().add(time, id), group.replicas.at(slot).name, progress.fetched};
}

GroupId MirrorCopy::require_own_group(const volume::Checkpoint& offered) const {
  const GroupId id = replica::decode_note<replica::CheckpointNote>(offered.note).group;
  const std::vector<volume::Round>& rounds = folder_.rounds().all();
  if (adopts_ || rounds.empty() || rounds.back().group == id) return id;
  throw OtherGroup(
      "the replicas now hold another group than the one in this copy, as after `init` or "
      "`promote`, so the copy stays as it is. If the new one is right, run the mirror once with "
      "--adopt");
}

void MirrorCopy::fetch(const Cluster& cluster, const config::Member& source) {
  WideClient client(cluster.keys(), source);
  const Estimate estimate(sink_->progress().fetched);
  for (Instant told = Clock::now(); !sink_->done();) {
    while (std::optional<Bytes> request = sink_->next_request()) client.send(*std::move(request));
    sink_->receive(client.receive());
    if (Clock::now() - told < kProgressInterval) continue;
    told = Clock::now();
    const volume::TransferProgress progress = sink_->progress();
    report_info("copied {} of at most {}{}", format_bytes(progress.fetched),
                format_bytes(progress.whole),
                time_left(estimate.left(progress.fetched, progress.whole)));
  }
}

}  // namespace understudy::cli
