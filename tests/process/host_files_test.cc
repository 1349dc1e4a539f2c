// What is changed or closed on the host is so for the server too.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <fstream>

#include "tests/process/stepper.h"

namespace understudy::runtime {
namespace {

constexpr const char* kHelpers = R"(
import struct
os.chdir(os.environ['FOLDER'])
def text(name='key'):
    with open(name) as file: return file.read()
def refused(call, *arguments):
    try: call(*arguments)
    except OSError: return True
def new_mode(name): return os.fstat(os.open('team/' + name, os.O_CREAT, 0o666)).st_mode & 0o777
def watch():
    kept.append(libc.inotify_init1(os.O_NONBLOCK))
    c(libc.inotify_add_watch(kept[-1], b'key', 0xfff))
def events(): return [each[1] for each in struct.iter_unpack('4I', os.read(kept[-1], 4096))]
assert text('link') == 'valid'
)";

// In a scratch folder of the server's.
class HostFiles : public testing::Test {
 protected:
  HostFiles() {
    must(chmod(folder.path().c_str(), 0755), "chmod");
    put("key", "valid");
    create_symlink(Path("key"), folder / "link");
  }

  void put(const std::string& name, std::string_view text) const {
    std::ofstream(folder / name) << text;
  }

  // New files are their owner's alone.
  void make_private_folder() const {
    constexpr std::array<int32_t, 7> kList{2, 7 << 16 | 1, -1, 4, -1, 32, -1};
    create_directory(folder / "team");
    must(setxattr((folder / "team").c_str(), "system.posix_acl_default", &kList, sizeof kList, 0),
         "setxattr");
  }

  void start(std::vector<std::string> steps) {
    steps.insert(steps.begin(), kHelpers);
    Start start = stepper(std::move(steps));
    start.server.environment.push_back("FOLDER=" + folder.path().string());
    start.server.data = rig.policy.data;
    rig.settle({start});
    take_steps(rig);
  }

