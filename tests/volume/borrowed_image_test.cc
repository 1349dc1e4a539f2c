// A volume commits its own files with the attachments of a peer's checkpoint.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "tests/volume/support.h"

namespace understudy::volume {
namespace {

// Two replicas that make the same changes.
struct Pair {
  explicit Pair(uint64_t seed) : maker(seed), borrower(seed) {}

  std::shared_ptr<Draft> cut_after(int changes) {
    Model(maker.model).change(borrower.volume->files(), changes);
    maker.advance(changes);
    const Committed made = read_committed(maker.disk).value();
    return borrower.volume->cut(made.index, made.note);
  }

  void borrow(
      Draft& draft, const std::function<void()>& between = [] {}) const {
    Sink sink(borrower.disk, draft.lend_attachments());
    transfer(maker.disk, sink, between);
    draft.take_attachments(sink.attachments());
    draft.commit();
  }

  Replica maker;
  Replica borrower;
};

TEST(BorrowedImage, AlternatesWithOwnImagesAndAttemptsThatAreGivenUp) {
  Pair pair(1);
  for (int round = 0; round < 10 && !HasFailure(); ++round) {
    pair.borrow(*pair.cut_after(50));
    expect_stored(pair.borrower.disk->clone(), pair.maker.model);
    const auto hang_up = [answers = 0]() mutable {
      if (++answers == 9) throw Error("gone");
    };
    EXPECT_THROW(pair.borrow(*pair.cut_after(50), hang_up), Error);
    Model(pair.maker.model).checkpoint(*pair.borrower.volume);
    pair.maker.advance(0);
    expect_stored(pair.borrower.disk->clone(), pair.maker.model);
  }
}

TEST(BorrowedImage, IsRefusedIfTheFilesOrTheEntryDiffer) {
  Pair later(1);
  const auto draft = later.cut_after(50);
  later.maker.advance(0);
  EXPECT_THROW(later.borrow(*draft), DecodeError);
  Pair different(1);
  different.borrower.volume->files().create(kRootInode, "extra", {.mode = S_IFREG}, {});
  EXPECT_THROW(different.borrow(*different.cut_after(0)), DecodeError);
}

TEST(BorrowedImage, SurvivesPowerLossAtEveryStep) {
  std::mt19937_64 random(1);
  uint64_t steps = 0;
  for (bool finished = false; !finished && !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    Pair pair(5);
    pair.borrow(*pair.cut_after(40));
    const Model old_model = pair.maker.model;
    const auto disk = pair.borrower.disk;
    try {
      const auto draft = pair.cut_after(40);
      disk->fail_after(steps);
      pair.borrow(*draft);
      finished = true;
    } catch (const SystemError&) {
    }
    pair.borrower.volume.reset();
    disk->lose_power(random);
    const bool is_new = finished || read_committed(disk)->index == pair.maker.model.index();
    expect_stored(disk, is_new ? pair.maker.model : old_model);
  }
  EXPECT_GT(steps, 10);
}

TEST(BorrowedImage, TheOldOnesSpaceIsNotGivenBackBeforeTheCommit) {
  Pair pair(1);
  for (const auto& [replica, index] : {std::pair{&pair.borrower, 1}, {&pair.maker, 2}}) {
    const auto draft = replica->volume->cut(index, {});
    draft->attach(0, 0, Bytes(24 * kMiB, index));
    draft->write();
    draft->commit();
  }
  Volume& volume = *pair.borrower.volume;
  for (int tick = 0; tick < 120; ++tick) volume.write_back();
  const auto draft = volume.cut(2, {});
  Sink sink(pair.borrower.disk, draft->lend_attachments());
  transfer(pair.maker.disk, sink, [] {});
  draft->take_attachments(sink.attachments());
  ASSERT_NO_THROW(verify(pair.borrower.disk->clone()));
  volume.write_back();
  EXPECT_NO_THROW(verify(pair.borrower.disk->clone())) << "after one tick";
}

TEST(BorrowedImage, ItsSpaceIsNotGivenBackWhileItArrives) {
  Pair pair(1);
  const auto checkpoint = [](Replica& replica, Index index, size_t bytes) {
    const auto draft = replica.volume->cut(index, {});
    draft->attach(0, 0, Bytes(bytes, index));
    draft->write();
    draft->commit();
  };
  checkpoint(pair.borrower, 1, 32 * kMiB);
  checkpoint(pair.borrower, 2, 0);
  checkpoint(pair.maker, 3, 24 * kMiB);
  int answers = 0;
  pair.borrow(*pair.borrower.volume->cut(3, {}), [&] {
    if (++answers != 52) return;
    for (int i = 0; i < 120; ++i) pair.borrower.volume->write_back();
  });
  EXPECT_NO_THROW(verify(pair.borrower.disk->clone()));
}

}  // namespace
}  // namespace understudy::volume
