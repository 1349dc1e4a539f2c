// The model of a cell's part of a file share, and what all of its users have in common.
#pragma once

#include "load/session.h"

namespace understudy::load {

inline constexpr size_t kBlockSize = 512;
inline constexpr size_t kBlocksPerDocument = 64;
inline constexpr size_t kChunksPerVideo = 8;

// Replaced whole by its author, and read by colleagues. Version zero is not yet written.
struct Memo {
  File file;
  SharedValue value;
};

struct Team {
  std::string folder;
  std::vector<Memo> memos;
};

struct Share {
  DialectMaker make_dialect;
  std::vector<File> documents;  // Read, overwritten and locked by chatty clients.
  std::vector<File> videos;     // Only read.
  std::vector<File*> drafts;    // Half written and locked, each by an idle client.
  std::vector<Team> teams;      // Only in an office.
};

inline Content chunk_content(const File& file, size_t chunk, size_t size = kChunkSize) {
  return {key_of({file.key, chunk}), size};
}

class User : public Session {
 public:
  User(Cell& cell, size_t index, Share& share)
      : Session(cell, index, share.make_dialect), share_(share) {}

 protected:
  virtual Task take_file() = 0;

  File own_file(std::string_view kind) {
    return {{"", fmt::format("{}{}", kind, index())}, random().next()};
  }

  Share& share_;
  const Fid fid_ = new_fid();

 private:
  Task open() final {
    co_await attach();
    if (index() == 0) co_await fill_share();
    co_await take_file();
  }

  Task fill_share() {
    for (const Team& team : share_.teams) co_await dialect().make_folder(team.folder);
    for (File& document : share_.documents) {
      co_await create(fid_, document);
      co_await write(fid_, document, kBlocksPerDocument * kBlockSize,
                     chunk_content(document, 0, 1));
      co_await close(fid_);
    }
    for (File& video : share_.videos) {
      co_await create(fid_, video);
      for (size_t chunk = 0; chunk < kChunksPerVideo; ++chunk) {
        co_await write(fid_, video, chunk * kChunkSize, chunk_content(video, chunk));
      }
      co_await close(fid_);
    }
  }
};

}  // namespace understudy::load
