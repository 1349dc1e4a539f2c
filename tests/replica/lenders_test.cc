#include "replica/process/lenders.h"

#include <gtest/gtest.h>

#include <thread>

namespace understudy::replica {
namespace {

using volume::Holding;
using volume::Loan;

Bytes stuck(ByteView, const std::stop_token& stop) {
  while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
  throw Error("stopped");
}

PeerLender giving(const std::vector<Loan>& loans, Duration delay = {}) {
  return [=](ByteView, const std::stop_token& stop) {
    std::this_thread::sleep_for(delay);
    if (stop.stop_requested()) throw Error("stopped");
    return encode(volume::Answer(volume::Loans{loans}));
  };
}

TEST(Lenders, OneThatIsStuckDelaysNothingThatOthersHave) {
  const Loan sound{Holding::kSound, {1}};
  const Loan damaged{Holding::kDamaged};
  const volume::Lender all =
      as_one_lender({stuck, giving({sound, damaged}), giving({damaged, sound}, 50ms)});
  const std::vector<Loan> loans = volume::ask(all, {.blocks = {{}, {}}});
  ASSERT_EQ(loans.size(), 2);
  for (const Loan& loan : loans) EXPECT_EQ(loan.block, sound.block);
}

}  // namespace
}  // namespace understudy::replica
