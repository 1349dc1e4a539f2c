#include "runtime/checkpoint/shared_image.h"

#include <bitset>

#include "base/files.h"
#include "runtime/carrier/page_map.h"
#include "runtime/channel/attachments.h"

namespace understudy::runtime {

void attach_shared_piece(const FrozenPages::Piece& piece, volume::Draft& draft) {
  const volume::AttachmentId id = attachment_of_shared(piece.memory);
  std::bitset<FrozenPages::kPieceSize / kPageSize> pages;
  for (size_t page = 0; page < piece.bytes.size() / kPageSize; ++page) {
    const auto start = reinterpret_cast<Address>(&piece.bytes[page * kPageSize]);
    pages[page] = !is_all_zeros({start, start + kPageSize});
  }
  uint64_t done = piece.range.start;
  const auto clear_until = [&](uint64_t end) {
    if (done < end) draft.clear(id, {done, end - done});
  };
  for_each_run(pages, piece.range.start, [&](AddressRange run) {
    clear_until(run.start);
    draft.put(id, run.start,
              ByteView(piece.bytes).subspan(run.start - piece.range.start, run.size()));
    done = run.end;
  });
  clear_until(piece.range.end);
}

void restore_shared_memory(SharedMemory& memory, volume::Volume& volume) {
  for (const volume::Extent extent :
       volume.attachment_extents(attachment_of_shared(memory.number()))) {
    restore_shared_memory(memory, volume, extent);
  }
}

void restore_shared_memory(SharedMemory& memory, volume::Volume& volume, volume::Extent part) {
  Bytes buffer(std::min(part.length, 256 * kKiB));
  for (uint64_t done = 0; done < part.length; done += buffer.size()) {
    const auto piece = MutableBytes(buffer).first(std::min(buffer.size(), part.length - done));
    volume.read_attachment(attachment_of_shared(memory.number()), part.offset + done, piece);
    write_at(memory.descriptor(), piece, part.offset + done);
  }
}

}  // namespace understudy::runtime
