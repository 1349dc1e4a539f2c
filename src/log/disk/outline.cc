#include "log/disk/outline.h"

#include <fcntl.h>

#include "base/hash.h"

namespace understudy::log {
namespace {

constexpr std::string_view kExtension = ".outline";
// A log that is long enough to be slow has larger segments.
constexpr uint64_t kLeastOutlined = 8 * kMiB;

// What an earlier use of the file left may follow it.
struct Envelope {
  Bytes body;
  uint64_t checksum = 0;  // Seeded with the log's salt.
};

}  // namespace

Path outline_path(const Path& folder, uint64_t file) {
  return folder / fmt::format("{}{}", file, kExtension);
}

std::optional<Outline> load_outline(const Path& folder, uint64_t file,
                                    const FrameHeader& first) try {
  const Bytes content = read_file(outline_path(folder, file));
  const auto [body, checksum] = Reader(content).read<Envelope>();
  if (hash_of(body, first.salt) != checksum) return std::nullopt;
  auto outline = decode<Outline>(body);
  if (outline.first_checksum != first.checksum) return std::nullopt;
  return outline;
} catch (const Error&) {
  return std::nullopt;
}

void forget_outlines(const Path& folder) {
  std::error_code failing;  // The log's own reads and writes say so.
  for (std::filesystem::directory_iterator item(folder, failing); item != end(item);
       item.increment(failing)) {
    if (item->path().extension() == kExtension) ::unlink(item->path().c_str());
  }
}

void Outliner::add(const StoredRecord& record, uint64_t payload) {
  if (!outline_) return;
  if (const auto* note = std::get_if<Note>(&record)) {
    outline_->note = *note;
  } else {
    outline_->items.push_back({record, payload});
  }
}

void Outliner::add(const FrameHeader& header) {
  if (!outline_) return;
  if (header.offset == 0) outline_->first_checksum = header.checksum;
  outline_->last_checksum = header.checksum;
  outline_->end = header.offset + header.size();
  outline_->sealed = header.sealed;
}

// In place, since a rename would make the log's own writes wait for the file system's journal.
void Outliner::finish_segment(uint64_t file) {
  std::optional<Outline> outline = std::exchange(outline_, std::nullopt);
  if (!outline || outline->end < kLeastOutlined) return;
  worker_.submit([this, file, outline = *std::move(outline)] {
    Envelope envelope{encode(outline)};
    envelope.checksum = hash_of(envelope.body, salt_);
    try {
      const Fd fd = open_file(outline_path(folder_, file), O_WRONLY | O_CREAT | O_DSYNC);
      write_at(fd.get(), encode(envelope), 0);
    } catch (const Error&) {
      return;  // If the disk is failing, the log's own writes say so.
    }
  });
}

}  // namespace understudy::log
