// Files over NFSv4.1.
#include <filesystem>

#include "load/dialect.h"
#include "load/nfs_link.h"

namespace understudy::load {
namespace nfs {
namespace {

// A third of the usual lease.
constexpr Duration kRenewal = 20s;

// Attributes in a mask's first word, and then in its second.
constexpr uint32_t kSize = 1U << 4;
constexpr uint32_t kInode = 1U << 20;
constexpr uint32_t kMode = 1U << 1;
constexpr uint32_t kLinksAndTimes = 1U << 3 | 1U << 20 | 1U << 21;

using StateId = Fixed<16>;

struct OpenFile {
  std::string handle;
  StateId state{};
  std::optional<StateId> lock_state;
};

Results take_attributes(Results& reply) {
  reply.skip_words(reply.word());
  return Results(bytes_of(reply.text()));
}

uint64_t take_nanoseconds(Results& values) {
  const uint64_t seconds = values.number();
  return seconds * 1'000'000'000 + values.word();
}

Compound& ask_for_facts(Compound& compound) {
  return compound.add(Op::kGetAttributes, 2, kSize | kInode, kMode | kLinksAndTimes);
}

Facts take_facts(Results& reply) {
  reply.enter(Op::kGetAttributes);
  Results values = take_attributes(reply);
  Facts facts;
  facts.size = values.number();
  facts.inode = values.number();
  facts.mode = values.word();
  facts.links = values.word();
  facts.changed = take_nanoseconds(values);
  facts.modified = take_nanoseconds(values);
  return facts;
}

class Nfs final : public Dialect {
 public:
  using Dialect::Dialect;

 private:
  // A request that starts by going to a file or a folder.
  struct Request : Compound {
    bool looks_up = false;
  };

  struct Call : Link::Call {
    bool looks_up;

    Results await_resume() const {
      Results reply = Link::Call::await_resume();
      reply.enter(Op::kPutHandle);
      if (looks_up) reply.enter(Op::kLookUp);
      return reply;
    }
  };

  Request in_folder(std::string_view folder) const {
    Request request{{}, !folder.empty()};
    request.add(Op::kPutHandle, folder_);
    if (request.looks_up) request.add(Op::kLookUp, folder);
    return request;
  }

  Request at_file(Fid fid) const {
    Request request;
    request.add(Op::kPutHandle, files_.at(fid).handle);
    return request;
  }

  template <class... Values>
  Call call(Request& request, const Values&... more) {
    return {link_.call(request.add(more...)), request.looks_up};
  }

  // For one operation whose result says nothing more.
  template <class... Values>
  Task perform(Request request, Op op, Values... arguments) {
    Results reply = co_await call(request, op, arguments...);
    reply.enter(op);
  }

  Client::Frame find_frame(ByteView input) override { return Link::find_frame(input); }

  void keep_alive(Instant now) override {
    if (now - kRenewal > link_.last_call() && !client_.busy()) client_.launch(renew());
  }

  Task renew() {
    const Compound nothing;
    co_await link_.call(nothing);
  }

  Task attach(const std::string& folder, bool make_it) override {
    co_await link_.set_up();
    const std::filesystem::path top =
        std::filesystem::path(client_.workload().export_path).relative_path();
    if (make_it) {
      co_await go_to(top);
      co_await make_folder(folder);
    }
    const std::filesystem::path own = top / folder;
    co_await go_to(own);
  }

  Task go_to(const std::filesystem::path& path) {
    Compound walk;
    walk.add(Op::kPutRoot);
    for (const auto& name : path) {
      if (!name.empty()) walk.add(Op::kLookUp, name.native());
    }
    Results reply = co_await link_.call(walk.add(Op::kGetHandle));
    reply.enter(Op::kPutRoot);
    for (size_t i = 2; i < walk.count(); ++i) reply.enter(Op::kLookUp);
    reply.enter(Op::kGetHandle);
    folder_ = reply.text();
  }

  Task make_folder(const std::string& name) override {
    constexpr int kFolder = 2;
    return perform(in_folder({}), Op::kCreate, kFolder, name, 2, 0, kMode, 4, 0700);
  }

  Task list(const std::string& folder, Listing& listing) override {
    constexpr int kRoom = 16 * kKiB;
    uint64_t position = 0;
    uint64_t verifier = 0;
    for (bool ended = false; !ended;) {
      Request request = in_folder(folder);
      Results reply =
          co_await call(request, Op::kList, position, verifier, kRoom, kRoom, 1, kInode);
      reply.enter(Op::kList);
      verifier = reply.number();
      while (reply.word() != 0) {
        position = reply.number();
        const std::string_view name = reply.text();
        listing.emplace(name, take_attributes(reply).number());
      }
      ended = reply.word() != 0;
    }
  }

