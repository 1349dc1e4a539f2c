// A regular file of this host, as an import reads it. Any threads may use one at once.
#pragma once

#include "volume/host_tree.h"
#include "volume/stored.h"

namespace understudy::volume {

class HostFile {
 public:
  static constexpr uint64_t kLongestPiece = kMiB;

  struct Piece {
    uint64_t offset = 0;
    SharedBytes bytes;
  };

  // Whatever it has gained since `status` is left out.
  HostFile(const HostEntry& entry, const struct stat& status, std::string path);

  // Names each piece of its data. Returns what fallocate(2) has set aside, which passes for holes.
  std::vector<Extent> find_pieces(const std::function<void(Extent)>& take) const;
  // Short if the file has shrunk.
  Piece read(Extent extent, const Import::Inspect& inspect) const;

 private:
  std::vector<Extent> reserved() const;

  Fd file_;
  uint64_t size_;
  uint64_t allocated_;
  std::string path_;
};

}  // namespace understudy::volume
