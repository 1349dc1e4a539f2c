#include "replica/process/testament_file.h"

#include <fcntl.h>

#include <latch>

#include "base/codec.h"
#include "base/hash.h"

namespace understudy::replica {
namespace {

// It always has this size, so that a full disk has room for it.
constexpr size_t kFileSize = 4 * kKiB;

struct Checked {
  uint64_t hash = 0;
  Bytes content;
};

Testament read_testament(int file) {
  try {
    Bytes bytes(kFileSize);
    read_at(file, bytes, 0);
    const auto checked = Reader(bytes).read<Checked>();
    if (checked.hash == hash_of(checked.content)) return decode<Testament>(checked.content);
  } catch (const Error&) {
    // As if there were none.
  }
  return {};
}

}  // namespace

TestamentFile::TestamentFile(const Path& path)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      found_(read_testament(file_.get())) {
  write_soon(found_);
}

TestamentFile::~TestamentFile() {
  writer_.reset();
  if (std::uncaught_exceptions() == 0) write({});
}

void TestamentFile::write_soon(const Testament& testament) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(unwritten_, testament)) return;
  writer_->submit([this] {
    std::unique_lock taking(mutex_);
    const Testament latest = *std::exchange(unwritten_, std::nullopt);
    taking.unlock();
    write(latest);
  });
}

void TestamentFile::finish() {
  const auto done = std::make_shared<std::latch>(1);
  writer_->submit([done] { done->count_down(); });
  done->wait();
}

void TestamentFile::write(const Testament& testament) const {
  const Bytes content = encode(testament);
  Bytes bytes = encode(Checked{hash_of(content), content});
  bytes.resize(kFileSize);
  std::ignore = pwrite(file_.get(), bytes.data(), bytes.size(), 0);
}

}  // namespace understudy::replica
