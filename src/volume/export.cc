// Writes a stored volume out as a plain tree. Everything is created anew, relative to an open
// directory, so no name or link that a client made can lead outside the target.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/paths.h"
#include "base/report.h"
#include "volume/file_system.h"
#include "volume/store.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

// An entry of a directory in the target.
struct Destination {
  int directory;
  Path path;  // From the target's root.

  std::string name() const { return path.filename(); }

  template <class Result>
  Result check(Result result) const {
    return must(result, "cannot export /{}", printable(path.string()));
  }
};

class Exporter {
 public:
  Exporter(FileSystem& files, const Path& target, OnDamage on_damage)
      : files_(files),
        on_damage_(on_damage),
        target_(target),
        root_(open_file(target, O_RDONLY | O_DIRECTORY)) {}

  void export_path(const Path& path) {
    const Path relative = (path.has_filename() ? path : path.parent_path()).relative_path();
    const Inode inode = resolve(relative);
    if (relative.empty()) return write_children(inode, root_.get(), {});
    const Path parent = target_ / relative.parent_path();
    std::filesystem::create_directories(parent);
    write(inode, {open_file(parent, O_RDONLY | O_DIRECTORY).get(), relative});
  }

  Copied finish() {
    must(::syncfs(root_.get()), "cannot sync {}", target_.string());
    return copied_;
  }

 private:
  Inode resolve(const Path& path) {
    int64_t inode = kRootInode;
    for (const Path& name : path) {
      inode = name == ".." ? -ENOENT : files_.lookup(inode, name.native());
      if (inode < 0)
        throw Error(
            "the group's files do not include /{}; name a folder of `data`, by its whole path",
            path.string());
    }
    return inode;
  }

  void write(Inode inode, const Destination& to) {
    try {
      write_sound(inode, to);
    } catch (const Damaged& damage) {
      if (on_damage_ == OnDamage::kThrow) throw;
      // A directory stays, with the entries that came before the damage.
      ::unlinkat(to.directory, to.name().c_str(), 0);
      linked_.erase(inode);
      report_warning("/{} is missing or incomplete: {}", to.path.string(), damage.what());
      ++copied_.damaged;
    }
  }

  void write_sound(Inode inode, const Destination& to) {
    const Attributes attributes = files_.attributes(inode);
    const std::string name = to.name();
    if (const auto first = linked_.find(inode); first != linked_.end()) {
      to.check(::linkat(root_.get(), first->second.c_str(), to.directory, name.c_str(), 0));
      return;
    }
    if (S_ISDIR(attributes.mode)) {
      to.check(::mkdirat(to.directory, name.c_str(), 0700));
      const Fd directory = open(to, O_RDONLY | O_DIRECTORY);
      write_children(inode, directory.get(), to.path);
    } else if (S_ISREG(attributes.mode)) {
      write_content(inode, attributes.size, to);
    } else if (S_ISLNK(attributes.mode)) {
      to.check(::symlinkat(files_.read_link(inode).c_str(), to.directory, name.c_str()));
    } else if (!tolerate(::mknodat(to.directory, name.c_str(), attributes.mode & (S_IFMT | 0600),
                                   attributes.device),
                         to)) {
      return;
    }
    if (!S_ISDIR(attributes.mode) && attributes.links > 1) linked_[inode] = to.path;
    write_attributes(inode, attributes, to);
    ++copied_.files;
  }

  static Fd open(const Destination& to, int flags) {
    return Fd(
        to.check(::openat(to.directory, to.name().c_str(), flags | O_NOFOLLOW | O_CLOEXEC, 0600)));
  }

  void write_children(Inode inode, int directory, const Path& path) {
    files_.list(inode, 0, [&](const Listed& entry) {
      if (entry.name == "." || entry.name == "..") return true;
      if (entry.name.empty() || entry.name.find('/') != std::string_view::npos) {
        throw Error("directory {} of the volume is malformed", inode);
      }
      write(entry.inode, {directory, path / entry.name});
      return true;
    });
  }

  void write_content(Inode inode, uint64_t size, const Destination& to) {
    const Fd file = open(to, O_WRONLY | O_CREAT | O_EXCL);
    for (int64_t offset = 0; (offset = files_.seek_data(inode, offset)) >= 0;) {
      for (const int64_t hole = files_.seek_hole(inode, offset); offset < hole;) {
        const auto piece = MutableBytes(buffer_).first(std::min<uint64_t>(hole - offset, kMiB));
        files_.read(inode, offset, piece);
        write_at(file.get(), piece, offset);
        // Starting the disk now keeps the final sync from stalling a replica on the same disk.
        to.check(::sync_file_range(file.get(), offset, piece.size(), SYNC_FILE_RANGE_WRITE));
        offset += piece.size();
        copied_.bytes += piece.size();
      }
    }
    to.check(::ftruncate(file.get(), size));
  }

  void write_attributes(Inode inode, const Attributes& attributes, const Destination& to) {
    const std::string name = to.name();
    const bool owned = tolerate(
        ::fchownat(to.directory, name.c_str(), attributes.uid, attributes.gid, AT_SYMLINK_NOFOLLOW),
        to);
    const std::string path = fmt::format("/proc/self/fd/{}/{}", to.directory, name);
    for (const auto& [key, value] : files_.xattrs(inode)) {
      tolerate(::lsetxattr(path.c_str(), key.c_str(), value.data(), value.size(), 0), to);
    }
    if (!S_ISLNK(attributes.mode)) {
      // A program must not become set-user-id to whoever exports it.
      const mode_t kept = owned ? ALLPERMS : ALLPERMS & ~(S_ISUID | S_ISGID);
      to.check(::fchmodat(to.directory, name.c_str(), attributes.mode & kept, 0));
    }
    const std::array times = {attributes.accessed.to_timespec(), attributes.modified.to_timespec()};
    to.check(::utimensat(to.directory, name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW));
  }

  // For calls that an ordinary user, or the target's file system, may be refused.
  bool tolerate(int result, const Destination& to) {
    if (result >= 0) return true;
    if (errno != EPERM && errno != EINVAL && errno != ENOTSUP) to.check(result);
    if (copied_.refused++ == 0) copied_.first_refused = "/" / to.path;
    return false;
  }

  FileSystem& files_;
  OnDamage on_damage_;
  Path target_;
  Fd root_;
  std::map<Inode, Path> linked_;
  Bytes buffer_ = Bytes(kMiB);
  Copied copied_;
};

}  // namespace

Copied export_tree(const Folder& folder, const std::vector<std::string>& paths, const Path& target,
                   OnDamage on_damage) try {
  const Manifest manifest = require_manifest(folder);
  Store store(folder, kFiles, Access::kRead);
  store.load(manifest);
  store.file().read_as_of(manifest.checkpoint.identity());
  FileSystem files(store, manifest.checkpoint.file_system);

  std::filesystem::create_directories(target);
  if (!std::filesystem::is_empty(target)) {
    throw Error("{} is not empty; export to a new folder", target.string());
  }
  Exporter exporter(files, target, on_damage);
  std::optional<Path> last;
  for (const Path& path : std::set<Path>(paths.begin(), paths.end())) {
    if (last && is_within(path, *last)) continue;
    exporter.export_path(path);
    last = path;
  }
  return exporter.finish();
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot write {}", error.path1().string()));
}

}  // namespace understudy::volume