  Task look_up(const Path& path, Facts& facts) override {
    Request request = in_folder(path.folder);
    ask_for_facts(request.add(Op::kLookUp, path.name));
    Results reply = co_await call(request);
    reply.enter(Op::kLookUp);
    facts = take_facts(reply);
  }

  Task create(Fid fid, const Path& path, uint64_t& inode) override {
    return open_as(fid, path, true, inode);
  }

  Task open(Fid fid, const Path& path, uint64_t& inode) override {
    return open_as(fid, path, false, inode);
  }

  // Each open file has an owner of its own, so that two of one file stay apart.
  Task open_as(Fid fid, const Path& path, bool fresh, uint64_t& inode) {
    constexpr int kReadAndWriteUndelegated = 0x403;
    constexpr int kUnlessItExists = 1;
    Request request = in_folder(path.folder);
    request.add(Op::kOpen, 0, kReadAndWriteUndelegated, 0, uint64_t{0}, 4, fid, fresh ? 1 : 0);
    if (fresh) request.add(kUnlessItExists, 2, 0, kMode, 4, kFileMode);
    ask_for_facts(request.add(0, path.name, Op::kGetHandle));
    Results reply = co_await call(request);
    reply.enter(Op::kOpen);
    const auto state = reply.take<StateId>();
    reply.skip_words(6);  // How the folder changed, and flags.
    reply.skip_words(reply.word());
    constexpr uint32_t kNoneWithReason = 3;
    if (reply.word() == kNoneWithReason) reply.skip_words(1);
    reply.enter(Op::kGetHandle);
    files_[fid] = {std::string(reply.text()), state};
    inode = take_facts(reply).inode;
  }

  Task write(Fid fid, uint64_t offset, Content content, size_t& written) override {
    constexpr int kUnstable = 0;
    Request request = at_file(fid);
    Results reply =
        co_await call(request, Op::kWrite, files_.at(fid).state, offset, kUnstable, content);
    reply.enter(Op::kWrite);
    written = reply.word();
    reply.skip_words(1);  // How stable it is.
    const uint64_t verifier = reply.number();
    expect(std::exchange(write_verifier_, verifier).value_or(verifier) == verifier,
           "the server says that it has restarted, and may have lost writes");
  }

  Task read(Fid fid, uint64_t offset, uint32_t size, ByteView& data) override {
    Request request = at_file(fid);
    Results reply = co_await call(request, Op::kRead, files_.at(fid).state, offset, size);
    reply.enter(Op::kRead);
    reply.skip_words(1);  // Whether the file ends here.
    data = bytes_of(reply.text());
  }

  Task describe(Fid fid, Facts& facts) override {
    Request request = at_file(fid);
    ask_for_facts(request);
    Results reply = co_await call(request);
    facts = take_facts(reply);
  }

  static constexpr int kWriteLock = 2;

  Task lock(Fid fid, size_t range, bool& granted) override {
    constexpr uint32_t kDenied = 10'010;
    OpenFile& file = files_.at(fid);
    Request request = at_file(fid);
    request.add(Op::kLock, kWriteLock, 0, offset_of_range(range), uint64_t{1});
    if (file.lock_state) {
      request.add(0, *file.lock_state, 0);
    } else {
      request.add(1, 0, file.state, 0, uint64_t{0}, 4, fid);
    }
    Results reply = co_await call(request);
    granted = reply.enter(Op::kLock, kDenied);
    if (granted) file.lock_state = reply.take<StateId>();
  }

  Task unlock(Fid fid, size_t range) override {
    StateId& state = files_.at(fid).lock_state.value();
    Request request = at_file(fid);
    Results reply = co_await call(request, Op::kUnlock, kWriteLock, 0, state,
                                  offset_of_range(range), uint64_t{1});
    reply.enter(Op::kUnlock);
    state = reply.take<StateId>();
  }

  Task rename(Fid /*fid*/, const Path& path, const std::string& new_name) override {
    Request request = in_folder(path.folder);
    Results reply = co_await call(request, Op::kSaveHandle, Op::kRename, path.name, new_name);
    reply.enter(Op::kSaveHandle);
    reply.enter(Op::kRename);
  }

  Task close(Fid fid) override {
    Request request = at_file(fid);
    return perform(std::move(request), Op::kClose, 0, files_.extract(fid).mapped().state);
  }

  Task remove(Fid fid, const Path& path) override {
    co_await close(fid);
    const Task removal = perform(in_folder(path.folder), Op::kRemove, path.name);
    co_await removal;
  }

  Link link_{client_};
  std::string folder_;  // Its handle.
  std::map<Fid, OpenFile> files_;
  std::optional<uint64_t> write_verifier_;
};

}  // namespace
}  // namespace nfs

DialectMaker nfs_dialect() {
  return [](Client& client) { return std::make_unique<nfs::Nfs>(client); };
}

}  // namespace understudy::load