  const TemporaryFolder folder;
  Rig rig;
};

class IdleCall : public HostFiles, public testing::WithParamInterface<const char*> {};

TEST_P(IdleCall, HidesNoLaterChangeOnTheHost) {
  start({GetParam(), "assert (text(), os.readlink('link')) == ('revoked', 'other')"});
  take_steps(rig);
  put("key", "revoked");
  remove(folder / "link");
  create_symlink(Path("other"), folder / "link");
  rig.settle({Reload{}});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

INSTANTIATE_TEST_SUITE_P(
    HostFiles, IdleCall,
    testing::Values("os.setuid(2001); watch()",
                    "os.setuid(2001); os.chown('key', -1, -1); os.lchown('link', -1, -1)",
                    "os.chmod(os.open('key', os.O_RDONLY), os.stat('key').st_mode)",
                    "open('key', 'r+').close()",
                    "assert refused(os.removexattr, 'key', 'user.absent')",
                    "with open('key'): os.rename('key', 'aside'), os.rename('aside', 'key')"));

TEST_F(HostFiles, AChangeThatKeepsTheSizeAndTimesStays) {
  start({R"(
with open('key', 'r+b', 0) as file:
    before = os.stat('key')
    file.write(b'V')
    os.utime('key', ns=(before.st_atime_ns, before.st_mtime_ns))
assert text() == 'Valid'
)"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST_F(HostFiles, AWatchFollowsTheFileToItsCopyAndBack) {
  start({"watch(); text(); assert events() == [0x20, 1, 0x10]", "file = open('key', 'a')",
         "file.close(); assert events() == [0x20, 8]",
         "print(file=open('key', 'a')); assert events() == [0x20, 2, 8]"});
  take_steps(rig, 2);
  rig.checkpoint();
  rig.restart();
  take_steps(rig, 2);
  EXPECT_THAT(results(rig), testing::EndsWith("ok ok "));
}

TEST_F(HostFiles, AWatchEndsWithTheName) {
  start({"watch(); os.remove('key'); assert events() == [4, 0x400, 0x8000]"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

// The first entry after it wakes the server.
TEST_F(HostFiles, AFileThatChangedInAnOutageIsNewAtOnce) {
  start({"assert text() == 'revoked'"});
  put("key", "revoked");
  rig.let_outage_pass();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST_F(HostFiles, AFolderThatClosedInAnOutageIsClosedAtOnce) {
  start({"open('own', 'w').close(); os.setuid(2001); text('own')", "text('own')"});
  take_steps(rig);
  must(chmod(folder.path().c_str(), 0700), "chmod");
  rig.let_outage_pass();
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok EACCES ");
}

TEST_F(HostFiles, AnAddedDataFolderKeepsItsAttributes) {
  make_private_folder();
  must(setxattr((folder / "team").c_str(), "user.NTACL", "closed", 6, 0), "setxattr");
  rig.policy.data = {folder / "team"};
  start({"assert new_mode('a') == 0o600 and os.getxattr('team', 'user.NTACL') == b'closed'"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST_F(HostFiles, AScratchFolderFollowsTheDefaultList) {
  make_private_folder();
  start({"assert new_mode('a') == 0o600", "assert new_mode('b') == 0o644"});
  take_steps(rig);
  must(removexattr((folder / "team").c_str(), "system.posix_acl_default"), "removexattr");
  rig.settle({Reload{}});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ");
}

TEST_F(HostFiles, AClosedFolderBehindALinkStaysClosedOnAHostThatLacksIt) {
  create_directories(folder / "disk/private/share");
  must(chmod((folder / "disk/private").c_str(), 0750), "chmod");
  create_directory_symlink(Path("disk/private/share"), folder / "share");
  rig.policy.data = {folder / "share"};
  for (const char* lacking : {"nothing", "disk", "share"}) {
    remove_all(folder / lacking);
    start({"os.listdir('share')", "os.setgid(2001); os.setuid(2001); os.listdir('share')"});
    take_steps(rig, 2);
  }
  EXPECT_EQ(results(rig), "ok ok EACCES ok ok EACCES ok ok EACCES ");
}

TEST_F(HostFiles, ADataFolderThatBecomesALinkIsGuardedByTheFoldersBehindThat) {
  create_directory(folder / "share");
  rig.policy.data = {folder / "share"};
  const std::string lists = "os.listdir('share')";
  start({"os.setgid(2001); os.setuid(2001); " + lists, lists, lists});
  take_steps(rig);
  create_directory(folder / "private");
  std::filesystem::rename(folder / "share", folder / "private/share");
  create_directory_symlink(Path("private/share"), folder / "share");
  for (const mode_t mode : {0750, 0755}) {
    must(chmod((folder / "private").c_str(), mode), "chmod");
    rig.settle({Reload{}});
    take_steps(rig);
  }
  EXPECT_EQ(results(rig), "ok ok EACCES ok ");
}

TEST_F(HostFiles, AnAddedDataFolderThatCannotBeInspectedIsClosed) {
  create_directory(folder / "share");
  rig.policy.data = {folder / "share"};
  rig.policy.hidden = {folder / "share"};
  start({"assert os.stat('share').st_mode == 0o40700"});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ");
}

TEST_F(HostFiles, AScratchFolderFollowsAChangeOfOwnerButNoNamesake) {
  if (geteuid() != 0) GTEST_SKIP();
  const Path closed = folder / "closed";
  must(chmod(folder.path().c_str(), 01777), "chmod");
  must(mkdir(closed.c_str(), 0700), "mkdir");
  const std::string is_unchanged =
      "assert os.stat('closed')[0:5:4] == (0o40700, 77) and os.listdir('closed') == ['token']";
  start({"open('closed/token', 'w').close()", is_unchanged, is_unchanged});
  take_steps(rig);
  must(chown(closed.c_str(), 77, 77), "chown");
  rig.settle({Reload{}});
  take_steps(rig);

  std::filesystem::rename(closed, folder / "cleaned");
  create_directories(closed / "planted");
  must(chown(closed.c_str(), 2001, 2001), "chown");
  rig.settle({Reload{}});
  take_steps(rig);
  EXPECT_EQ(results(rig), "ok ok ok ok ");
}

}  // namespace
}  // namespace understudy::runtime
