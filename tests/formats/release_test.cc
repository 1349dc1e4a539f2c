// The files that release 0.1.0 stored must open whole. Never make the archive again.
//
// It is a backup's, from a lab whose server echoed its input and appended it to `received`. A
// client sent a line, the backup cut a checkpoint, the client sent another, the primary changed,
// and the backup was killed.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "base/temporary_folder.h"
#include "log/disk/store.h"
#include "replica/group/messages.h"
#include "volume/transfer.h"
#include "volume/volume.h"

namespace understudy {
namespace {

using volume::Inode;

constexpr GroupId kGroup = 0x6f4d'3f69'099e'1971;
constexpr Index kCheckpoint = 15;

class FirstRelease : public testing::Test {
 protected:
  FirstRelease() {
    std::filesystem::copy(Path(STATES) / "state-0.1.0", state_ / ".",
                          std::filesystem::copy_options::recursive);
  }

  const TemporaryFolder state_;
};

Inode find(volume::FileSystem& files, const Path& path) {
  int64_t inode = volume::kRootInode;
  for (const Path& name : Path("tmp/fixture/data") / path) {
    inode = files.lookup(inode, name.string());
    if (inode < 0) throw Error("{} is missing", path.string());
  }
  return inode;
}

std::string read(volume::FileSystem& files, const Path& path, uint64_t offset = 0) {
  Bytes bytes(2 * kMiB);
  bytes.resize(files.read(find(files, path), offset, bytes));
  return std::string(text_of(bytes));
}

TEST_F(FirstRelease, FilesKeepTheirContentsAndAttributes) {
  volume::Volume volume(state_ / "volume");
  volume::FileSystem& files = volume.files();
  EXPECT_EQ(read(files, "received"), "before the checkpoint\n");
  std::string tall;
  for (int i = 0; i < 300; ++i) tall.append(volume::kBlockSize, static_cast<char>(i % 251));
  EXPECT_TRUE(read(files, "tall") == tall + "end");
  EXPECT_EQ(read(files, "sparse", 8 * kGiB - 1), std::string("\0far", 4));
  EXPECT_EQ(files.read_link(find(files, "soft")), "sub/small");
  for (int i = 0; i < 400; ++i) find(files, fmt::format("many/file-number-{}", i));

  const Inode small = find(files, "sub/small");
  EXPECT_EQ(find(files, "hard"), small);
  const volume::Attributes found = files.attributes(small);
  EXPECT_EQ(std::tie(found.mode, found.uid, found.gid, found.links, found.size, found.modified),
            std::tuple(S_IFREG | 0640U, 12U, 34U, 2U, 5U, 1'000'000'000s));
  EXPECT_EQ(text_of(files.xattrs(small).at("user.colour")), "green");
}

TEST_F(FirstRelease, TheCheckpointIsSoundAndIsRebuiltToTheSameHashes) {
  volume::verify(state_ / "volume");
  volume::transfer(state_ / "volume", state_ / "copy");
  volume::Volume volume(state_ / "copy");
  EXPECT_EQ(volume.index(), kCheckpoint);
  EXPECT_EQ(volume.attachments().size(), 2);
  const auto note = decode<replica::CheckpointNote>(volume.note());
  EXPECT_EQ(std::tie(note.group, note.base.position.index, note.starts),
            std::tuple(kGroup, kCheckpoint, 1U));
}

TEST_F(FirstRelease, TheLogIsRefusedAndLeftAsItIs) {
  EventLoop loop;
  EXPECT_THAT([&] { log::Store(state_ / "log", loop); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("has format version 1")));
  EXPECT_FALSE(exists(state_ / "log/damaged"));
}

}  // namespace
}  // namespace understudy
