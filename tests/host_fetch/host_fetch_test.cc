#include <gmock/gmock.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <thread>

#include "base/codec.h"
#include "base/temporary_folder.h"
#include "runtime/channel/host_questions.h"
#include "runtime/driver/host_fetch.h"
#include "runtime/driver/host_recheck.h"

namespace understudy::runtime {
namespace {

namespace filesystem = std::filesystem;

class HostFetch : public testing::Test {
 protected:
  HostFetch() {
    filesystem::create_directory(folder_ / "state");
    replace_file(folder_ / "state/log", bytes_of("secret"));
    replace_file(folder_ / "key", bytes_of("secret"));
    policy_.hidden = {folder_ / "key", folder_ / "state"};
  }

  template <class Answer>
  Answer ask(const HostQuestion& question) {
    const Bytes answer = answer_host_request(encode(question), policy_);
    EXPECT_LE(answer.size(), kMostHostAnswer);
    EXPECT_THAT(std::string(text_of(answer)), testing::Not(testing::HasSubstr("secret")));
    return decode<Answer>(answer);
  }

  WalkAnswer walk(const Path& path) { return ask<WalkAnswer>(WalkQuestion{folder_ / path, true}); }
  Piece piece(const Path& path, uint64_t offset) {
    return ask<Piece>(PieceQuestion{folder_ / path, offset});
  }

