// Stands in for the disk under a SegmentLog, and so chooses which sectors each power loss keeps.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/temporary_folder.h"
#include "log/disk/segment_log.h"
#include "tests/simulation/world/disk.h"

namespace understudy::log::testing {
namespace {

constexpr uint64_t kSmallest = 16 * kKiB;
constexpr uint64_t kLargest = 64 * kKiB;

class PowerLoss : public ::testing::TestWithParam<uint64_t> {
 protected:
  struct Begun {
    PlacedFrame frame;
    SharedBytes sectors;
    Path path;
    simulation::DiskImage result;
  };

  PowerLoss() { start(); }

  void start() {
    Survey survey = survey_log(folder.path());
    EXPECT_EQ(survey.damage, "");
    std::vector<Base> entries;
    for (const CatalogEntry& entry : survey.catalog.entries()) entries.push_back(entry.base);
    EXPECT_EQ(entries, durable.recover().entries);
    EXPECT_EQ(survey.catalog.base(), durable.base);
    EXPECT_EQ(survey.catalog.note().bytes, durable.note);
    log.emplace(folder.path(), std::move(survey), kSmallest, kLargest);
  }

  void add_spare(bool in_haste, uint64_t size = kSmallest) const {
    const Survey survey = survey_log(folder.path());
    SegmentPool(folder.path(), survey.salt, kSmallest, kLargest, {}, survey.next_number)
        .create(size, in_haste);
  }

  Record any_record(const simulation::DiskImage& image) {
    if (image.entries.size() > random.between(2, 30)) {
      const std::vector<Base> bases = image.recover().entries;
      return Trim{random.one_in(2) ? bases.back() : bases.at(random.below(bases.size()))};
    }
    if (random.one_in(8)) return Note{random.bytes(20)};
    return entry_after(image, random.spread(0, 70'000));
  }

  Entry entry_after(const simulation::DiskImage& image, size_t size) {
    return {{1, image.last().index + 1}, SharedBytes(random.bytes(size))};
  }

  const simulation::DiskImage& latest() const {
    return begun.empty() ? durable : begun.back().result;
  }

  // In a small room, spares are deleted.
  void begin_a_few() {
    log->set_room(random.one_in(2) ? 512 * kKiB : 64 * kMiB);
    for (uint64_t left = random.spread(1, 8); left > 0; --left) begin(any_record(latest()));
  }

  // Leaves one or two writes under way.
  void begin(const Record& record) {
    simulation::DiskImage result = latest();
    const std::array records{record};
    while (begun.size() == 2 || !log->can_place(records)) finish_oldest();
    result.apply(records[0]);
    const PlacedFrame frame = log->place(records);
    const uint64_t file = log->segment_from(frame.start.sequence)->second.file.number;
    begun.push_back({frame, frame.content.sectors(), segment_path(folder.path(), file), result});
  }

  void finish_oldest() {
    const Begun& write = begun.front();
    write_at(write.frame.descriptor, write.sectors, write.frame.start.offset);
    log->became_durable(write.frame);
    durable = write.result;
    begun.pop_front();
  }

  // Returns the last write.
  Begun finish_and_stop() {
    Begun last = begun.back();
    while (!begun.empty()) finish_oldest();
    log.reset();
    return last;
  }

  bool notices_a_flip(const Begun& write, uint64_t at) {
    Bytes harmed = copy_of(ByteView(write.sectors));
    harmed.at(at) ^= 1U << random.below(8);
    const Fd file = open_file(write.path, O_WRONLY);
    write_at(file.get(), harmed, write.frame.start.offset);
    const bool is_noticed = !survey_log(folder.path()).damage.empty();
    write_at(file.get(), write.sectors, write.frame.start.offset);
    return is_noticed;
  }

  // None, all, all but one, only one, a first part, a last part, or any.
  std::vector<bool> any_subset(size_t count) {
    const uint64_t kind = random.below(7);
    const uint64_t mark = random.one_in(3) ? 0 : random.below(count);
    std::vector<bool> kept(count);
    for (size_t i = 0; i < count; ++i) {
      kept[i] =
          std::array{false, true, i != mark, i == mark, i<mark, i> mark, random.one_in(2)}.at(kind);
    }
    return kept;
  }

  // Returns whether all of it reached the disk. A longer file may get any size in between.
  bool store_part_of(const Begun& write) {
    const Fd file = open_file(write.path, O_WRONLY);
    const uint64_t start = write.frame.start.offset;
    const uint64_t old_size = std::filesystem::file_size(write.path);
    const uint64_t new_size = std::max(old_size, start + write.sectors.size());
    const std::vector<bool> kept = any_subset(write.sectors.size() / kSectorSize);
    for (size_t i = 0; i < kept.size(); ++i) {
      if (!kept[i]) continue;
      write_at(file.get(), ByteView(write.sectors).subspan(i * kSectorSize, kSectorSize),
               start + i * kSectorSize);
    }
    const uint64_t size =
        random.one_in(2) ? new_size : round_up_to_block(random.between(old_size, new_size));
    std::filesystem::resize_file(write.path, size);
    return size == new_size && std::ranges::count(kept, false) == 0;
  }

  void cut_power() {
    log.reset();
    bool is_unbroken = true;
    for (const Begun& write : std::exchange(begun, {})) {
      is_unbroken &= store_part_of(write);
      if (is_unbroken) durable = write.result;
    }
  }

  simulation::Random random{GetParam()};
  const TemporaryFolder folder;
  simulation::DiskImage durable;
  std::deque<Begun> begun;
  std::optional<SegmentLog> log;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLoss, ::testing::Values(1, 2));

TEST_P(PowerLoss, KeepsEveryFinishedWriteAndIsNeverDamage) {
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    begin_a_few();
    cut_power();
    if (random.one_in(8)) add_spare(true);
    start();
  }
}

TEST_P(PowerLoss, MayTearTwoLargeFrames) {
  int overlaps = 0;
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    log.reset();
    add_spare(random.one_in(2), 4 * kMiB);
    start();
    for (int i = 0; i < 4; ++i) begin(entry_after(latest(), random.between(300'000, 900'000)));
    overlaps += begun.size() == 2 ? 1 : 0;
    cut_power();
    start();
  }
  EXPECT_GT(overlaps, 0);
}

TEST_P(PowerLoss, HidesNoFlippedBitInTheLastFinishedWrite) {
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    begin_a_few();
    const Begun last = finish_and_stop();
    EXPECT_TRUE(notices_a_flip(last, random.below(last.sectors.size())));
    start();
  }
}

// Its write trims the segment before it, which is too large to keep. An earlier one is a spare.
TEST_P(PowerLoss, HidesNoFlippedBitInAFirstFrameWhosePredecessorIsDeleted) {
  const auto begin_with_a_spare_at_hand = [&](const Record& record) {
    finish_and_stop();
    add_spare(false);
    start();
    begin(record);
  };
  begin(entry_after(latest(), 15'000));
  begin_with_a_spare_at_hand(entry_after(latest(), 200'000));
  const Path too_large = begun.back().path;
  begin_with_a_spare_at_hand(Trim{latest().recover().entries.back()});
  const Begun last = finish_and_stop();
  ASSERT_EQ(last.frame.start.offset, 0);
  std::filesystem::remove(too_large);  // The pool may not have got round to it.
  for (uint64_t at = 0; at < last.sectors.size(); at += kSectorSize) {
    EXPECT_TRUE(notices_a_flip(last, at)) << at;
  }
}

}  // namespace
}  // namespace understudy::log::testing
