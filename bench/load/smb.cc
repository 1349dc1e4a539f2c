// Files over SMB3. Each is opened with a request for a full lease.
#include <unordered_map>

#include "load/dialect.h"
#include "load/smb_link.h"

namespace understudy::load {
namespace smb {
namespace {

enum class Access : uint32_t { kAttributes = 0x80, kList = 0x81, kChangeAndDelete = 0x0013'019f };
enum class Disposition : uint32_t { kOpen = 1, kCreate = 2 };
enum class Kind : uint32_t { kFolder = 1, kFile = 0x40 };
enum class Information : uint8_t { kRename = 10, kDisposal = 13, kAll = 18, kListing = 37 };

constexpr uint8_t kAboutAFile = 1;
constexpr uint32_t kFullLease = 7;
constexpr uint32_t kCachesWrites = 4;
constexpr uint32_t kRoomForReply = 16 * kKiB;

struct Handle {
  std::array<uint8_t, 16> id{};
  uint64_t inode = 0;
  uint64_t size = 0;   // When it was opened.
  uint64_t lease = 0;  // Half of its key, or zero.
};

// By inode, who has been told that it may keep its writes to itself.
using SoleWriters = std::unordered_map<uint64_t, const Client*>;

Bytes context(std::string_view name, ByteView data, bool last) {
  constexpr uint16_t kNameOffset = 16;
  constexpr uint16_t kDataOffset = 24;
  const auto size = static_cast<uint32_t>(data.size());
  return joined(last ? 0 : kDataOffset + size, kNameOffset, uint32_t{4},
                static_cast<uint16_t>(size == 0 ? 0 : kDataOffset), size, bytes_of(name),
                uint32_t{0}, data);
}

// Each record starts with the distance to the next, or with zero.
std::vector<Fields> chain(Fields first) {
  std::vector records{first};
  while (const auto next = records.back().at<uint32_t>(0))
    records.push_back(records.back().from(next));
  return records;
}

// What a query or a listing brought.
Fields output_of(const Message& reply) {
  return reply.whole.from(reply.body().at<uint16_t>(2));
}

// It reports no mode. Nor any times, since SMB moves them seconds after a write, and at a close.
class Smb final : public Dialect {
 public:
  Smb(Client& client, std::shared_ptr<SoleWriters> sole_writers)
      : Dialect(client), sole_writers_(std::move(sole_writers)) {}

 private:
  Client::Frame find_frame(ByteView input) override { return link_.find_frame(input); }

  Task attach(const std::string& folder, bool make_it) override {
    folder_ = folder;
    co_await link_.log_on();
    if (make_it) co_await open_folder({}, Disposition::kCreate, nullptr);
  }

  Task make_folder(const std::string& name) override {
    return open_folder(name, Disposition::kCreate, nullptr);
  }

  Task list(const std::string& folder, Listing& listing) override {
    return open_folder(folder, Disposition::kOpen, &listing);
  }

  Task look_up(const Path& path, Facts& facts) override {
    const Fid fid = new_fid();
    co_await open_as(fid, spell(path.folder, path.name), Access::kAttributes, Disposition::kOpen,
                     Kind::kFile);
    facts = {handles_.at(fid).inode, handles_.at(fid).size, 1};
    co_await close(fid);
  }

  Task create(Fid fid, const Path& path, uint64_t& inode) override {
    return open_file(fid, path, Disposition::kCreate, inode);
  }

  Task open(Fid fid, const Path& path, uint64_t& inode) override {
    return open_file(fid, path, Disposition::kOpen, inode);
  }

  Task write(Fid fid, uint64_t offset, Content content, size_t& written) override {
    const Message reply = co_await link_.call(
        Command::kWrite, uint16_t{49}, uint16_t{kHeaderSize + 48},
        static_cast<uint32_t>(content.size), offset, id_of(fid), uint64_t{0}, uint64_t{0}, content);
    written = reply.body().at<uint32_t>(4);
  }

