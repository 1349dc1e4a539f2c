#include "runtime/fs/read_ahead.h"

#include <dirent.h>

#include "runtime/fs/foresight.h"
#include "runtime/fs/loads.h"
#include "runtime/fs/parking.h"
#include "runtime/fs/store.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "tcp/messages.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kPiece = 256 * kKiB;
constexpr uint64_t kWidestWindow = 4 * kMiB;
// The window is this many times what has been read in order.
constexpr uint64_t kBoldness = 4;
// Several threads may serve one client's reads, a little out of order.
constexpr uint64_t kDisorder = 8;
// Input is looked at for so long after a cold read that was out of order.
constexpr Duration kAttention = 30s;

auto& foresight = *new std::optional<Foresight>;
Duration attentive_until;

void notice_leap(volume::Inode file, uint64_t start, uint64_t end) {
  const bool is_cold = warm_set().cold_part(Portion::of_content(file, start, end)).count != 0;
  if (is_cold) attentive_until = host.clocks.monotonic() + kAttention;
  if (is_cold && !foresight) foresight.emplace();
  if (foresight) foresight->see({file, start, end - start}, is_cold);
}

}  // namespace

void ReadAhead::notice(volume::Inode file, uint64_t start, uint64_t end, uint64_t size) {
  const Aside aside;
  loads().will_read(Portion::of_content(file, start, end));
  if (end == next_) return;  // A call that was parked.
  const uint64_t distance = std::max(start, next_) - std::min(start, next_);
  next_ = end;
  if (distance > kDisorder * (end - start)) {
    streamed_ = asked_to_ = 0;
    if (start != 0) return notice_leap(file, start, end);
  }
  streamed_ += end - start;
  const uint64_t window = std::min(kBoldness * streamed_, kWidestWindow);
  if (end + window / 2 <= asked_to_) return;
  if (streamed_ >= kPiece && loads().sweeps(file, end / volume::kBlockSize)) return;
  const uint64_t to = window < kPiece ? end + window : (end + window) / kPiece * kPiece;
  read_content_ahead(file, std::max(end, std::exchange(asked_to_, to)), std::min(to, size));
}

void read_requests_ahead(ByteView events) {
  if (!foresight) return;
  const Aside aside;
  if (host.clocks.monotonic() > attentive_until) return foresight.reset();
  for (Reader reader(events); !reader.empty();) {
    const auto event = reader.read<tcp::Event>();
    const auto* data = std::get_if<tcp::event::Data>(&event.what);
    if (!data) continue;
    foresight->hear(event.id, data->bytes, [](const Foresight::Read& read) {
      loads().read_ahead(Portion::of_content(read.file, read.offset, read.offset + read.length));
    });
  }
}

void read_content_ahead(volume::Inode file, uint64_t start, uint64_t end) try {
  const Aside aside;
  const auto read_ahead = [](const Portion& portion) {
    loads().read_ahead(portion);
    return portion.kind == Portion::Kind::kContent || warm_set().cold_part(portion).count == 0;
  };
  end = std::min(end, start + 2 * kWidestWindow);
  // Shared content can be found only once its index is here.
  if (store().leads_elsewhere(Portion::of_content(file, start, end))) {
    const uint64_t further = std::min(end + 2 * kWidestWindow, store().attributes(file).size);
    store().trace(Portion::of_index(file, start, further), read_ahead);
  }
  while (start < end) {
    const uint64_t next = std::min(end, start - start % kPiece + kPiece);
    store().trace(Portion::of_content(file, std::exchange(start, next), next), read_ahead);
  }
} catch (const volume::Lost&) {
  // Only a call that needs it may fail.
}

void read_entry_ahead(const volume::Listed& entry) {
  loads().read_ahead(Portion::of_inode(volume::untagged(entry.inode)));
  if (entry.type == DT_DIR && entry.name != "." && entry.name != "..") {
    loads().read_ahead(Portion::of_small_directory(entry.inode));
  }
}

}  // namespace understudy::runtime::fs
