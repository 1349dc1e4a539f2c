#include "load/ninep_client.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace understudy::load::ninep {
namespace {

constexpr uint32_t kExportFid = 0;
constexpr uint32_t kFolderFid = 1;
constexpr uint32_t kRoot = 0;
constexpr uint32_t kFileMode = 0600;
constexpr uint64_t kBasicAttributes = 0x7ff;
constexpr uint16_t kNoNames = 0;
constexpr uint16_t kOneName = 1;

void check_inode(Fields& reply, const File& file) {
  const uint64_t inode = reply.take_inode();
  expect(inode == file.inode, "{} had inode {}, and now has {}", file.name, file.inode, inode);
}

}  // namespace

Client::Frame Session::find_frame(ByteView input) const {
  if (input.size() < kHeaderSize) return {};
  Fields header(input);
  const auto size = header.take<uint32_t>();
  expect(size >= kHeaderSize && size <= kLargestMessage, "a 9P reply claims {} bytes", size);
  header.take<Type>();
  return {size <= input.size() ? size : 0, header.take<uint16_t>()};
}

Task Session::attach() {
  Fields version = co_await call(Type::kVersion, kLargestMessage, std::string_view("9P2000.L"));
  expect(version.take<uint32_t>() == kLargestMessage, "the server refuses messages of 64 KiB");
  co_await call(Type::kAttach, kExportFid, kNoFid, std::string_view(), workload().export_path,
                kRoot);
  if (index() == 0) co_await call(Type::kMakeFolder, kExportFid, folder_, uint32_t{0700}, kRoot);
  co_await call(Type::kWalk, kExportFid, kFolderFid, kOneName, folder_);
}

Task Session::create(Fid fid, File& file) {
  co_await call(Type::kWalk, kFolderFid, fid, kNoNames);
  Fields reply = co_await call(Type::kCreate, fid, file.name, uint32_t{O_RDWR | O_CREAT | O_EXCL},
                               kFileMode, kRoot);
  file.inode = reply.take_inode();
  file.size = 0;
  file.times.reset();
}

Task Session::walk(Fid fid, const File& file) {
  Fields reply = co_await call(Type::kWalk, kFolderFid, fid, kOneName, file.name);
  expect(reply.take<uint16_t>() == 1, "{} is gone", file.name);
  check_inode(reply, file);
}

Task Session::open_file(Fid fid, const File& file) {
  co_await walk(fid, file);
  Fields reply = co_await call(Type::kOpen, fid, uint32_t{O_RDWR});
  check_inode(reply, file);
}

Task Session::write(Fid fid, File& file, uint64_t offset, Content content) {
  ++file.writes_started;
  Fields reply =
      co_await call(Type::kWrite, fid, offset, static_cast<uint32_t>(content.size), content);
  const auto written = reply.take<uint32_t>();
  expect(written == content.size, "wrote {} of {} bytes to {}", written, content.size, file.name);
  ++file.writes_finished;
  file.size = std::max(file.size, offset + written);
}

Task Session::read(Fid fid, const File& file, uint64_t offset, Content expected) {
  Fields reply = co_await call(Type::kRead, fid, offset, static_cast<uint32_t>(expected.size));
  expected.check(reply.take_bytes(reply.take<uint32_t>()), file.name);
}

// Callers make sure that no write under way can change the size.
Task Session::check_attributes(Fid fid, File& file) {
  const uint64_t writes_before = file.writes_finished;
  const std::optional<File::Times> earlier = file.times;
  Fields reply = co_await call(Type::kGetAttributes, fid, kBasicAttributes);
  reply.take<uint64_t>();  // Which fields are valid.
  check_inode(reply, file);
  const auto mode = reply.take<uint32_t>();
  reply.take_bytes(8);  // Owner and group.
  const auto links = reply.take<uint64_t>();
  reply.take<uint64_t>();  // Device.
  const auto size = reply.take<uint64_t>();
  expect(mode == (S_IFREG | kFileMode) && links == 1 && size == file.size,
         "{} should have {} bytes, but has {}, mode {:o} and {} links", file.name, file.size, size,
         mode, links);
  reply.take_bytes(32);  // Block size, blocks and access time.
  const File::Times now{reply.take_nanoseconds(), reply.take_nanoseconds(), writes_before};

  const bool undisturbed = file.writes_started == writes_before;
  if (earlier && undisturbed && earlier->after_writes == writes_before) {
    expect(now.modified == earlier->modified && now.changed == earlier->changed,
           "the times of {} changed, though nobody wrote to it", file.name);
  } else if (earlier) {
    expect(now.modified >= earlier->modified && now.changed >= earlier->changed,
           "the times of {} went back", file.name);
  }
  if (undisturbed) file.times = now;
}

Task Session::lock(Fid fid, const File& file, LockType type, LockStatus expected) {
  constexpr uint64_t kWholeFile = 0;
  Fields reply = co_await call(Type::kLock, fid, type, uint32_t{0}, kWholeFile, kWholeFile,
                               static_cast<uint32_t>(index()), folder_);
  const auto status = reply.take<LockStatus>();
  // A holder that has lost its connection has lost its lock too, and is already reported.
  if (file.lock_holder != nullptr && file.lock_holder->lost()) co_return;
  if (status == expected) co_return;
  expect(expected == LockStatus::kBlocked, "the lock on {} was refused, though it is free",
         file.name);
  const std::string complaint = fmt::format("the lock on {} was granted twice", file.name);
  expect(status == LockStatus::kGranted && file.lock_holder->dispute(complaint), "{}", complaint);
}

Task Session::clunk(Fid fid) {
  co_await call(Type::kClunk, fid);
}

Task Session::remove(Fid fid) {
  co_await call(Type::kRemove, fid);
}

}  // namespace understudy::load::ninep
