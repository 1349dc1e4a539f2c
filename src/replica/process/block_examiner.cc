#include "replica/process/block_examiner.h"

#include "replica/process/lenders.h"
#include "volume/transfer.h"

namespace understudy::replica {
namespace {

// About those for which no cure is known yet.
void ask(const volume::Lender& lender, Slot slot, std::span<BlockFinding> findings,
         bool everywhere) {
  while (!findings.empty()) {
    volume::Borrow request{.may_have_moved = everywhere};
    std::vector<BlockFinding*> asked;
    for (; !findings.empty() && asked.size() < volume::kMostBlocksPerFetch;
         findings = findings.subspan(1)) {
      if (findings.front().is_curable) continue;
      const auto& [place, hash] = asked.emplace_back(&findings.front())->block;
      request.blocks.push_back({volume::kFiles, place, {.hash = hash, .height = place.height}});
    }
    if (asked.empty()) return;
    const std::vector<volume::Loan> loans = volume::ask(lender, request);
    for (size_t i = 0; i < loans.size(); ++i) {
      const bool is_damaged = loans[i].holding == volume::Holding::kDamaged;
      (is_damaged ? asked[i]->is_damaged_at.at(slot) : asked[i]->is_curable) = true;
    }
  }
}

}  // namespace

void BlockExaminer::examine(const Membership& membership, std::vector<volume::BlockName> blocks,
                            bool everywhere) {
  std::vector<BlockFinding> findings(blocks.size());
  for (size_t i = 0; i < blocks.size(); ++i) findings[i].block = blocks[i];
  std::vector<Slot> peers;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot != membership.slot && core_.node().peer(slot).connected) peers.push_back(slot);
  }
  thread_ = std::jthread([=, this](const std::stop_token& stop) mutable {
    ask([this](ByteView request) { return volume::Source(volume_).answer(request); },
        membership.slot, findings, everywhere);
    // With a checkpoint that cannot be read at all, any other is better.
    for (BlockFinding& one : findings) one.is_curable = !one.is_damaged_at.at(membership.slot);
    for (const Slot peer : peers)
      ask(peer_as_lender(membership, peer, stop), peer, findings, everywhere);
    loop_.post([this, findings] { core_.blocks_examined(findings); });
  });
}

}  // namespace understudy::replica
