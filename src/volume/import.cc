// Makes a volume's first checkpoint from directories on this host.
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/paths.h"
#include "base/set_aside.h"
#include "volume/builder.h"
#include "volume/data_folders.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

// For the volume's results, which are negated errno values.
int64_t expect(int64_t result, std::string_view path) {
  if (result < 0) throw SystemError(-result, fmt::format("cannot import {}", path));
  return result;
}

[[noreturn]] void refuse_aside(const std::string& folder) {
  throw Error(
      "the files of {} have been moved into its {}, since they are from before an earlier `init`. "
      "To import them all the same, stop this host's cover services and run `understudy cover "
      "--remove`. Otherwise move that folder away",
      folder, kAsideFolder);
}

// What fallocate(2) has set aside, which SEEK_DATA takes for holes. Where the file system cannot
// list that, the count of blocks tells only whether it is the whole file.
std::vector<Extent> reserved_in(const Fd& file, const struct stat& status) {
  constexpr uint32_t kAtOnce = 64;
  alignas(fiemap) std::array<uint8_t, sizeof(fiemap) + kAtOnce * sizeof(fiemap_extent)> buffer{};
  fiemap& map = *new (buffer.data()) fiemap{.fm_extent_count = kAtOnce};
  std::vector<Extent> reserved;
  do {
    map.fm_length = FIEMAP_MAX_OFFSET - map.fm_start;
    if (::ioctl(file.get(), FS_IOC_FIEMAP, &map) != 0) {
      const bool is_whole = status.st_blocks * S_BLKSIZE >= status.st_size;
      if (is_whole) reserved.push_back({0, static_cast<uint64_t>(status.st_size)});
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

class Importer {
 public:
  Importer(Builder& builder, const TrustedXattrs& trusted)
      : builder_(builder), files_(builder.files()), trusted_(trusted) {}

  void import(const Import& import) {
    inspect_ = import.inspect;
    takes_stale_files_ = import.takes_stale_files;
    top_ = kRootInode;
    for (const Path& name : Path(import.to).relative_path()) {
      if (name.empty()) continue;
      int64_t next = files_.lookup(top_, name.native());
      if (next == -ENOENT)
        next = files_.create(top_, name.native(), {.mode = S_IFDIR | 0755}, now_);
      top_ = expect(next, import.to);
    }
    // A cover may be moving them, and the listing may then have neither name.
    const auto require_in_place = [&] {
      if (!takes_stale_files_ && has_files_aside(import.from)) refuse_aside(import.to);
    };
    require_in_place();
    walk_host(
        import.from, [this](const HostItem& item) { enter(item); },
        [this](const HostItem& item) { leave(item); });
    require_in_place();
  }

  Copied copied() const { return copied_; }

 private:
  static constexpr Inode kFurtherName = 0;
  static constexpr Inode kAside = ~Inode{0};  // The aside folder, or a child of it.

  void enter(const HostItem& item) { open_.push_back(open_.empty() ? top_ : add(item)); }

  Inode parent() const {
    return *std::find_if(open_.rbegin(), open_.rend(), [](Inode open) { return open != kAside; });
  }

  Inode add(const HostItem& item) {
    const struct stat& status = item.status;
    const std::string path = item.trail.shown();
    if (is_aside_folder(item.entry.name, status)) {
      if (!takes_stale_files_) refuse_aside(Path(path).parent_path());
      return kAside;
    }
    if (open_.back() == kAside && open_.rbegin()[1] != kAside) return kAside;
    const HostIdentity identity = HostIdentity::of(status);
    if (const auto first = linked_.find(identity); first != linked_.end()) {
      expect(files_.link(first->second, parent(), item.entry.name, now_), path);
      return kFurtherName;
    }
    const std::string target = S_ISLNK(status.st_mode) ? read_link(item) : "";
    const NewInode what{.mode = status.st_mode, .device = status.st_rdev, .target = target};
    const Inode inode = expect(files_.create(parent(), item.entry.name, what, now_), path);
    if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) linked_[identity] = inode;
    if (S_ISREG(status.st_mode)) copy_content(inode, item, path);
    return inode;
  }

  void leave(const HostItem& item) {
    const Inode inode = open_.back();
    open_.pop_back();
    if (inode == kFurtherName || inode == kAside) return;
    ++copied_.files;
    const struct stat& status = item.status;
    copy_xattrs(inode, item);
    if (is_flagged(item) && copied_.refused++ == 0) copied_.first_refused = item.trail.shown();
    files_.change(inode,
                  {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim},
                  now_);
  }

  // With chattr(1), in a way that restrains the server. The volume has no such flags.
  static bool is_flagged(const HostItem& item) {
    struct statx status {};
    ::statx(item.entry.directory, item.entry.name, AT_SYMLINK_NOFOLLOW, 0, &status);
    return (status.stx_attributes & (STATX_ATTR_IMMUTABLE | STATX_ATTR_APPEND)) != 0;
  }

  static std::string read_link(const HostItem& item) {
    std::string target(PATH_MAX, 0);
    target.resize(must(::readlinkat(item.entry.directory, item.entry.name, target.data(), PATH_MAX),
                       "cannot read {}", item.trail.shown()));
    return target;
  }

  void copy_content(Inode inode, const HostItem& item, const std::string& path) {
    const Path inspected = path;
    inspect_(inspected, {});
    const Fd file(must(::openat(item.entry.directory, item.entry.name,
                                O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC),
                       "cannot open {}", path));
    const uint64_t size = item.status.st_size;
    // Finding a hole can cost as much as the data before it, so each is sought once.
    for (uint64_t offset = 0, hole = 0; offset < size;) {
      if (offset >= hole) {
        const off_t data = ::lseek(file.get(), offset, SEEK_DATA);
        if (data < 0 && errno == ENXIO) break;
        offset = must(data, "cannot read {}", path);
        hole = must(::lseek(file.get(), data, SEEK_HOLE), "cannot read {}", path);
      }
      const uint64_t overlap = std::min(offset, Import::kOverlap);
      MutableBytes piece = MutableBytes(buffer_).first(overlap + std::min(hole - offset, kMiB));
      piece = piece.first(read(file, piece, offset - overlap, path));
      if (piece.size() <= overlap) break;
      inspect_(inspected, piece);
      offset += expect(files_.write(inode, offset, piece.subspan(overlap), now_), path);
      copied_.bytes += piece.size() - overlap;
      builder_.write_back_if_due();
    }
    expect(files_.truncate(inode, size, now_), path);
    if (item.status.st_blocks * uint64_t{S_BLKSIZE} <= files_.attributes(inode).blocks * kBlockSize)
      return;
    for (const Extent extent : reserved_in(file, item.status))
      expect(builder_.reserve(inode, extent), path);
  }

  static size_t read(const Fd& file, MutableBytes into, uint64_t offset, std::string_view path) {
    try {
      return read_at(file.get(), into, offset);
    } catch (const SystemError& error) {
      throw SystemError(error.code(), fmt::format("cannot read {}", path));
    }
  }

  void copy_xattrs(Inode inode, const HostItem& item) {
    FileSystem::Xattrs xattrs = item.xattrs();
    if (const auto more = trusted_.find(HostIdentity::of(item.status)); more != trusted_.end()) {
      xattrs.insert(more->second.begin(), more->second.end());
    }
    if (xattrs.empty() || files_.store_xattrs(inode, xattrs, now_) == 0) return;
    throw Error("cannot import {}: its extended attributes are more than the volume can hold",
                item.trail.shown());
  }

  Builder& builder_;
  FileSystem& files_;
  const TrustedXattrs& trusted_;
  FileTime now_ = std::chrono::system_clock::now().time_since_epoch();
  Import::Inspect inspect_;
  bool takes_stale_files_ = false;
  Inode top_ = kRootInode;
  std::vector<Inode> open_;  // What has been entered and not left.
  std::map<HostIdentity, Inode> linked_;
  Bytes buffer_ = Bytes(Import::kOverlap + kMiB);
  Copied copied_;
};

// Resolves the sources, and drops an import that another one covers.
std::vector<Import> checked(std::vector<Import> imports, const Folder& folder) {
  std::ranges::sort(imports, [](const Import& a, const Import& b) { return a.to < b.to; });
  std::vector<Import> kept;
  for (const Import& import : imports) {
    if (!std::filesystem::is_directory(import.from)) {
      throw Error(
          "the data folder {} is not a directory on this host; create it, or correct `data`",
          import.from.string());
    }
    const Path from = std::filesystem::canonical(import.from);
    if (is_within(std::filesystem::weakly_canonical(folder->name()), from)) {
      throw Error("the state folder lies inside the data folder {}; move it out", from.string());
    }
    const auto covers = [&](const Import& other) { return is_within(import.to, other.to); };
    if (std::ranges::none_of(kept, covers)) kept.emplace_back(import).from = from;
  }
  return kept;
}

}  // namespace

Copied create(const Folder& folder, const std::vector<Import>& imports, Index index, Bytes note,
              const TrustedXattrs& trusted) try {
  const std::vector<Import> sources = checked(imports, folder);
  Builder builder(folder);
  Importer importer(builder, trusted);
  DataFolders folders;
  for (const Import& import : sources) {
    importer.import(import);
    folders.push_back(import.to);
  }
  if (!folders.empty()) expect(record_data_folders(builder.files(), folders), "so many folders");
  builder.commit(index, std::move(note));
  return importer.copied();
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot import {}", error.path1().string()));
}

}  // namespace understudy::volume