  Task read(Fid fid, uint64_t offset, uint32_t size, ByteView& data) override {
    const Message reply = co_await link_.call(Command::kRead, uint32_t{49}, size, offset,
                                              id_of(fid), uint64_t{0}, uint64_t{0}, uint8_t{0});
    data = output_of(reply).take_bytes(reply.body().at<uint32_t>(4));
  }

  Task describe(Fid fid, Facts& facts) override {
    const Message reply =
        co_await link_.call(Command::kQuery, uint16_t{41}, kAboutAFile, Information::kAll,
                            kRoomForReply, uint64_t{0}, uint64_t{0}, id_of(fid), uint8_t{0});
    const Fields all = output_of(reply);
    facts = {all.at<uint64_t>(64), all.at<uint64_t>(48), all.at<uint32_t>(56)};
  }

  Task lock(Fid fid, size_t range, bool& granted) override {
    constexpr uint64_t kExclusiveOrFail = 0x12;
    const Message reply =
        co_await change_lock(fid, range, kExclusiveOrFail).allowing(Status::kLockRefused);
    granted = reply.status() == Status::kSuccess;
  }

  Task unlock(Fid fid, size_t range) override {
    constexpr uint64_t kUnlock = 4;
    co_await change_lock(fid, range, kUnlock);
  }

  Task rename(Fid fid, const Path& path, const std::string& new_name) override {
    constexpr uint64_t kReplace = 1;
    const Bytes name = spell(path.folder, new_name);
    return set(fid, Information::kRename,
               joined(kReplace, uint64_t{0}, static_cast<uint32_t>(name.size()), name));
  }

  Task close(Fid fid) override {
    const Handle handle = handles_.extract(fid).mapped();
    stop_caching(handle);
    co_await link_.call(Command::kClose, uint64_t{24}, handle.id);
  }

  Task remove(Fid fid, const Path& /*path*/) override {
    co_await set(fid, Information::kDisposal, joined(true));
    co_await close(fid);
  }

  ByteView id_of(Fid fid) const { return handles_.at(fid).id; }

  Bytes spell(std::string_view folder, std::string_view name = {}) const {
    std::string path = folder_;
    for (const std::string_view part : {folder, name}) {
      if (!part.empty()) (path += '\\') += part;
    }
    return widen(path);
  }

  Link::Call change_lock(Fid fid, size_t range, uint64_t how) {
    return link_.call(Command::kLock, uint16_t{48}, uint16_t{1}, uint32_t{0}, id_of(fid),
                      offset_of_range(range), uint64_t{1}, how);
  }

  Task set(Fid fid, Information what, Bytes value) {
    co_await link_.call(Command::kSet, uint16_t{33}, kAboutAFile, what,
                        static_cast<uint32_t>(value.size()), uint64_t{kHeaderSize + 32}, id_of(fid),
                        value);
  }

  Task open_folder(std::string_view folder, Disposition disposition, Listing* listing) {
    const Fid fid = new_fid();
    co_await open_as(fid, spell(folder), Access::kList, disposition, Kind::kFolder);
    while (listing != nullptr) {
      const Message reply =
          co_await link_
              .call(Command::kList, uint16_t{33}, Information::kListing, uint8_t{0}, uint32_t{0},
                    id_of(fid), uint16_t{kHeaderSize + 32}, uint16_t{2}, kRoomForReply, u'*')
              .allowing(Status::kNoMoreFiles);
      if (reply.status() == Status::kNoMoreFiles) break;
      for (const Fields& entry : chain(output_of(reply))) {
        listing->emplace(narrow(entry.from(104).take_bytes(entry.at<uint32_t>(60))),
                         entry.at<uint64_t>(96));
      }
    }
    co_await close(fid);
  }

