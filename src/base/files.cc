#include "base/files.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>

#include "base/error.h"

namespace understudy {
namespace {

// Beside a list, the mode's group bits are only its mask. The draft may have inherited another.
void copy_access_list(const Path& from, const Fd& to) {
  constexpr const char* kList = "system.posix_acl_access";
  Bytes list(XATTR_SIZE_MAX);
  const auto has_none = [] { return errno == ENODATA || errno == ENOTSUP; };
  const ssize_t size = ::getxattr(from.c_str(), kList, list.data(), list.size());
  const bool is_copied = size >= 0
                             ? ::fsetxattr(to.get(), kList, list.data(), size, 0) == 0
                             : has_none() && (::fremovexattr(to.get(), kList) == 0 || has_none());
  must(is_copied ? 0 : -1, "cannot keep {}'s access list", from.string());
}

void replace_by_draft(const Path& path, ByteView content, mode_t mode, const struct stat* like) {
  const Path draft = path.string() + ".new";
  const Fd file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC, mode);
  if (like != nullptr) {
    must(::fchown(file.get(), like->st_uid, like->st_gid), "cannot keep {}'s owner", path.string());
    copy_access_list(path, file);
    must(::fchmod(file.get(), like->st_mode & ACCESSPERMS), "cannot keep {}'s mode", path.string());
  }
  write_at(file.get(), content, 0);
  must(::fsync(file.get()), "cannot sync {}", draft.string());
  must(::rename(draft.c_str(), path.c_str()), "cannot rename {}", draft.string());
  sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace

Fd open_file(const Path& path, int flags, mode_t mode) {
  return Fd(must(::open(path.c_str(), flags | O_CLOEXEC, mode), "cannot open {}", path.string()));
}

size_t read_at(int fd, MutableBytes into, uint64_t offset) {
  size_t done = 0;
  while (done < into.size()) {
    const ssize_t count =
        must(TEMP_FAILURE_RETRY(::pread(fd, &into[done], into.size() - done, offset + done)),
             "cannot read from disk");
    if (count == 0) break;
    done += count;
  }
  return done;
}

void write_at(int fd, ByteView bytes, uint64_t offset) {
  for (size_t done = 0; done < bytes.size();) {
    done += must(TEMP_FAILURE_RETRY(::pwrite(fd, &bytes[done], bytes.size() - done, offset + done)),
                 "cannot write to disk");
  }
}

Bytes read_file(const Path& path) {
  const Fd file = open_file(path, O_RDONLY);
  Bytes content;
  for (std::array<uint8_t, 16 * kKiB> piece;;) {
    const ssize_t count = must(TEMP_FAILURE_RETRY(::read(file.get(), piece.data(), piece.size())),
                               "cannot read {}", path.native());
    if (count == 0) return content;
    append(content, ByteView(piece).first(count));
  }
}

void replace_file(const Path& path, ByteView content, mode_t mode) {
  replace_by_draft(path, content, mode, nullptr);
}

void rewrite_file(const Path& path, ByteView content) {
  struct stat before {};
  must(::stat(path.c_str(), &before), "cannot read {}", path.string());
  replace_by_draft(path, content, S_IRUSR | S_IWUSR, &before);
}

bool create_durable_folder(const Path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return false;
  const Path parent = std::filesystem::absolute(path).parent_path();
  const bool made_parent = create_durable_folder(parent);
  // A path that ends in a slash is its own parent.
  if (!path.has_filename()) return made_parent;
  const bool made = std::filesystem::create_directory(path, error);
  if (error) throw SystemError(error.value(), "cannot create " + path.string());
  sync_directory(parent);
  return made;
}

void sync_directory(const Path& path) {
  must(::fsync(open_file(path, O_RDONLY | O_DIRECTORY).get()), "cannot sync {}", path.string());
}

}  // namespace understudy
