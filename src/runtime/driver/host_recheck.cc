#include "runtime/driver/host_recheck.h"

#include <random>

#include "base/codec.h"
#include "base/files.h"
#include "base/hash.h"

namespace understudy::runtime {
namespace {

// For hosts' clocks, and for the time that an answer takes to be logged.
constexpr Duration kSlack = 2s;

// A folder's change time moves when it gains or loses a name, and when it is renamed. A name that
// is missing goes by its nearest folder alone, so that one which this host never had stays
// remembered.
bool may_have_changed(Path path, bool exists, FileTime since) {
  for (;; path = path.parent_path()) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0) {
      if (FileTime(status.st_ctim) >= since) return true;
      if (!exists) return false;
    }
    if (!path.has_relative_path()) return false;
  }
}

}  // namespace

uint64_t identity_of(const struct stat& status) {
  return hash_of(encode(std::array<int64_t, 5>{static_cast<int64_t>(status.st_dev),
                                               static_cast<int64_t>(status.st_ino), status.st_size,
                                               status.st_ctim.tv_sec, status.st_ctim.tv_nsec}));
}

uint64_t this_witness() {
  static const uint64_t witness = [] {
    std::random_device source;
    return std::uniform_int_distribution<uint64_t>()(source);
  }();
  return witness;
}

RecheckAnswer recheck(const RecheckQuestion& question) {
  RecheckAnswer answer{this_witness()};
  for (uint32_t place = 0; place < question.names.size(); ++place) {
    const auto& [path, seen] = question.names[place];
    struct stat status {};
    const uint64_t identity = lstat(path.c_str(), &status) == 0 ? identity_of(status) : 0;
    if (identity == seen.identity && (identity == 0 || seen.witness == answer.witness)) continue;
    const bool changed =
        identity != seen.identity && (seen.witness == answer.witness ||
                                      may_have_changed(path, identity != 0, seen.time - kSlack));
    answer.news.push_back({place, identity, changed});
  }
  return answer;
}

}  // namespace understudy::runtime
