#include "replica/process/claim_files.h"

#include <fcntl.h>

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"
#include "base/unreadable.h"

namespace understudy::replica {
namespace {

constexpr uint32_t kFormatVersion = 1;

Path path_of(const Path& folder, size_t number) {
  return folder / fmt::format("claims.{}", number);
}

}  // namespace

ClaimFiles::ClaimFiles(const Path& folder) {
  for (size_t number = 0; number < files_.size(); ++number) {
    const Path path = path_of(folder, number);
    if (exists(path)) {
      const Remains remains = read_remains(path);
      take(remains.content, path);
      // Otherwise its record could come back, and pass for a later one of the same number.
      if (!remains.is_whole) replace_file(path, remains.content);
    }
    files_.at(number) = log::open_segment(path, O_WRONLY | O_CREAT | O_DSYNC);
    // A process that was killed may have left its last write in the disk's cache.
    must(::fsync(files_.at(number).get()), "cannot sync {}", path.string());
  }
  sync_directory(folder);
}

StoredClaims ClaimFiles::peek(const Path& folder) {
  ClaimFiles files;
  for (size_t number = 0; number < files.files_.size(); ++number) {
    const Path path = path_of(folder, number);
    if (exists(path)) files.take(read_remains(path).content, path);
  }
  return files.found_;
}

void ClaimFiles::take(ByteView content, const Path& path) {
  try {
    Reader file(content);
    const auto body = file.read<ByteView>();
    if (file.read<uint64_t>() != hash_of(body)) return;
    Reader record(body);
    if (const auto version = record.read<uint32_t>(); version != kFormatVersion) {
      throw Error("{} is of format {}, and this program reads format {}", path.string(), version,
                  kFormatVersion);
    }
    const auto number = record.read<uint64_t>();
    if (number < next_) return;
    found_ = record.read<StoredClaims>();
    next_ = number + 1;
  } catch (const DecodeError&) {
    // New, torn or damaged.
  }
}

void ClaimFiles::write(const StoredClaims& claims) {
  Bytes body;
  Writer{body}(kFormatVersion, next_, claims);
  Bytes record;
  Writer{record}(body, hash_of(body));
  const MutableBytes blocks = buffer_.blocks(log::round_up_to_block(record.size()));
  std::fill(std::copy(record.begin(), record.end(), blocks.begin()), blocks.end(), 0);
  write_at(files_.at(next_++ % files_.size()).get(), blocks, 0);
}

}  // namespace understudy::replica