  Task open_file(Fid fid, const Path& path, Disposition disposition, uint64_t& inode) {
    co_await open_as(fid, spell(path.folder, path.name), Access::kChangeAndDelete, disposition,
                     Kind::kFile);
    inode = handles_.at(fid).inode;
  }

  Task open_as(Fid fid, Bytes name, Access access, Disposition disposition, Kind kind) {
    Handle& handle = handles_[fid];
    Bytes contexts;
    if (access == Access::kChangeAndDelete) {
      handle.lease = std::hash<std::string_view>()(text_of(name));
      contexts = context(
          "RqLs", joined(handle.lease, client_.identity(), kFullLease, uint32_t{0}, uint64_t{0}),
          false);
    }
    put(contexts, context("QFid", {}, true));

    constexpr uint16_t kNameOffset = kHeaderSize + 56;
    constexpr uint32_t kImpersonate = 2;
    constexpr uint32_t kShareAll = 7;
    const uint8_t caching = handle.lease == 0 ? 0 : 0xff;
    const Bytes padding(-name.size() % 8);
    const Message reply =
        co_await link_.call(Command::kCreate, uint16_t{57}, uint8_t{0}, caching, kImpersonate,
                            uint64_t{0}, uint64_t{0}, access, uint32_t{0}, kShareAll, disposition,
                            kind, kNameOffset, static_cast<uint16_t>(name.size()),
                            static_cast<uint32_t>(kNameOffset + name.size() + padding.size()),
                            static_cast<uint32_t>(contexts.size()), name, padding, contexts);
    const uint32_t lease = take_handle(reply, handle);
    if (handle.lease == 0) co_return;
    if (const auto other = sole_writers_->find(handle.inode); other != sole_writers_->end()) {
      expect(other->second == &client_ || other->second->lost(),
             "{} was opened while another client had a lease to cache its writes", narrow(name));
    }
    if ((lease & kCachesWrites) != 0) (*sole_writers_)[handle.inode] = &client_;
  }

  // Returns what its lease allows.
  static uint32_t take_handle(const Message& reply, Handle& handle) {
    handle.size = reply.body().at<uint64_t>(48);
    handle.id = reply.body().at<decltype(handle.id)>(64);
    uint32_t lease = 0;
    for (const Fields& each : chain(reply.whole.from(reply.body().at<uint32_t>(80)))) {
      const std::string_view name = text_of(each.from(each.at<uint16_t>(4)).take_bytes(4));
      const Fields data = each.from(each.at<uint16_t>(10));
      constexpr uint32_t kBeingBroken = 2;
      if (name == "QFid") handle.inode = data.at<uint64_t>(0);
      if (name == "RqLs" && (data.at<uint32_t>(20) & kBeingBroken) == 0)
        lease = data.at<uint32_t>(16);
    }
    return lease;
  }

  void stop_caching(const Handle& handle) {
    const auto found = sole_writers_->find(handle.inode);
    if (handle.lease != 0 && found != sole_writers_->end() && found->second == &client_)
      sole_writers_->erase(found);
  }

  void give_up_lease(Fields notice) {
    constexpr uint32_t kWantsAnswer = 1;
    for (const auto& [fid, handle] : handles_) {
      if (handle.lease == notice.at<uint64_t>(8)) stop_caching(handle);
    }
    if ((notice.at<uint32_t>(4) & kWantsAnswer) == 0) return;
    link_.send(Command::kBreak, uint64_t{36}, notice.from(8).take_bytes(16),
               notice.at<uint32_t>(28), uint64_t{0});
  }

  std::shared_ptr<SoleWriters> sole_writers_;
  Link link_{client_, [this](Fields notice) { give_up_lease(notice); }};
  std::string folder_;
  std::map<Fid, Handle> handles_;
};

}  // namespace
}  // namespace smb

DialectMaker smb_dialect() {
  return [sole_writers = std::make_shared<smb::SoleWriters>()](Client& client) {
    return std::make_unique<smb::Smb>(client, sole_writers);
  };
}

}  // namespace understudy::load
