#include "shares/agent/steps.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

namespace understudy::shares {
namespace {

Fd open_to_write(const std::string& path) {
  return open_file(path, O_WRONLY | O_NOFOLLOW);
}

void take(const Enter& step) {
  must(chdir(step.path.c_str()), "cannot enter {}", step.path);
}

void take(const Remove& step) {
  std::filesystem::remove_all(step.path);
}

void take(const Make& step) {
  const char* path = step.path.c_str();
  must(S_ISDIR(step.type)   ? mkdir(path, S_IRWXU)
       : S_ISLNK(step.type) ? symlink(step.target.c_str(), path)
                            : mknod(path, step.type | S_IRUSR | S_IWUSR, step.device),
       "cannot make {}", path);
}

void take(const HardLink& step) {
  must(link(step.original.c_str(), step.path.c_str()), "cannot link {}", step.path);
}

void take(const Resize& step) {
  must(truncate(step.path.c_str(), static_cast<off_t>(step.size)), "cannot resize {}", step.path);
}

void take(const Erase& step) {
  must(fallocate(open_to_write(step.path).get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                 static_cast<off_t>(step.offset), static_cast<off_t>(step.length)),
       "cannot make a hole in {}", step.path);
}

void take(const Write& step) {
  write_at(open_to_write(step.path).get(), step.bytes, step.offset);
}

// In this order, since a new owner takes set-ID bits and capabilities away.
void take(const Describe& step) {
  const char* path = step.path.c_str();
  must(lchown(path, step.uid, step.gid), "cannot set the owner of {}", path);
  static std::array<char, XATTR_LIST_MAX> names;
  const ssize_t size =
      must(llistxattr(path, names.data(), names.size()), "cannot list the attributes of {}", path);
  for (const char* name = names.data(); name < names.data() + size; name += strlen(name) + 1) {
    if (!step.xattrs.contains(name))
      must(lremovexattr(path, name), "cannot take {} from {}", name, path);
  }
  if (!S_ISLNK(step.mode))
    must(chmod(path, step.mode & ALLPERMS), "cannot set the mode of {}", path);
  for (const auto& [name, value] : step.xattrs)
    must(lsetxattr(path, name.c_str(), value.data(), value.size(), 0), "cannot give {} to {}", name,
         path);
  const std::array times{step.accessed.to_timespec(), step.modified.to_timespec()};
  must(utimensat(AT_FDCWD, path, times.data(), AT_SYMLINK_NOFOLLOW), "cannot date {}", path);
}

}  // namespace

void take_step(const Step& step) {
  std::visit([](const auto& each) { take(each); }, step);
}

}  // namespace understudy::shares
