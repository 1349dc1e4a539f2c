#include "runtime/fs/reserves.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kLimit = 6400;
constexpr uint64_t kAccounts = 4;
constexpr uint64_t kLeftByAFiller = 534;  // Two thirds of an eighth.
constexpr Reserves::Account kShare{0};
constexpr Reserves::Account kOtherShare{1};
constexpr Reserves::Account kState{2};

class VolumeReserves : public testing::Test {
 protected:
  VolumeReserves() { reserves.set_limit(kLimit); }

  uint64_t write(Reserves::Account account, uint64_t wanted = UINT64_MAX) {
    const uint64_t written = std::min(wanted, reserves.room_of(account, used));
    reserves.grew(account, used, used + written);
    used += written;
    return written;
  }

  // A login makes a few files and removes them, while an upload takes all that it can.
  void expect_logins_for_ever() {
    for (int login = 0; login < 1000; ++login) {
      ASSERT_EQ(write(kState, 30), 30);
      ASSERT_EQ(write(kShare), 0);
      used -= 30;
      ASSERT_EQ(write(kShare), 0);
    }
  }

  Reserves reserves;
  uint64_t used = 0;
};

// Expected to fail: journal/bugs/each-full-folder-shrinks-the-reserve.md.
TEST_F(VolumeReserves, AnyNumberOfFullPartsLeaveRoomForAnother) {
  for (uint64_t part = 1; part < 10; ++part) write({.part = part, .is_data = true});
  const uint64_t written = write({.part = 10, .is_data = true}, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(written, 30), "written");
}

TEST_F(VolumeReserves, AFillerLeavesTheOthersTheirReserves) {
  EXPECT_EQ(write(kShare), kLimit - kLeftByAFiller);
  EXPECT_EQ(reserves.common_room(used), 0);
  expect_logins_for_ever();
}

TEST_F(VolumeReserves, TheyLastWhenTheLimitFallsBelowWhatIsStored) {
  write(kShare);
  reserves.set_limit(kLimit / 2);
  expect_logins_for_ever();
}

TEST_F(VolumeReserves, WhatAUserDeletesCanBeWrittenAgain) {
  write(kShare);
  write(kOtherShare);
  for (const Reserves::Account account : {kShare, kOtherShare}) {
    used -= 7;
    EXPECT_EQ(write(account), 7);
  }
  used = 0;
  EXPECT_EQ(write(kOtherShare), kLimit - kLeftByAFiller);
}

TEST_F(VolumeReserves, AnyNumberOfFillersLeaveRoomForOtherKinds) {
  for (uint64_t share = 10; share < 100; ++share) write({.folder = share, .is_data = true});
  for (uint64_t share = 10; share < 100; ++share) {
    write({.folder = share, .is_data = true, .is_roots = true});
  }
  EXPECT_EQ(write(kState, 20), 20);
}

TEST_F(VolumeReserves, AllOtherDataFoldersLeaveTheLastItsShare) {
  constexpr uint64_t kFolders = 10;
  reserves.set_data_folders(kFolders);
  for (uint64_t share = 1; share < kFolders; ++share) write({.folder = share, .is_data = true});
  EXPECT_GE(write({.folder = kFolders, .is_data = true}), kLimit / 8 / 8 / kFolders);
}

TEST_F(VolumeReserves, APartOfAFolderLeavesRoomForItsOtherParts) {
  write({.folder = 9, .part = 1});
  EXPECT_EQ(write({.folder = 9, .part = 2}, 25), 25);
  for (uint64_t part = 3; part < 100; ++part) write({.folder = 9, .part = part});
  EXPECT_EQ(used, kLimit - kLeftByAFiller);
}

TEST_F(VolumeReserves, TheLimitHoldsWhateverHappens) {
  std::mt19937 random(1);
  for (int step = 0; step < 100'000; ++step) {
    write({random() % kAccounts}, random() % 200);
    ASSERT_LE(used, kLimit);
    if (random() % 3 == 0) used -= std::min<uint64_t>(used, random() % 400);
  }
}

TEST_F(VolumeReserves, TheLimitHoldsWhileAccountsPayTheirOwnDebts) {
  std::mt19937 random(2);
  for (int step = 0; step < 100'000; ++step) {
    write({random() % kAccounts}, random() % 200);
    ASSERT_LE(used, kLimit);
    const uint64_t freed = std::min<uint64_t>(used, random() % 150);
    used -= freed;
    reserves.shrank({random() % kAccounts}, used + freed, used);
  }
}

}  // namespace
}  // namespace understudy::runtime::fs
