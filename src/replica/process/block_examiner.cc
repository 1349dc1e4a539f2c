#include "replica/process/block_examiner.h"

#include "replica/process/lenders.h"
#include "volume/transfer.h"

namespace understudy::replica {
namespace {

bool promises_cure(const volume::Loan& loan) {
  return loan.holding != volume::Holding::kDamaged;
}

// About those for which no cure is known yet. Each lender is the replica in that slot.
void ask(std::span<const PeerLender> lenders, std::span<const Slot> slots,
         std::span<BlockFinding> findings, bool everywhere, const std::stop_token& stop) {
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
    const auto answers = ask_at_once(lenders, request, promises_cure, stop);
    for (size_t lender = 0; lender < answers.size(); ++lender) {
      for (size_t i = 0; i < answers[lender].size(); ++i) {
        (promises_cure(answers[lender][i]) ? asked[i]->is_curable
                                           : asked[i]->is_damaged_at.at(slots[lender])) = true;
      }
    }
  }
}

}  // namespace

void BlockExaminer::examine(const Membership& membership, std::vector<volume::BlockName> blocks,
                            bool everywhere) {
  std::vector<BlockFinding> findings(blocks.size());
  for (size_t i = 0; i < blocks.size(); ++i) findings[i].block = blocks[i];
  const Slot own = membership.slot;
  std::vector<Slot> peers;
  std::vector<PeerLender> lenders;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == own || !core_.node().peer(slot).connected) continue;
    peers.push_back(slot);
    lenders.push_back(peer_as_lender(membership, slot));
  }
  thread_ = std::jthread([=, this](const std::stop_token& stop) mutable {
    const PeerLender itself = [this](ByteView request, const std::stop_token&) {
      return volume::Source(volume_).answer(request);
    };
    ask({&itself, 1}, {&own, 1}, findings, everywhere, stop);
    // With a disk that cannot be read at all, any other checkpoint is better.
    for (BlockFinding& one : findings) one.is_curable = !one.is_damaged_at.at(own);
    ask(lenders, peers, findings, everywhere, stop);
    loop_.post([this, findings] { core_.blocks_examined(findings); });
  });
}

}  // namespace understudy::replica
