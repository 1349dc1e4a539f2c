// No lost block of a program, a library or a mapped file ends the runtime, or stops a restore.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/process/stepper.h"
#include "volume/store.h"
#include "volume/stored.h"

namespace understudy::runtime {
namespace {

using volume::Place;

constexpr const char* kSetUp = R"(
fd = os.open('/tmp/file', os.O_RDWR | os.O_CREAT)
os.write(fd, b'a' * 4096 + b'b' * 4096)
shared, private = mmap.mmap(fd, 0), mmap.mmap(fd, 0, mmap.MAP_PRIVATE)
private[0] = 1
shell = mmap.mmap(os.open('/bin/sh', os.O_RDONLY), 0, prot=mmap.PROT_READ)
library = mmap.mmap(os.open('/usr/lib/x86_64-linux-gnu/libstdc++.so.6', 0), 0, prot=mmap.PROT_READ)
def touch(mapping, at):
    if os.fork() == 0:
        os._exit(mapping[at])
    return os.waitstatus_to_exitcode(os.wait()[1])
child()
)";

class LostMapping : public testing::Test {
 protected:
  void start(std::vector<std::string> steps) {
    steps.insert(steps.begin(), kSetUp);
    rig.emplace().settle({stepper(steps)});
    take_steps(*rig);
    rig->checkpoint();
    const Path folder = rig->state() / "volume";
    store.emplace(folder, volume::kFiles, volume::Access::kRead)
        .load(volume::require_manifest(folder));
  }

  volume::Object object_that_begins_with(ByteView start) {
    for (volume::Object object = 1;; ++object) {
      Bytes found(volume::kBlockSize);
      store->read(object, 0, found);
      if (std::ranges::equal(found, start.first(found.size()))) return object;
      INVARIANT(object < 1000);
    }
  }

  Loaded spoil(const Place& place) {
    const volume::Pointer pointer = store->tree().find(place)->pointer;
    write_at(open_file(rig->state() / "volume/files", O_WRONLY).get(), bytes_of("rot"),
             pointer.address * volume::kBlockSize);
    return {.lost = {{place, pointer.hash}}};
  }

  void restore() {
    rig->checkpoint();
    rig->restart();
  }

  std::optional<Rig> rig;
  std::optional<volume::Store> store;
};

TEST_F(LostMapping, AHostFileRaisesSigbusThereAndIsFetchedAgainForOthers) {
  const std::string check = "assert touch(shell, 0) == -signal.SIGBUS and touch(shell, 4096) >= 0";
  start({check, check, "assert os.system('exit 3') == 3 << 8"});
  rig->settle({spoil({object_that_begins_with(read_file("/bin/sh"))})});
  take_steps(*rig);
  restore();
  take_steps(*rig, 2);
  EXPECT_EQ(results(*rig), "ok ok ok ok ");
}

TEST_F(LostMapping, ARestoreNeedsNoBlockThatTheServerDoesNot) {
  start({"assert private[:2] == b'\\1a'"});
  const std::array objects{object_that_begins_with(read_file("/bin/sh")),
                           object_that_begins_with(read_file("/usr/bin/python3")),
                           object_that_begins_with(Bytes(4096, 'a'))};
  for (const volume::Object object : objects) spoil({object});
  rig->restart();
  take_steps(*rig);
  EXPECT_EQ(results(*rig), "ok ok ");
}

// Only a host that cannot trap cpuid searches code in a restore. `old-kernel` makes any host one.
TEST_F(LostMapping, ARestoreRemembersNothingOfABadBlocksZeros) {
  const std::string code =
      "mmap.mmap(os.open('/lib64/ld-linux-x86-64.so.2', 0), 0, mmap.MAP_PRIVATE, 5)[:]";
  start({"marked = " + code, "assert marked == " + code});
  take_steps(*rig);
  rig->checkpoint();
  rig->stop();
  const Path blocks = rig->state() / "volume/files";
  const Bytes sound = read_file(blocks);
  spoil({object_that_begins_with(read_file("/lib64/ld-linux-x86-64.so.2"))});
  rig->restart();
  write_at(open_file(blocks, O_WRONLY).get(), sound, 0);
  take_steps(*rig);
  EXPECT_EQ(results(*rig), "ok ok ok ");
}

TEST_F(LostMapping, ABadBlockOfOneCopyDoesNotShowInWritesFromItsFile) {
  start({"os.write(fd, memoryview(library)[4096:1 << 20])"});
  take_steps(*rig);
  const DigestAt end = rig->run().digest;
  Bytes library = read_file("/usr/lib/x86_64-linux-gnu/libstdc++.so.6");
  spoil({object_that_begins_with(library), library.size() / volume::kBlockSize - 1});
  rig->restart();
  EXPECT_EQ(rig->catch_up().digest, end);
}

TEST_F(LostMapping, AFamilyThatSharesItsOwnPageOfAFileWithABadBlockIsRestored) {
  start(
      {"own = mmap.mmap(os.open('/bin/ls', 0), 0, mmap.MAP_PRIVATE); own[0] = 1\n"
       "c(libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(own)), len(own), 1))\n"
       "child(); child(); child()",
       "assert own[0] == 1"});
  take_steps(*rig);
  rig->checkpoint();
  store.emplace(rig->state() / "volume", volume::kFiles, volume::Access::kRead)
      .load(volume::require_manifest(rig->state() / "volume"));
  spoil({object_that_begins_with(read_file("/bin/ls")), 20});
  rig->restart();
  take_steps(*rig);
  EXPECT_EQ(results(*rig), "ok ok ok ");
}

TEST_F(LostMapping, APrivateCopyOutlivesTheLossOfItsFilesPage) {
  start({"assert private[:2] == b'\\1a' and touch(shared, 0) == -signal.SIGBUS"});
  rig->settle({spoil({object_that_begins_with(Bytes(4096, 'a'))})});
  restore();
  take_steps(*rig);
  EXPECT_EQ(results(*rig), "ok ok ");
}

TEST_F(LostMapping, WhatIsStillInMemoryIsMendedFromThere) {
  start({});
  const volume::Object shell = object_that_begins_with(read_file("/bin/sh"));
  Mend mend;
  for (const Place& place : {Place{shell, 2}, Place{shell, 0, 1}, Place{}}) {
    mend.blocks.push_back(spoil(place).lost.front());
  }
  rig->launcher().send(mend);
  rig->run();
  rig->stop();
  volume::verify(rig->state() / "volume");
}

// The server may die of these. The rig throws if the runtime does.
TEST_F(LostMapping, TheRuntimeOutlivesLostInodesNamesAndIndexes) {
  const std::vector<std::string> steps{"shared[4097] = 7", "os.unlink('/tmp/file')",
                                       "shared.close()"};
  start(steps);
  const volume::Object file = object_that_begins_with(Bytes(4096, 'a'));
  const volume::Object python = object_that_begins_with(read_file("/usr/bin/python3"));
  for (const Place& place :
       std::set<Place>{{}, {0, file / 32}, {volume::kRootInode}, {file, 0, 1}, {python, 0, 1}}) {
    SCOPED_TRACE(fmt::format("{} {} {}", place.object, place.block, place.height));
    rig->settle({spoil(place)});
    restore();
    take_steps(*rig, 3);
    EXPECT_THAT(results(*rig), testing::StartsWith("ok "));
    rig->settle({start_of_script("true")});
    restore();
    start(steps);
  }
}

}  // namespace
}  // namespace understudy::runtime
