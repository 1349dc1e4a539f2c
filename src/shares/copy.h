// Copies a folder from a group's checkpoints to an arrival, and each time only what has changed.
#pragma once

#include <functional>
#include <set>

#include "shares/orders.h"
#include "volume/fetched_files.h"

namespace understudy::shares {

// No other checkpoint would do better.
class Unmovable : public Error {
 public:
  using Error::Error;
};

// The numbers by which files name their owners, and the entries of their access lists.
struct Owners {
  std::set<uint32_t> users;
  std::set<uint32_t> groups;
};

class Copy {
 public:
  struct Pass {
    uint64_t files = 0;      // With folders.
    uint64_t bytes = 0;      // That were sent.
    uint64_t uncounted = 0;  // Files that closing the folder would leave open.
    uint64_t strays = 0;     // Files elsewhere that it would close, at least.
  };

  // `arrival` is the absolute path of an empty one.
  Copy(Path arrival, std::function<void(Step)> send);

  // The arrival is like the folder once the steps have been taken. If reading throws, the next pass
  // carries on from there.
  Pass pass(volume::FetchedFiles& source, volume::Inode folder);
  // Of all that has been sent.
  const Owners& owners() const { return owners_; }

 private:
  // What the arrival has under one name.
  struct Copied {
    volume::Inode inode = 0;
    bool is_shared = false;    // It is only a name, of a file in `shared_`.
    uint64_t fingerprint = 0;  // Zero while it differs from any version of the original.
    uint64_t size = 0;
    std::map<uint64_t, uint64_t> pieces;  // The fingerprints of those with data, likewise.
    std::map<std::string, Copied> children;
  };

  // A folder that the pass is in. The agent enters it only once something in it has changed.
  struct Level {
    std::string name;
    Copied* folder = nullptr;
  };

  void send(Step step);
  void update(const std::string& path, Copied& copied);
  void update_names(Copied& folder);
  void update_content(const std::string& path, Copied& file, uint64_t size);
  void make(const std::string& name, Copied& copied, volume::Inode inode, bool may_share);
  void send_piece(const std::string& path, Copied& file, uint64_t piece, uint64_t size);
  std::string path_of(const std::string& name) const;
  std::string path_of_shared(volume::Inode inode) const;

  Path arrival_;
  std::function<void(Step)> send_;
  Copied top_;
  std::map<volume::Inode, Copied> shared_;
  Owners owners_;

  // Of the present pass.
  volume::FetchedFiles* source_ = nullptr;
  Pass pass_;
  std::vector<Level> levels_;
  size_t entered_ = 0;
  std::map<volume::Inode, std::pair<uint32_t, std::string>>
      names_missing_;  // And one that is seen.
};

}  // namespace understudy::shares