  const TemporaryFolder temporary_;
  const Path folder_ = temporary_.path();
  HostPolicy policy_;
};

TEST_F(HostFetch, OneAnswerCoversTheLinksAndTheFirstPiece) {
  filesystem::create_directories(folder_ / "real/deep");
  filesystem::create_symlink("real/deep", folder_ / "link");
  replace_file(folder_ / "real/file", bytes_of("text"));

  const WalkAnswer answer = walk("link/../file");
  std::vector<std::string> paths;
  for (const WalkStep& step : answer.steps) paths.push_back(step.path);
  EXPECT_THAT(paths, testing::IsSupersetOf<std::string>({"/", folder_, folder_ / "link"}));
  EXPECT_EQ(paths.back(), folder_ / "real/file");
  ASSERT_TRUE(answer.content);
  EXPECT_EQ(text_of(answer.content->bytes), "text");
}

// Runs `work` in a new process, which has seen no mounts, and has a namespace of its own for them.
void expect_with_own_mounts(const Path& folder, const std::function<bool()>& work) {
  if (geteuid() != 0) GTEST_SKIP();
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run = [&] {
    must(unshare(CLONE_NEWNS), "unshare");
    must(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
    const bool holds = work();
    filesystem::remove_all(folder);
    _exit(holds ? 0 : 1);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

void bind(const Path& source, const Path& point) {
  for (const Path& folder : {source, point}) filesystem::create_directories(folder);
  must(mount(source.c_str(), point.c_str(), nullptr, MS_BIND, nullptr), "mount");
}

TEST_F(HostFetch, APartOfAnyReplicasStateThatIsMountedElsewhereIsHidden) {
  expect_with_own_mounts(folder_, [&] {
    filesystem::create_directory(folder_ / "other");
    replace_file(folder_ / "other" / kStateMarker, {});
    std::vector<int> errors;
    for (const char* source : {"state/volume", "other/log", "other/log/deep", "plain/log"}) {
      bind(folder_ / source, folder_ / "shown");
      errors.push_back(walk("shown").steps.back().error);
      must(umount((folder_ / "shown").c_str()), "umount");
    }
    return errors == std::vector{EACCES, EACCES, EACCES, 0};
  });
}

class Recheck : public HostFetch {
 protected:
  Recheck() { replace_file(folder_ / "file", bytes_of("text")); }

  Sighting look(const Path& name, Duration later = {}) {
    const WalkAnswer answer = walk(name);
    return {answer.observer, answer.steps.back().facts.identity, answer.time + later, later};
  }

  std::vector<RecheckAnswer::News> news(const Path& name, const Sighting& seen) {
    return ask<RecheckAnswer>(RecheckQuestion{{{folder_ / name, seen}}}).news;
  }
};

TEST_F(Recheck, FindsWhatWasReplacedAddedOrRemoved) {
  const Sighting file = look("file", 1h);
  const Sighting missing = look("missing", 1h);
  EXPECT_THAT(news("file", file), testing::IsEmpty());
  EXPECT_THAT(news("missing", missing), testing::IsEmpty());
  filesystem::rename(folder_ / "file", folder_ / "missing");
  EXPECT_TRUE(news("file", file).at(0).changed);
  EXPECT_TRUE(news("missing", missing).at(0).changed);
  replace_file(folder_ / "file", bytes_of("text"));
  EXPECT_TRUE(news("file", file).at(0).changed);
}

TEST_F(Recheck, AnotherHostsFileIsFetchedAgainWhateverTheTimes) {
  const Duration now = look("file").time;
  for (const Sighting& seen : {Sighting{1, 1, now + 1h, 1h}, Sighting{1, 1, now - 1h, 1h},
                               Sighting{1, 1, now + 1h, 0s}, Sighting{1, 0, now + 1h, 1h}}) {
    EXPECT_TRUE(news("file", seen).at(0).changed);
  }
}

TEST_F(Recheck, AFileThatThisHostLacksStandsUnlessItsFolderChangedSince) {
  const Duration now = look("file").time;
  const RecheckAnswer::News older = news("missing", {1, 1, now + 1h, 1h}).at(0);
  EXPECT_FALSE(older.changed);
  EXPECT_EQ(older.identity, 0);
  EXPECT_TRUE(news("missing", {1, 1, now - 1h, 1h}).at(0).changed) << "before an outage";
  EXPECT_TRUE(news("missing", {1, 1, now + 1h, 0s}).at(0).changed) << "by a clock that is ahead";
}

TEST_F(Recheck, AFileIsLostWithAHigherFolderThatWasSwapped) {
  constexpr Duration kTickOfFileTimes = 20ms;
  for (const char* top : {"conf", "other"}) filesystem::create_directories(folder_ / top / "keys");
  std::this_thread::sleep_for(kTickOfFileTimes);
  const Sighting seen{1, 1, look("file").time + 2s, 1h};  // With the slack.
  std::this_thread::sleep_for(kTickOfFileTimes);
  filesystem::rename(folder_ / "conf", folder_ / "old");
  filesystem::rename(folder_ / "other", folder_ / "conf");
  EXPECT_TRUE(news("conf/keys/alice", seen).at(0).changed);
}

TEST_F(Recheck, AFileIsLostWithAMountThatCameOrWentAboveIt) {
  expect_with_own_mounts(folder_, [&] {
    for (const char* name : {"conf/keys", "beside", "other/keys"})
      filesystem::create_directories(folder_ / name);
    watch_mounts();
    const auto is_lost_by = [&](const std::function<void()>& change) {
      std::this_thread::sleep_for(20ms);                      // A tick of the files' times.
      const Sighting seen{1, 1, look("file").time + 2s, 1h};  // With the slack.
      change();
      return news("conf/keys/alice", seen).at(0).changed;
    };
    const auto unmount = [&](const char* name) {
      must(umount((folder_ / name).c_str()), "umount");
    };
    return !is_lost_by([&] { bind(folder_ / "other", folder_ / "beside"); }) &&
           is_lost_by([&] { bind(folder_ / "other", folder_ / "conf"); }) &&
           !is_lost_by([&] { unmount("beside"); }) && is_lost_by([&] { unmount("conf"); });
  });
}

TEST_F(Recheck, AnotherHostsShutdownLocksNobodyOut) {
  EXPECT_TRUE(news("/run/nologin", {1, 1, look("file").time + 1h, 1h}).at(0).changed);
}

TEST_F(HostFetch, OnlyARealStateFolderStopsAnImport) {
  const volume::Import import = imports_for({.data = {folder_}}, policy_).at(0);
  EXPECT_NO_THROW(import.inspect(folder_ / kStateMarker, {}));
  filesystem::create_directories(folder_ / "log/current");
  EXPECT_THROW(import.inspect(folder_ / kStateMarker, {}), Error);
}

TEST_F(HostFetch, AMissEndsTheWalk) {
  const WalkAnswer answer = walk("missing/more");
  EXPECT_EQ(answer.steps.back().path, folder_ / "missing");
  EXPECT_EQ(answer.steps.back().error, ENOENT);
}

TEST_F(HostFetch, TheKeyAndTheStateAreOutOfReach) {
  filesystem::create_hard_link(folder_ / "key", folder_ / "hard");
  filesystem::create_symlink("key", folder_ / "soft");
  filesystem::create_symlink("state/log", folder_ / "into");
  filesystem::create_symlink("/proc/self/root" / folder_.relative_path(), folder_ / "round");
  for (const char* path :
       {"key", "hard", "soft", "state", "state/log", "into", "round/key", "/proc/self/environ"}) {
    const WalkAnswer answer = walk(path);
    EXPECT_EQ(answer.steps.back().error, EACCES) << path;
    EXPECT_FALSE(answer.content) << path;
    EXPECT_EQ(piece(path, 0).error, EACCES) << path;
  }
}

TEST_F(HostFetch, AnotherReplicasStateIsOutOfReach) {
  filesystem::create_directories(folder_ / "other/log");
  replace_file(folder_ / "other" / kStateMarker, {});
  replace_file(folder_ / "other/log/segment", bytes_of("secret"));
  filesystem::create_symlink("other/log/segment", folder_ / "into");
  for (const char* path : {"other", "other/log/segment", "into"}) {
    EXPECT_EQ(walk(path).steps.back().error, EACCES) << path;
    EXPECT_EQ(piece(path, 0).error, EACCES) << path;
  }
}

TEST_F(HostFetch, AStrangersMarkerDoesNotHideASharedFolder) {
  replace_file(folder_ / kStateMarker, {});
  if (chown((folder_ / kStateMarker).c_str(), getuid() + 1, -1) != 0) GTEST_SKIP() << "needs root";
  ASSERT_EQ(chmod(folder_.c_str(), 01777), 0);
  EXPECT_EQ(walk(".").steps.back().error, 0);
}

TEST_F(HostFetch, CopiesOfAKeyCannotBeRead) {
  policy_.keys = {{0x01, 0xab, 0xcd}, {0x02, 0xef, 0x0a}};
  for (const char* text : {"01abcd\n", "ffffff\n02ef0a\n", "KEY=01ABCD"}) {
    replace_file(folder_ / "copy", bytes_of(text));
    const Piece content = walk("copy").content.value();
    EXPECT_EQ(content.error, EACCES) << text;
    EXPECT_THAT(content.bytes, testing::IsEmpty());
    EXPECT_EQ(piece("copy", 0).error, EACCES) << text;
  }
  replace_file(folder_ / "copy", bytes_of("01abce\n"));
  EXPECT_EQ(piece("copy", 0).error, 0);
}

TEST_F(HostFetch, NeitherHalfOfAKeyThatSpansTwoPiecesCanBeRead) {
  policy_.keys = {{0x01, 0xab, 0xcd}};
  for (const char* spelling : {"01abcd", "\x01\xab\xcd"}) {
    replace_file(folder_ / "copy", bytes_of(std::string(kHostPieceSize - 2, '.') + spelling));
    EXPECT_EQ(piece("copy", 0).error, EACCES);
    EXPECT_EQ(piece("copy", kHostPieceSize).error, EACCES);
  }
}

TEST_F(HostFetch, PipesAreNotOpened) {
  ASSERT_EQ(mkfifo((folder_ / "pipe").c_str(), 0600), 0);
  EXPECT_EQ(piece("pipe", 0).error, EACCES);
}

TEST_F(HostFetch, PiecesShowWhenAFileIsReplaced) {
  replace_file(folder_ / "big", Bytes(kHostPieceSize + 5, 1));
  const Piece first = piece("big", 0);
  EXPECT_EQ(first.total_size, kHostPieceSize + 5);
  EXPECT_EQ(piece("big", kHostPieceSize).bytes, Bytes(5, 1));
  EXPECT_EQ(piece("big", kHostPieceSize).identity, first.identity);

  replace_file(folder_ / "big", Bytes(kHostPieceSize + 5, 2));
  EXPECT_NE(piece("big", kHostPieceSize).identity, first.identity);
}

TEST_F(HostFetch, ALoopOfLongLinksGetsABoundedAnswer) {
  std::string target;
  while (target.size() < 4000) target += "folder/../";
  filesystem::create_directory(folder_ / "folder");
  filesystem::create_symlink(target + "loop", folder_ / "loop");
  EXPECT_FALSE(walk("loop").content);
}

TEST_F(HostFetch, AMalformedRequestThrows) {
  EXPECT_THROW(answer_host_request(Bytes{9}, policy_), DecodeError);
}

}  // namespace
}  // namespace understudy::runtime
