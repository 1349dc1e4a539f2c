// Makes a volume's first checkpoint from directories on this host.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <random>

#include "base/paths.h"
#include "volume/file_system.h"
#include "volume/store.h"
#include "volume/stored.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kWriteBackEvery = 8 * kMiB;

// For the volume's results, which are negated errno values.
int64_t expect(int64_t result, const Path& path) {
  if (result < 0) throw SystemError(-result, fmt::format("cannot import {}", path.string()));
  return result;
}

class Importer {
 public:
  Importer(Store& store, FileSystem& files) : store_(store), files_(files) {}

  void import(const Import& import) {
    const Path to = import.to;
    inspect_ = import.inspect;
    Inode directory = kRootInode;
    for (const Path& name : to.relative_path()) {
      if (name.empty()) continue;
      int64_t next = files_.lookup(directory, name.native());
      if (next == -ENOENT) {
        next = files_.create(directory, name.native(), {.mode = S_IFDIR | 0755}, now_);
      }
      directory = expect(next, to);
    }
    fill(directory, import.from, status_of(import.from));
  }

  Copied copied() const { return copied_; }

 private:
  static struct stat status_of(const Path& path) {
    struct stat status {};
    must(::lstat(path.c_str(), &status), "cannot import {}", path.string());
    return status;
  }

  void add(Inode directory, const Path& path) {
    const struct stat status = status_of(path);
    const std::string name = path.filename();
    const std::pair identity(status.st_dev, status.st_ino);
    if (const auto first = linked_.find(identity); first != linked_.end()) {
      expect(files_.link(first->second, directory, name, now_), path);
      return;
    }
    const std::string target = S_ISLNK(status.st_mode) ? std::filesystem::read_symlink(path) : "";
    const NewInode what{.mode = status.st_mode, .device = status.st_rdev, .target = target};
    const Inode inode = expect(files_.create(directory, name, what, now_), path);
    if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) linked_[identity] = inode;
    fill(inode, path, status);
  }

  void fill(Inode inode, const Path& path, const struct stat& status) {
    if (S_ISREG(status.st_mode)) copy_content(inode, path, status.st_size);
    if (S_ISDIR(status.st_mode)) {
      std::vector<Path> children(std::filesystem::directory_iterator(path), {});
      std::sort(children.begin(), children.end());
      for (const Path& child : children) add(inode, child);
    }
    copy_xattrs(inode, path);
    files_.change(inode,
                  {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim},
                  now_);
    ++copied_.files;
  }

  void copy_content(Inode inode, const Path& path, uint64_t size) {
    inspect_(path, {});
    const Fd file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    for (uint64_t offset = 0; offset < size;) {
      const off_t data = ::lseek(file.get(), offset, SEEK_DATA);
      if (data < 0 && errno == ENXIO) break;
      offset = must(data, "cannot read {}", path.string());
      const off_t hole =
          must(::lseek(file.get(), data, SEEK_HOLE), "cannot read {}", path.string());
      const uint64_t overlap = std::min(offset, Import::kOverlap);
      MutableBytes piece = MutableBytes(buffer_).first(overlap + std::min(hole - offset, kMiB));
      piece = piece.first(read_at(file.get(), piece, offset - overlap));
      if (piece.size() <= overlap) break;
      inspect_(path, piece);
      offset += expect(files_.write(inode, offset, piece.subspan(overlap), now_), path);
      copied_.bytes += piece.size() - overlap;
      write_back_if_due();
    }
    expect(files_.truncate(inode, size, now_), path);
  }

  void write_back_if_due() {
    BlockFile& file = store_.file();
    if (file.bytes_written() - written_back_ < kWriteBackEvery) return;
    written_back_ = file.bytes_written();
    file.write_back();
  }

  void copy_xattrs(Inode inode, const Path& path) {
    auto* text = reinterpret_cast<char*>(buffer_.data());
    const ssize_t length = ::llistxattr(path.c_str(), text, buffer_.size());
    if (length < 0 && errno == ENOTSUP) return;
    const std::string names(text, must(length, "cannot list the attributes of {}", path.string()));
    for (const char* name = names.c_str(); name < names.data() + length; name += strlen(name) + 1) {
      const size_t size = must(::lgetxattr(path.c_str(), name, text, buffer_.size()),
                               "cannot read attribute {} of {}", name, path.string());
      expect(files_.set_xattr(inode, name, ByteView(buffer_).first(size), 0, now_), path);
    }
  }

  Store& store_;
  FileSystem& files_;
  Duration now_ = std::chrono::system_clock::now().time_since_epoch();
  std::map<std::pair<dev_t, ino_t>, Inode> linked_;
  Import::Inspect inspect_;
  Bytes buffer_ = Bytes(Import::kOverlap + kMiB);
  uint64_t written_back_ = 0;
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
    if (std::ranges::none_of(kept, covers)) kept.push_back({from, import.to, import.inspect});
  }
  return kept;
}

}  // namespace

Copied create(const Folder& folder, const std::vector<Import>& imports, Index index,
              Bytes note) try {
  const std::vector<Import> sources = checked(imports, folder);
  std::random_device device;
  const uint64_t seed = std::uniform_int_distribution<uint64_t>()(device);
  Stores stores(folder, Access::kWrite);
  stores.load(manifest_or_blank(folder));
  for (const Part part : kParts) stores[part].tree().clear(seed);

  FileSystem files(stores[kFiles], {});
  Importer importer(stores[kFiles], files);
  for (const Import& import : sources) importer.import(import);
  stores.commit_now(
      {.seed = seed, .index = index, .note = std::move(note), .file_system = files.save()});
  forget_damage(folder);
  return importer.copied();
} catch (const std::filesystem::filesystem_error& error) {
  throw SystemError(error.code().value(), fmt::format("cannot import {}", error.path1().string()));
}

}  // namespace understudy::volume
