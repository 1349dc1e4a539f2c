#include "volume/host_file.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "volume/block.h"

namespace understudy::volume {

HostFile::HostFile(const HostEntry& entry, const struct stat& status, std::string path)
    : file_(must(
          ::openat(entry.directory, entry.name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC),
          "cannot open {}", path)),
      size_(status.st_size),
      allocated_(status.st_blocks * S_BLKSIZE),
      path_(std::move(path)) {}

// Finding a hole can cost as much as the data before it, so each is sought once.
std::vector<Extent> HostFile::find_pieces(const std::function<void(Extent)>& take) const {
  uint64_t blocks = 0;
  for (uint64_t offset = 0; offset < size_;) {
    const off_t data = ::lseek(file_.get(), offset, SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    offset = must(data, "cannot read {}", path_);
    const uint64_t hole = std::min<uint64_t>(
        must(::lseek(file_.get(), data, SEEK_HOLE), "cannot read {}", path_), size_);
    while (offset < hole) {
      const uint64_t length = std::min(hole - offset, kLongestPiece);
      take({std::exchange(offset, offset + length), length});
      blocks += blocks_for(length);
    }
  }
  return allocated_ > blocks * kBlockSize ? reserved() : std::vector<Extent>();
}

HostFile::Piece HostFile::read(Extent extent, const Import::Inspect& inspect) const {
  const uint64_t overlap = std::min(extent.offset, Import::kOverlap);
  const auto buffer = std::make_shared<Bytes>(overlap + extent.length);
  try {
    buffer->resize(read_at(file_.get(), *buffer, extent.offset - overlap));
  } catch (const SystemError& error) {
    throw SystemError(error.code(), fmt::format("cannot read {}", path_));
  }
  if (buffer->size() <= overlap) return {};
  inspect(path_, *buffer);
  return {extent.offset, {buffer, ByteView(*buffer).subspan(overlap)}};
}

// Where the file system cannot list that, the count of blocks tells only whether it is the whole
// file.
std::vector<Extent> HostFile::reserved() const {
  constexpr uint32_t kAtOnce = 64;
  alignas(fiemap) std::array<uint8_t, sizeof(fiemap) + kAtOnce * sizeof(fiemap_extent)> buffer{};
  fiemap& map = *new (buffer.data()) fiemap{.fm_extent_count = kAtOnce};
  std::vector<Extent> reserved;
  do {
    map.fm_length = FIEMAP_MAX_OFFSET - map.fm_start;
    if (::ioctl(file_.get(), FS_IOC_FIEMAP, &map) != 0) {
      if (allocated_ >= size_ && size_ > 0) reserved.push_back({0, size_});
      break;
    }
    for (const fiemap_extent& extent : std::span(&map.fm_extents[0], map.fm_mapped_extents)) {
      if (extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) {
        reserved.push_back({extent.fe_logical, extent.fe_length});
      }
      map.fm_start = extent.fe_logical + extent.fe_length;
    }
  } while (map.fm_mapped_extents == kAtOnce);
  return reserved;
}

}  // namespace understudy::volume
