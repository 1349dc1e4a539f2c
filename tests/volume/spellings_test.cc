// Which stored files belong in a folder that is new in `data`.
#include "volume/spellings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/volume/support.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> moves(const Spellings& spellings, const std::vector<Newcomer>& newcomers,
                               std::vector<std::string> data = {}) {
  for (const Newcomer& newcomer : newcomers) data.push_back(newcomer.folder);
  std::vector<std::string> shown;
  for (const Respelling& each : plan_respellings(spellings, newcomers, data)) {
    shown.push_back(each.from + " > " + each.to.folder);
  }
  return shown;
}

TEST(Spellings, FilesGoToTheSamePlaceOrIntoItOrOutOfIt) {
  const Spellings known{{"/link", {"/disk/db"}}};
  EXPECT_THAT(moves(known, {{"/other", "/disk/db"}}), ElementsAre("/link > /other"));
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}), ElementsAre("/link > /disk/db"));
  EXPECT_THAT(moves(known, {{"/in", "/disk/db/in"}}), ElementsAre("/link/in > /in"));
  EXPECT_THAT(moves(known, {{"/disk/db", "/moved/db"}}), ElementsAre("/link > /disk/db"));
  EXPECT_THAT(moves(known, {{"/disk/db2", "/disk/db2"}}), IsEmpty());
}

TEST(Spellings, TheLatestPlaceThatIsWantedGetsThem) {
  const Spellings known{{"/link", {"/link", "/second", "/first"}}};
  EXPECT_THAT(moves(known, {{"/first", "/first"}}), ElementsAre("/link > /first"));
  EXPECT_THAT(moves(known, {{"/first", "/first"}, {"/second", "/second"}}),
              ElementsAre("/link > /second"));
}

TEST(Spellings, TheFolderThatWasServedLastWins) {
  Spellings known{{"/disk", {"/disk"}}, {"/link", {"/disk"}}};
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}), ElementsAre("/disk > /disk"));
  note_spelling(known, {"/link"});
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}), ElementsAre("/link > /disk"));
  note_spelling(known, {"/in", {"/disk/in"}});
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}), ElementsAre("/link > /disk", "/in > /disk/in"));
}

TEST(Spellings, FoldersThatWereServedTogetherStayApart) {
  Spellings known{{"/link", {"/first", "/earliest"}}};
  note_served(known, {{"/first", {"/first"}}, {"/link", {"/second"}}});
  note_served(known, {{"/link", {"/second"}}});
  EXPECT_THAT(moves(known, {{"/first", "/first"}}), ElementsAre("/first > /first"));
  EXPECT_THAT(moves(known, {{"/earliest", "/earliest"}}), ElementsAre("/link > /earliest"));
}

TEST(Spellings, NothingIsTakenFromAFolderInData) {
  const Spellings known{{"/link", {"/disk"}}};
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}, {"/link/"}), IsEmpty());
  EXPECT_THAT(moves(known, {{"/disk", "/disk"}}, {"/link/in"}), IsEmpty());
  EXPECT_THAT(moves(known, {{"/disk/out", "/disk/out"}}, {"/link/in"}),
              ElementsAre("/link/out > /disk/out"));
}

TEST(Spellings, TheRecordKeepsTheLatestAndIsInImages) {
  Spellings known;
  for (int folder = 0; folder < 100; ++folder) {
    for (int place = 0; place < 100; ++place) {
      note_spelling(known, {fmt::format("/{}", folder), {fmt::format("/{:0200}", place)}});
    }
  }
  Volume volume(blank_disk());
  ASSERT_EQ(record_spellings(volume.files(), known), 0);
  const auto image = std::make_shared<SimulatedDisk>();
  clone(volume.files(), {"/"}, image, 1, {});
  const Spellings kept = recorded_spellings(CommittedFiles(image).files());
  ASSERT_GT(kept.size(), 10);
  EXPECT_EQ(kept.front().folder, "/99");
  EXPECT_EQ(kept.front().places.front(), fmt::format("/{:0200}", 99));
}

}  // namespace
}  // namespace understudy::volume
