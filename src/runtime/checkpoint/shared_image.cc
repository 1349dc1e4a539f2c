#include "runtime/checkpoint/shared_image.h"

#include <bitset>

#include "base/files.h"
#include "runtime/carrier/page_map.h"
#include "runtime/checkpoint/attachments.h"

namespace understudy::runtime {
namespace {

constexpr size_t kPagesAtOnce = 64;

// Calls `visit(offset, buffer)` for each piece of the extent.
void in_pieces(volume::Extent extent, const auto& visit) {
  Bytes buffer(std::min(extent.length, kPagesAtOnce * kPageSize));
  for (uint64_t done = 0; done < extent.length; done += buffer.size()) {
    visit(extent.offset + done,
          MutableBytes(buffer).first(std::min(buffer.size(), extent.length - done)));
  }
}

}  // namespace

void attach_shared_memory(SharedMemory& memory, volume::Draft& draft) {
  const auto attach = [&](uint64_t offset, MutableBytes piece) {
    memory.read(offset, piece);
    std::bitset<kPagesAtOnce> pages;
    for (size_t page = 0; page < piece.size() / kPageSize; ++page) {
      const auto start = reinterpret_cast<Address>(&piece[page * kPageSize]);
      pages[page] = !is_all_zeros({start, start + kPageSize});
    }
    for_each_run(pages, 0, [&](AddressRange run) {
      draft.attach(attachment_of(memory), offset + run.start, piece.subspan(run.start, run.size()));
    });
  };
  for (off_t start = 0, end = 0; (start = lseek(memory.descriptor(), end, SEEK_DATA)) >= 0;) {
    end = must(lseek(memory.descriptor(), start, SEEK_HOLE), "cannot scan shared memory");
    in_pieces({static_cast<uint64_t>(start), static_cast<uint64_t>(end - start)}, attach);
  }
}

void restore_shared_memory(SharedMemory& memory, volume::Volume& volume) {
  for (const volume::Extent extent : volume.attachment_extents(attachment_of(memory))) {
    restore_shared_memory(memory, volume, extent);
  }
}

void restore_shared_memory(SharedMemory& memory, volume::Volume& volume, volume::Extent part) {
  in_pieces(part, [&](uint64_t offset, MutableBytes piece) {
    volume.read_attachment(attachment_of(memory), offset, piece);
    write_at(memory.descriptor(), piece, offset);
  });
}

}  // namespace understudy::runtime
