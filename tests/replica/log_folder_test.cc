#include "replica/process/log_folder.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <set>

#include "base/temporary_folder.h"

namespace understudy::replica {
namespace {

namespace fs = std::filesystem;

class LogFolderTest : public testing::Test {
 protected:
  LogFolderTest() {
    create_directories(state / "log/current");
    replace_file(state / "log/current/1.segment", bytes_of("entries"));
  }

  std::optional<Path> start(const std::optional<Path>& wanted = {}) const {
    return LogFolder(state, wanted).path();
  }

  std::string entries() const {
    return std::string(text_of(read_file(state / "log/current/1.segment")));
  }

  std::set<Path> listing() const { return {fs::recursive_directory_iterator(top), {}}; }

  void expect_refusal(const std::optional<Path>& wanted, std::string_view words) const {
    const std::set<Path> before = listing();
    try {
      start(wanted);
      ADD_FAILURE() << "not refused: " << words;
    } catch (const Error& error) {
      EXPECT_NE(std::string_view(error.what()).find(words), std::string::npos) << error.what();
    }
    EXPECT_EQ(listing(), before);
  }

  const TemporaryFolder scratch;
  const Path top = scratch.path();
  const Path state = top / "state";
  const Path fast = top / "fast";
};

TEST_F(LogFolderTest, MovesOutStaysMovesOnAndMovesBack) {
  EXPECT_FALSE(start());
  EXPECT_FALSE(start(state));
  EXPECT_EQ(start(fast / ""), fast);
  EXPECT_TRUE(exists(fast / "log/current/1.segment"));
  EXPECT_EQ(start(), fast);
  EXPECT_EQ(start(fast), fast);
  EXPECT_EQ(start(top / "faster"), top / "faster");
  EXPECT_TRUE(is_empty(fast));
  EXPECT_FALSE(start(state));
  EXPECT_TRUE(is_empty(top / "faster"));
  EXPECT_FALSE(is_symlink(state / "log"));
  EXPECT_EQ(entries(), "entries");
}

// As it is under systemd, once the unit names only the new one.
TEST_F(LogFolderTest, LeavesAFolderThatIsReadOnlyAndNamesIt) {
  // The mounts then go with this process, however it ends.
  if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0)
    GTEST_SKIP() << "needs root";
  start(fast);
  for (const auto& [from, to] : {std::pair{fast, top / "faster"}, {top / "faster", state}}) {
    ASSERT_EQ(mount(from.c_str(), from.c_str(), "", MS_BIND, nullptr), 0);
    ASSERT_EQ(mount("", from.c_str(), "", MS_BIND | MS_REMOUNT | MS_RDONLY, nullptr), 0);
    testing::internal::CaptureStderr();
    EXPECT_NO_THROW(start(to));
    const std::string said = testing::internal::GetCapturedStderr();
    EXPECT_NE(said.find(from.string() + " cannot be deleted"), std::string::npos) << said;
    umount2(from.c_str(), MNT_DETACH);
    EXPECT_EQ(start().value_or(state), to);
    EXPECT_EQ(entries(), "entries");
  }
}

TEST_F(LogFolderTest, ADeviceThatIsNotMountedIsRefusedUntilItsNewPlaceIsNamed) {
  start(fast);
  rename(fast, top / "elsewhere");
  create_directory(fast);
  for (const std::optional<Path>& wanted :
       {std::optional<Path>(), {fast}, {state}, {top / "new"}}) {
    expect_refusal(wanted, "does not hold it now");
  }
  EXPECT_THROW(LogFolder::find(state), Error);
  EXPECT_EQ(start(top / "elsewhere"), top / "elsewhere");
  EXPECT_EQ(entries(), "entries");
}

TEST_F(LogFolderTest, ALostLogIsGivenUpByDeletingTheLink) {
  start(fast);
  remove_all(fast);
  remove(state / "log");
  EXPECT_EQ(start(fast), fast);
  EXPECT_TRUE(is_empty(state / "log"));
}

TEST_F(LogFolderTest, AFolderThatHoldsAnythingElseIsRefused) {
  expect_refusal(top / "unmounted/a", "is no folder");
  expect_refusal(state / "log/inner", "lies in the state folder");
  expect_refusal(top, "is not empty");
  create_directory(top / "other");
  { const LogFolder taken(top / "other", fast); }
  expect_refusal(fast, "another state folder");
  start(top / "own");
  remove_all(top / "own");
  rename(fast, top / "own");
  expect_refusal({}, "another state folder's");
}

TEST_F(LogFolderTest, ACopyOfTheStateFolderCannotShareIt) {
  const LogFolder running(state, fast);
  copy(state, top / "copy", fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  EXPECT_THROW(LogFolder(top / "copy", {}), Error);
}

TEST_F(LogFolderTest, AMoveThatWasCutShortLeavesTheLatestLog) {
  start(fast);
  // Between the two renames.
  rename(state / "log", state / "log.new");
  create_directory(state / "log.old");
  EXPECT_EQ(start(), fast);
  EXPECT_FALSE(exists(state / "log.old"));
  // Amid the copy back.
  create_directories(state / "log.new/current");
  EXPECT_EQ(start(), fast);
  // Before the old folder was emptied, and the replica has gone on since.
  copy(fast, top / "stale", fs::copy_options::recursive);
  start(state);
  rename(top / "stale", fast);
  replace_file(fast / "log-spare", bytes_of(fast.string()));
  replace_file(state / "log/current/1.segment", bytes_of("later"));
  EXPECT_EQ(start(fast), fast);
  EXPECT_EQ(entries(), "later");
  EXPECT_FALSE(exists(fast / "log-spare"));
}

TEST_F(LogFolderTest, AStateFolderThatHasMovedTakesTheLogThatItIsGiven) {
  start(fast);
  rename(state, top / "moved");
  EXPECT_EQ(LogFolder(top / "moved", fast).path(), fast);
  EXPECT_EQ(LogFolder::find(top / "moved"), fast);
}

class KeptCopy : public LogFolderTest {
 protected:
  KeptCopy() {
    start(fast);
    const auto whole = fs::copy_options::recursive | fs::copy_options::copy_symlinks;
    copy(state, kept_state, whole);
    copy(fast, kept_log, whole);
    replace_file(state / "log/current/1.segment", bytes_of("later"));
  }

  void expect_both_logs() const {
    EXPECT_EQ(text_of(read_file(kept_log / "log/current/1.segment")), "entries");
    EXPECT_EQ(start(fast), fast);
    EXPECT_EQ(entries(), "later");
  }

  const Path kept_state = top / "kept-state";
  const Path kept_log = top / "kept-log";
};

TEST_F(KeptCopy, StartsOnItsOwnLog) {
  EXPECT_EQ(LogFolder(kept_state, kept_log).path(), kept_log);
  EXPECT_EQ(LogFolder::find(kept_state), kept_log);
  expect_refusal(kept_log, "another state folder");
  expect_both_logs();
}

TEST_F(KeptCopy, NeitherReadsNorMovesTheOriginalsLog) {
  EXPECT_THROW(LogFolder::hold(kept_state), Error);
  for (const std::optional<Path>& wanted :
       {std::optional<Path>(), {fast}, {kept_state}, {top / "new"}}) {
    EXPECT_THROW(LogFolder(kept_state, wanted), Error);
  }
  expect_both_logs();
}

TEST_F(KeptCopy, IsNotReplacedByTheOriginalsLog) {
  expect_refusal(kept_log, "one is a copy");
  expect_both_logs();
  start(state);
  expect_refusal(kept_log, "one is a copy");
}

TEST_F(KeptCopy, IsReadOnceItsLinkLeadsToItsLog) {
  remove(kept_state / "log");
  create_directory_symlink(kept_log / "log", kept_state / "log");
  EXPECT_TRUE(LogFolder::hold(kept_state));
}

}  // namespace
}  // namespace understudy::replica
