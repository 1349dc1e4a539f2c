#include "base/unreadable.h"

#include <fcntl.h>

#include <algorithm>

#include "base/report.h"

namespace understudy {
namespace {

constexpr size_t kStep = 4 * kKiB;

std::optional<size_t> try_to_read(int fd, MutableBytes into, uint64_t offset) {
  try {
    return read_at(fd, into, offset);
  } catch (const SystemError& error) {
    if (!is_unreadable(error)) throw;
    return std::nullopt;
  }
}

}  // namespace

// A direct read passes on the device's own verdict: ENODATA for a bad medium, and EILSEQ for a
// failed integrity check. File systems give the last two for their own damaged records.
bool is_unreadable(const SystemError& error) {
  const int code = error.code();
  return code == EIO || code == ENODATA || code == EILSEQ || code == EBADMSG || code == EUCLEAN;
}

PartlyRead read_around_losses(int fd, MutableBytes into) {
  if (const std::optional<size_t> count = try_to_read(fd, into, 0)) return {*count};
  PartlyRead read;
  while (read.count < into.size()) {
    const MutableBytes step = into.subspan(read.count, std::min(kStep, into.size() - read.count));
    const std::optional<size_t> count = try_to_read(fd, step, read.count);
    if (!count) std::ranges::fill(step, 0);
    if (!count && !read.first_loss) read.first_loss = read.count;
    read.count += count.value_or(step.size());
    if (count && *count < step.size()) break;
  }
  return read;
}

Remains read_remains(const Path& path) {
  Remains remains;
  try {
    const Fd file = open_file(path, O_RDONLY);
    remains.content.resize(must(::lseek(file.get(), 0, SEEK_END), "cannot read {}", path.string()));
    const PartlyRead read = read_around_losses(file.get(), remains.content);
    remains.content.resize(read.count);
    remains.is_whole = !read.first_loss;
  } catch (const SystemError& error) {
    if (!is_unreadable(error)) throw;
    remains.is_whole = false;
  }
  if (!remains.is_whole) report_warning("{} cannot all be read; check this disk", path.string());
  return remains;
}

}  // namespace understudy
