#include "volume/trusted_xattrs.h"

#include <sys/mman.h>
#include <sys/xattr.h>

#include <mutex>

#include "base/codec.h"
#include "base/hash.h"
#include "base/originals.h"
#include "base/process.h"

namespace understudy::volume {

// Only a change is refused openly. The capability itself counts for nothing in a user namespace.
bool can_read_trusted_xattrs() {
  const Fd file(must(::memfd_create("probe", MFD_CLOEXEC), "cannot create a file in memory"));
  return ::fremovexattr(file.get(), "trusted.probe") == 0 || errno == ENODATA || errno == ENOTSUP;
}

uint64_t identify_folders(const std::vector<std::string>& folders) {
  std::vector<HostIdentity> found;
  for (const std::string& folder : folders) {
    if (struct stat status{}; ::stat(beneath_covers(folder).location.c_str(), &status) == 0) {
      found.push_back(HostIdentity::of(status));
    }
  }
  return hash_of(encode(found), identify_machine());
}

TrustedXattrs read_trusted_xattrs(const Path& top) {
  TrustedXattrs all;
  std::mutex mutex;
  const auto read = [&](const HostItem& item) {
    FileSystem::Xattrs found = item.xattrs("trusted.");
    if (found.empty()) return;
    const std::lock_guard lock(mutex);
    all[HostIdentity::of(item.status)] = std::move(found);
  };
  survey_host(top, read);
  return all;
}

}  // namespace understudy::volume
