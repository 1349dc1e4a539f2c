#include "cli/mirror_copy.h"

#include "base/estimate.h"
#include "base/report.h"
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

GroupId group_in(const Bytes& note) {
  return replica::decode_note<replica::CheckpointNote>(note).group;
}

void fetch(volume::Sink& sink, const Cluster& cluster, const config::Member& source) {
  WideClient client(cluster.keys(), source.node().address, hello_to(source));
  const Estimate estimate(sink.progress().fetched);
  for (Instant told = Clock::now(); !sink.done();) {
    while (std::optional<Bytes> request = sink.next_request()) client.send(*std::move(request));
    sink.receive(client.receive());
    if (Clock::now() - told < kProgressInterval) continue;
    told = Clock::now();
    const volume::TransferProgress progress = sink.progress();
    report_info("copied {} of at most {}{}", format_bytes(progress.fetched),
                format_bytes(progress.whole),
                time_left(estimate.left(progress.fetched, progress.whole)));
  }
}

}  // namespace

Duration real_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

volume::Lender replicas_as_lender(const Cluster& cluster, const config::Group& group) {
  std::vector<replica::PeerLender> lenders;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const config::Member replica{group, slot};
    lenders.push_back(replica::lender_at(cluster.keys(), replica.node(), hello_to(replica)));
  }
  return replica::as_one_lender(std::move(lenders));
}

// A block that is bad in one checkpoint may be in no other, if it was written since they were cut.
// So each other replica cuts one, and gives the round. Only a block that none of them has is
// skipped, since it must not keep all other files from being copied.
MirrorCopy::Outcome MirrorCopy::take_round(const std::shared_ptr<const Cluster>& cluster,
                                           const config::Group& group, Duration timeout) {
  GroupReader reader([cluster] { return cluster; }, group.name);
  const auto take = [&](const std::string& replica, volume::OnDamage on_loss) {
    return take_from(reader, {.replica = replica, .timeout = timeout, .patience = kFarPatience},
                     *cluster, group, on_loss);
  };
  source_.clear();
  try {
    return take("", volume::OnDamage::kThrow);
  } catch (const volume::Damaged&) {
    if (source_.empty()) throw;  // The damage is this folder's.
  }
  report_warning("the checkpoint of {} has a damaged block, so the others are asked", source_);
  for (const std::string first = source_; const config::Node& node : group.replicas) {
    try {
      if (node.name != first) return take(node.name, volume::OnDamage::kThrow);
    } catch (const OtherGroup&) {
      throw;
    } catch (const Error& error) {
      report_warning("{} gives no whole round either: {}", node.name, error.what());
    }
  }
  return take("", volume::OnDamage::kSkip);
}

MirrorCopy::Outcome MirrorCopy::take_from(GroupReader& reader, const GroupReader::Wish& wish,
                                          const Cluster& cluster, const config::Group& group,
                                          volume::OnDamage on_loss) {
  const view::Vouched fresh = reader.latest(wish);
  const Duration time = real_time() - (Clock::now() - fresh.as_of);
  const auto& [checkpoint, slot] = fresh.fetched->origin();
  require_own_group(group_in(checkpoint.note));

  volume::FarCopy& copy = folder_.copy();
  const volume::Lender lender = replicas_as_lender(cluster, group);
  volume::Sink& sink = copy.begin_transfer(lender, on_loss, real_time());
  folder_.keep_room();
  sink.keep_in_flight(kMostUntaken);
  sink.insist_on(checkpoint.index);
  source_ = group.replicas.at(slot).name;
  fetch(sink, cluster, {group, slot});
  const uint64_t bytes = sink.progress().fetched;
  const GroupId id = group_in(sink.committed().note);
  require_own_group(id);
  return {copy.add_round(time, id), source_, bytes};
}

void MirrorCopy::require_own_group(GroupId id) const {
  const std::optional<volume::Round> newest = folder_.copy().newest();
  if (adopts_ || !newest || newest->group == id) return;
  throw OtherGroup(
      "the replicas now hold another group than the one in this copy, as after `init` or "
      "`promote`, so the copy stays as it is. If the new one is right, run the mirror once with "
      "--adopt");
}

}  // namespace understudy::cli
