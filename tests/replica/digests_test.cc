#include <gtest/gtest.h>

#include "replica/commit/agreement.h"

namespace understudy::replica {
namespace {

using Verdict = DigestBook::Verdict;

// Entry i has the digest 100 + i.
DigestBook book_through(Index last) {
  DigestBook book({1, 101});
  for (Index index = 2; index <= last; ++index) book.add_own({index, 100 + index});
  return book;
}

TEST(DigestBook, VerifiesALoggedDigestOnceItHasRunThatFar) {
  DigestBook book = book_through(2);
  book.add_logged({3, 103});
  EXPECT_EQ(book.verified(), 1U);
  EXPECT_EQ(book.compare({3, 103}), Verdict::kNotYetRun);
  book.add_own({3, 103});
  EXPECT_EQ(book.verified(), 3U);
  EXPECT_FALSE(book.diverged_at());
}

TEST(DigestBook, VerifiesNothingAfterAMismatch) {
  DigestBook book = book_through(5);
  book.add_logged({3, 999});
  book.add_logged({4, 104});
  EXPECT_EQ(book.diverged_at(), 3U);
  EXPECT_EQ(book.verified(), 1U);
}

TEST(DigestBook, KeepsItsLastVerifiedDigestForAnOverrule) {
  DigestBook book = book_through(5);
  book.add_logged({2, 102});
  book.add_logged({4, 999});
  book.overrule();
  EXPECT_EQ(book.at(book.verified()), (DigestAt{2, 102}));
}

TEST(DigestBook, AVerifiedDigestCoversOlderClaims) {
  DigestBook book = book_through(5);
  EXPECT_EQ(book.compare({2, 999}), Verdict::kDifferent);
  book.add_logged({4, 104});
  EXPECT_EQ(book.compare({2, 999}), Verdict::kSame);
  EXPECT_EQ(book.compare({4, 999}), Verdict::kDifferent);
}

TEST(Agreement, AReportAheadOfThePrimaryWaits) {
  DigestBook book = book_through(2);
  Agreement agreement;
  agreement.add(1, 2, {102, 103});
  agreement.compare(book);
  EXPECT_EQ(agreement.matched(), 2U);
  book.add_own({3, 103});
  agreement.compare(book);
  EXPECT_EQ(agreement.matched(), 3U);
}

TEST(Agreement, ADigestCountsOnceTwoReplicasHaveStoredIt) {
  Agreement agreement;
  EXPECT_EQ(agreement.on_two_disks(5), 0U);
  agreement.add(1, 2, {102, 103, 104});
  agreement.add(2, 2, {102});
  agreement.compare(book_through(5));
  EXPECT_EQ(agreement.on_two_disks(0), 2U);
  EXPECT_EQ(agreement.on_two_disks(3), 3U);
  EXPECT_EQ(agreement.on_two_disks(5), 4U);
}

TEST(Agreement, OnlyTwoEqualDissentsOutvote) {
  const DigestBook book = book_through(4);
  Agreement agreement;
  agreement.add(1, 2, {102, 7, 8});
  agreement.add(2, 2, {102, 9, 10});
  agreement.compare(book);
  EXPECT_EQ(agreement.matched(), 2U);
  EXPECT_FALSE(agreement.outvoted_at());

  agreement.add(2, 2, {102, 7});
  agreement.compare(book);
  EXPECT_EQ(agreement.outvoted_at(), 3U);
}

TEST(Agreement, ALostBackupsWaitingReportsReleaseNothing) {
  Agreement agreement;
  agreement.add(1, 2, {102});
  agreement.forget(1);
  agreement.compare(book_through(2));
  EXPECT_EQ(agreement.matched(), 0U);
}

}  // namespace
}  // namespace understudy::replica
