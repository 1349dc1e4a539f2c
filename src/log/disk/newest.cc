#include "log/disk/newest.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>

#include "base/hash.h"
#include "base/unreadable.h"

namespace understudy::log {
namespace {

constexpr std::string_view kFile = "newest";

// The sequence number, and its hash with the log's salt as the seed.
using Stored = std::array<uint8_t, 2 * sizeof(uint64_t)>;

Stored stored_form(uint64_t sequence, uint64_t salt) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof sequence>>(sequence);
  return std::bit_cast<Stored>(std::array<uint64_t, 2>{sequence, hash_of(bytes, salt)});
}

}  // namespace

std::optional<uint64_t> recorded_newest(const Path& folder, uint64_t salt) try {
  if (!exists(folder / kFile)) return 0;
  Stored found{};
  read_at(open_file(folder / kFile, O_RDONLY).get(), found, 0);
  const uint64_t sequence = std::bit_cast<std::array<uint64_t, 2>>(found).front();
  return found == stored_form(sequence, salt) ? sequence : 0;
} catch (const SystemError& error) {
  if (!is_unreadable(error)) throw;
  return std::nullopt;
}

NewestRecorder::~NewestRecorder() {
  worker_.reset();
  write();
}

void NewestRecorder::record(uint64_t sequence) {
  if (wanted_.exchange(sequence) != sequence) worker_->submit([this] { write(); });
}

// In place, since a rename would make the log's own writes wait for the file system's journal.
void NewestRecorder::write() try {
  const uint64_t sequence = wanted_;
  if (sequence == written_) return;
  write_at(open_file(folder_ / kFile, O_WRONLY | O_CREAT | O_DSYNC).get(),
           stored_form(sequence, salt_), 0);
  if (written_ == 0) sync_directory(folder_);
  written_ = sequence;
} catch (const Error&) {
  // The next segment tries again. If the disk is failing, the log's own writes say so.
  return;
}

}  // namespace understudy::log
