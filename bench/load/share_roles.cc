// The users of a file share. Each keeps one file open for the whole run, or one upload.
#include <deque>

#include "load/archive.h"
#include "load/editors.h"
#include "load/protocols.h"

namespace understudy::load {
namespace {

// Uploads one file after another. Unless they stay, each goes by turns over the old one and in its
// place.
class Uploader final : public User {
 public:
  using User::User;

 private:
  // Chunks are read back late, so that some are always written before a crash and read after it.
  static constexpr size_t kUnreadChunks = 4;
  static constexpr double kSecondsPerFile = 4;

  Task take_file() override {
    chunks_ = std::clamp(plan().rate * kSecondsPerFile, 8., 128.) * (.5 + random().fraction());
    return create(fid_, file_);
  }

  bool may_operate() const override { return started_ < chunks_; }

  Task operate() override {
    const size_t chunk = started_++;
    co_await write(fid_, file_, chunk * kChunkSize, chunk_content(file_, chunk));
    if (random().fraction() < workload().traffic.read_back) unread_.push_back(chunk);
    if (unread_.size() > kUnreadChunks) co_await read_back();
    if (++finished_ == chunks_) co_await begin_next_file();
  }

  Task verify() override {
    while (!unread_.empty()) co_await read_back();
    co_await check_attributes(fid_, file_);
  }

  Task read_back() {
    const size_t chunk = unread_.front();
    unread_.pop_front();
    return read(fid_, file_, chunk * kChunkSize, chunk_content(file_, chunk));
  }

  Task begin_next_file() {
    co_await verify();
    file_.key = random().next();
    ++files_;
    if (workload().traffic.archive) {
      co_await close(fid_);
      file_.path.name = fmt::format("upload{}-{}", index(), files_);
      co_await create(fid_, file_);
    } else if (files_ % 2 == 0) {
      co_await remove(fid_, file_);
      co_await create(fid_, file_);
    }
    started_ = finished_ = 0;
  }

  File file_ = own_file("upload");
  size_t chunks_ = 0;
  size_t started_ = 0;
  size_t finished_ = 0;
  size_t files_ = 0;
  std::deque<size_t> unread_;
};

class Viewer final : public User {
 public:
  Viewer(Cell& cell, size_t index, Share& share)
      : User(cell, index, share), file_(share.videos[random().zipf(share.videos.size())]) {}

 private:
  Task take_file() override { return open_file(fid_, file_); }

  Task operate() override {
    const size_t chunk = next_chunk_++ % kChunksPerVideo;
    const size_t size = plan().role == Role::kSlowReader ? kSlowReadSize : kChunkSize;
    return read(fid_, file_, chunk * kChunkSize, chunk_content(file_, chunk, size));
  }

  Task verify() override {
    co_await operate();
    co_await check_attributes(fid_, file_);
  }

  File& file_;
  size_t next_chunk_ = 0;
};

// Writes half a file, locks it, and says nothing more until the end.
class Sleeper final : public User {
 public:
  using User::User;

 private:
  Task take_file() override {
    co_await create(fid_, file_);
    co_await lock(fid_, file_);
    co_await write(fid_, file_, 0, chunk_content(file_, 0, kBlockSize));
    co_await operate();
    share_.drafts.push_back(&file_);
  }

  Task operate() override { return check_attributes(fid_, file_); }

  Task verify() override {
    co_await operate();
    co_await write(fid_, file_, kBlockSize, chunk_content(file_, 1, kBlockSize));
    const Fid second = new_fid();
    co_await open_file(second, file_);
    co_await lock(second, file_);
    for (size_t half = 0; half < 2; ++half) {
      co_await read(second, file_, half * kBlockSize, chunk_content(file_, half, kBlockSize));
    }
    co_await close(second);
  }

  File file_ = own_file("draft");
};

template <class Chatty>
class ShareCell final : public Cell {
 public:
  ShareCell(Shift& shift, const Workload& workload, const CellPlan& plan, DialectMaker make_dialect)
      : Cell(shift, workload, plan), share_{std::move(make_dialect)} {
    Random keys(key_of({plan.clients[0].seed, 0}));
    for (size_t i = 0; i <= count(Role::kChatty) / 16; ++i) {
      share_.documents.push_back({{"", fmt::format("document{}", i)}, keys.next()});
      share_.documents.back().blocks.resize(kBlocksPerDocument);
    }
    for (size_t i = 0; i <= count(Role::kDownloader) / 8; ++i) {
      share_.videos.push_back({{"", fmt::format("video{}", i)}, keys.next()});
    }
    if constexpr (std::is_same_v<Chatty, Clerk>) share_.teams = Clerk::teams(count(Role::kChatty));
  }

 private:
  std::unique_ptr<Client> make_client(size_t index) override {
    const Role role = plan().clients[index].role;
    // The first client makes the folder that the other roles need.
    if (role == Role::kChatty && workload().traffic.archive &&
        (index > 0 || workload().traffic.flat_out)) {
      return make_archive_user(*this, index, share_.make_dialect);
    }
    if (role == Role::kChatty) return std::make_unique<Chatty>(*this, index, share_);
    if (role == Role::kUploader) return std::make_unique<Uploader>(*this, index, share_);
    if (role == Role::kIdle) return std::make_unique<Sleeper>(*this, index, share_);
    return std::make_unique<Viewer>(*this, index, share_);
  }

  Share share_;
};

}  // namespace

std::unique_ptr<Cell> make_ninep_cell(Shift& shift, const Workload& workload,
                                      const CellPlan& plan) {
  return std::make_unique<ShareCell<Editor>>(shift, workload, plan, ninep_dialect());
}

std::unique_ptr<Cell> make_smb_cell(Shift& shift, const Workload& workload, const CellPlan& plan) {
  return std::make_unique<ShareCell<Clerk>>(shift, workload, plan, smb_dialect());
}

std::unique_ptr<Cell> make_nfs_cell(Shift& shift, const Workload& workload, const CellPlan& plan) {
  return std::make_unique<ShareCell<Clerk>>(shift, workload, plan, nfs_dialect());
}

}  // namespace understudy::load
