// Keeps shared memory as it was at a cut until the checkpoint has it, while the server runs on.
//
// A fork does not freeze it, and a whole copy might not fit. So a piece is copied just before it
// first changes (kernel/store_barrier.h), and the checkpoint's writer takes those copies first. If
// they pile up, the server waits for it.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/fd.h"
#include "runtime/carrier/address_set.h"

namespace understudy::runtime {

// Memories go by their numbers, and ranges are of offsets.
class FrozenPages {
 public:
  static constexpr uint64_t kPieceSize = 64 * kKiB;

  struct Piece {
    int32_t memory = 0;
    AddressRange range;
    Bytes bytes;  // None for a hole, which may be of any length.
  };

  void freeze(int32_t memory, std::shared_ptr<const Fd> file, uint64_t size);
  bool has(int32_t memory);
  // As Content::thaw().
  AddressRange thaw(int32_t memory, AddressRange range);

  // For the writer. Every frozen page comes once, in no set order.
  std::optional<Piece> next();

 private:
  static constexpr uint64_t kMostCopied = 8 * kMiB;

  struct Memory {
    std::shared_ptr<const Fd> file;
    AddressSet frozen;  // Never empty.
  };
  using Memories = std::map<int32_t, Memory>;

  void copy_piece(Memories::iterator memory, uint64_t offset);

  std::mutex mutex_;
  std::condition_variable has_room_;
  Memories memories_;
  std::deque<Piece> copies_;
  uint64_t copied_bytes_ = 0;
};

FrozenPages& frozen_pages();

}  // namespace understudy::runtime
