// 9P2000.L, as diod speaks it.
#include <fcntl.h>
#include <sys/stat.h>

#include "load/dialect.h"
#include "load/ninep_wire.h"

namespace understudy::load {
namespace ninep {
namespace {

constexpr uint32_t kRoot = 0;
constexpr uint32_t kFolderMode = 0700;
constexpr uint32_t kListingSize = 8 * kKiB;
constexpr uint64_t kBasicAttributes = 0x7ff;

class NineP final : public Dialect {
 public:
  using Dialect::Dialect;

 private:
  struct Call : Client::NextReply {
    Type type;

    Fields await_resume() const { return open_reply(NextReply::await_resume(), type); }
  };

  template <class... Values>
  Call call(Type type, const Values&... values) {
    const uint16_t tag = type == Type::kVersion ? kNoTag : next_tag_++ % kNoTag;
    put_request(client_.output(), type, tag, values...);
    return {client_.next_reply(tag), type};
  }

  Client::Frame find_frame(ByteView input) override {
    if (input.size() < kHeaderSize) return {};
    Fields header(input);
    const auto size = header.take<uint32_t>();
    expect(size >= kHeaderSize && size <= kLargestMessage, "a 9P reply claims {} bytes", size);
    header.take<Type>();
    return {size <= input.size() ? size : 0, header.take<uint16_t>()};
  }

  Task attach(const std::string& folder, bool make_it) override {
    Fields version = co_await call(Type::kVersion, kLargestMessage, std::string_view("9P2000.L"));
    expect(version.take<uint32_t>() == kLargestMessage, "the server refuses messages of 64 KiB");
    const Fid top = new_fid();
    co_await call(Type::kAttach, top, kNoFid, std::string_view(), client_.workload().export_path,
                  kRoot);
    if (make_it) co_await call(Type::kMakeFolder, top, folder, kFolderMode, kRoot);
    co_await call(Type::kWalk, top, folder_, uint16_t{1}, folder);
  }

  // Either name may be empty.
  Task walk(Fid fid, std::string_view folder, std::string_view name = {}) {
    Bytes names;
    if (!folder.empty()) put(names, folder);
    if (!name.empty()) put(names, name);
    const uint16_t count = (folder.empty() ? 0 : 1) + (name.empty() ? 0 : 1);
    Fields reply = co_await call(Type::kWalk, folder_, fid, count, names);
    expect(reply.take<uint16_t>() == count, "{} is gone", name);
  }

  Task make_folder(const std::string& name) override {
    co_await call(Type::kMakeFolder, folder_, name, kFolderMode, kRoot);
  }

  Task list(const std::string& folder, Listing& listing) override {
    const Fid fid = new_fid();
    co_await walk(fid, folder);
    co_await call(Type::kOpen, fid, uint32_t{O_RDONLY});
    for (uint64_t position = 0;;) {
      Fields reply = co_await call(Type::kList, fid, position, kListingSize);
      if (reply.take<uint32_t>() == 0) break;
      while (!reply.rest().empty()) {
        const uint64_t inode = take_inode(reply);
        position = reply.take<uint64_t>();
        reply.take<uint8_t>();  // Its type.
        listing.emplace(text_of(reply.take_bytes(reply.take<uint16_t>())), inode);
      }
    }
    co_await close(fid);
  }

  Task look_up(const Path& path, Facts& facts) override {
    const Fid fid = new_fid();
    co_await walk(fid, path.folder, path.name);
    co_await describe(fid, facts);
    co_await close(fid);
  }

  Task create(Fid fid, const Path& path, uint64_t& inode) override {
    co_await walk(fid, path.folder);
    Fields reply = co_await call(Type::kCreate, fid, path.name, uint32_t{O_RDWR | O_CREAT | O_EXCL},
                                 kFileMode, kRoot);
    inode = take_inode(reply);
  }

  Task open(Fid fid, const Path& path, uint64_t& inode) override {
    co_await walk(fid, path.folder, path.name);
    Fields reply = co_await call(Type::kOpen, fid, uint32_t{O_RDWR});
    inode = take_inode(reply);
  }

  Task write(Fid fid, uint64_t offset, Content content, size_t& written) override {
    Fields reply =
        co_await call(Type::kWrite, fid, offset, static_cast<uint32_t>(content.size), content);
    written = reply.take<uint32_t>();
  }

  Task read(Fid fid, uint64_t offset, uint32_t size, ByteView& data) override {
    Fields reply = co_await call(Type::kRead, fid, offset, size);
    data = reply.take_bytes(reply.take<uint32_t>());
  }

  Task describe(Fid fid, Facts& facts) override {
    Fields reply = co_await call(Type::kGetAttributes, fid, kBasicAttributes);
    reply.take<uint64_t>();  // Which fields are valid.
    facts.inode = take_inode(reply);
    facts.mode = reply.take<uint32_t>() ^ S_IFREG;
    reply.take_bytes(8);  // Owner and group.
    facts.links = reply.take<uint64_t>();
    reply.take<uint64_t>();  // Device.
    facts.size = reply.take<uint64_t>();
    reply.take_bytes(32);  // Block size, blocks and access time.
    facts.modified = take_nanoseconds(reply);
    facts.changed = take_nanoseconds(reply);
  }

  Task change_lock(Fid fid, LockType type, bool& granted) {
    constexpr uint64_t kWholeFile = 0;
    Fields reply =
        co_await call(Type::kLock, fid, type, uint32_t{0}, kWholeFile, kWholeFile,
                      static_cast<uint32_t>(client_.index()), client_.workload().run_name);
    const auto status = reply.take<LockStatus>();
    granted = status == LockStatus::kGranted;
    expect(granted || (status == LockStatus::kBlocked && type != LockType::kUnlock),
           "a 9P lock request has status {}", static_cast<int>(status));
  }

  Task lock(Fid fid, size_t /*range*/, bool& granted) override {
    return change_lock(fid, LockType::kExclusive, granted);
  }

  Task unlock(Fid fid, size_t /*range*/) override {
    bool granted = false;
    co_await change_lock(fid, LockType::kUnlock, granted);
  }

  Task rename(Fid fid, const Path& path, const std::string& new_name) override {
    const Fid folder = new_fid();
    co_await walk(folder, path.folder);
    co_await call(Type::kRename, fid, folder, new_name);
    co_await close(folder);
  }

  Task close(Fid fid) override { co_await call(Type::kClunk, fid); }

  Task remove(Fid fid, const Path& /*path*/) override { co_await call(Type::kRemove, fid); }

  const Fid folder_ = new_fid();
  uint32_t next_tag_ = 0;
};

}  // namespace
}  // namespace ninep

DialectMaker ninep_dialect() {
  return [](Client& client) { return std::make_unique<ninep::NineP>(client); };
}

}  // namespace understudy::load
