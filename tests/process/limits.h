// The four kinds of limit that a save can meet.
#pragma once

#include <gtest/gtest.h>

#include "tests/process/room.h"

namespace understudy::runtime {

inline void expect_the_same_from_the_checkpoint(Rig& rig) {
  const DigestAt end = rig.run().digest;
  rig.restart();
  EXPECT_EQ(rig.catch_up().digest, end);
}

inline void expect_the_same_from_each_checkpoint(Rig& rig, Index first) {
  EXPECT_EQ(Rig().follow_with_restores(rig, first), std::nullopt) << "restored from " << first;
}

// As `understudy exec`, in the data folder.
inline std::string shell(Rig& rig, const std::string& script, std::optional<Account> account = {}) {
  return run_job(
      rig,
      {.command = {"sh", "-c", script}, .directory = "/srv/share", .account = std::move(account)});
}

// UNDERSTUDY_SEEDS asks for more.
inline int seeds(int usual) {
  const char* wanted = std::getenv("UNDERSTUDY_SEEDS");
  return wanted != nullptr ? std::stoi(wanted) : usual;
}

enum class Limit : uint8_t { kVolume, kDisks, kUser, kFolder };

// Each lets Alice store about 16 MiB in `home`.
class SavingAtALimit : public testing::TestWithParam<Limit> {
 protected:
  void start(std::vector<std::string> steps) {
    steps.insert(steps.begin(), "os.mkdir('home'), os.chdir('home'), libc.setfsuid(ALICE)");
    start_on_small_volume(rig, GetParam() == Limit::kVolume ? 16 * kMiB : kGiB, std::move(steps));
    take_steps(rig);
    if (GetParam() == Limit::kDisks)
      rig.run({VolumeRoom{.on_every_disk = 16 * kMiB, .on_two_disks = 16 * kMiB}});
    if (GetParam() == Limit::kUser) limit_each_user(rig, 16 * kMiB);
    if (GetParam() == Limit::kFolder)
      built_in(rig, {"quota", "folder", "/srv/share/home", "4096", "same"});
    rig.settle();
  }

  static bool is_quota() { return GetParam() >= Limit::kUser; }

  void let_minutes_pass(int minutes) {
    for (int i = 0; i < minutes; ++i) rig.let_pass(61s), rig.run();
  }

  Rig rig;
};

}  // namespace understudy::runtime
