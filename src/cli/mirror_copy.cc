#include "cli/mirror_copy.h"

#include "base/estimate.h"
#include "base/report.h"
#include "cli/group_reader.h"
#include "cli/table.h"
#include "cli/wide_client.h"
#include "replica/process/lenders.h"

namespace understudy::cli {
namespace {

// So far may the other connections get ahead of the slowest: 128 MiB.
constexpr size_t kMostUntaken = 256;
constexpr Duration kProgressInterval = 30s;

link::Hello hello_to(const config::Member& replica) {
  return {link::Purpose::kTransfer, replica.group.name, "mirror", replica.node().name};
}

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

  if (!sink_) {
    if (std::exchange(may_have_unused_blocks_, false)) folder_.rounds().free_unused_blocks();
    folder_.keep_room();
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
  } catch (const SystemError&) {
    sink_.reset();
    may_have_unused_blocks_ = true;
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
  WideClient client(cluster.keys(), source.node().address, hello_to(source));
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
