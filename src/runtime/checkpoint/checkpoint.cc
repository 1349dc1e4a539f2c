#include "runtime/checkpoint/checkpoint.h"

#include <list>

#include "base/worker.h"
#include "runtime/carrier/blame.h"
#include "runtime/checkpoint/memory_image.h"
#include "runtime/checkpoint/state.h"
#include "runtime/fs/fs.h"
#include "runtime/host/failure.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/new_code.h"
#include "runtime/process/lifecycle.h"

namespace understudy::runtime {
namespace {

// The others are address spaces, by their ids.
constexpr volume::AttachmentId kStateAttachment = 0;

// Encodes one part of the state, on a thread of its own.
class Encoder {
 public:
  Encoder() { make_room(); }

  void begin(size_t part) {
    busy_ = 1;
    worker_.submit([this, part] {
      or_fail([&] { save_state_part(part, bytes_); });
      busy_ = 0;
      wake_waiters(busy_);
    });
  }

  void finish() {
    while (busy_ != 0) wait_while_equal(busy_, 1);
  }

  ByteView bytes() const { return bytes_; }

  // Touching new pages during the cut would triple the time to encode.
  void make_room() {
    const size_t room = std::max(kLeastRoom, bytes_.size() * 3 / 2);
    if (room > touched_ || room < touched_ / 2) {
      bytes_ = Bytes();
      bytes_.reserve(std::max(4 * room, kLeastAddresses));
      bytes_.resize(touched_ = room);
    }
    bytes_.clear();
  }

 private:
  static constexpr size_t kLeastRoom = kMiB;
  // They cost nothing until they are touched, and spare a part that has grown from being moved.
  static constexpr size_t kLeastAddresses = 128 * kMiB;

  Bytes bytes_;
  size_t touched_ = 0;
  FutexWord busy_ = 0;
  Worker worker_;
};

class Checkpoints {
 public:
  explicit Checkpoints(volume::Volume& volume) : volume_(volume) {}

  // The supervisor's threads encode the state while this carrier forks.
  void cut(Index index, Bytes note) {
    const Instant start = Clock::now();
    INVARIANT(images_.empty());
    index_ = index;
    fs::prepare_cut();
    const std::vector<AddressSpace*> spaces = all_address_spaces();
    for (AddressSpace* space : spaces) space->regions().snapshot();
    for (size_t part = 0; part < kStateParts; ++part) encoders_[part].begin(part);
    Carrier::supervisor().begin_call([&] { draft_ = volume_.cut(index, std::move(note)); });
    for (AddressSpace* space : spaces) images_.emplace_back(*space);
    Carrier::supervisor().finish_call();
    for (Encoder& encoder : encoders_) encoder.finish();
    in_background([this, pause = Clock::now() - start] { write(pause); });
  }

  void commit(std::optional<Index> keep, const std::vector<Index>& read) {
    in_background([this, keep, read] {
      std::exchange(draft_, nullptr)->commit_keeping(keep, read);
      send_outcome(CheckpointCommitted{index_});
    });
  }

 private:
  void write(Duration pause) {
    attach_state();
    for (MemoryImage& image : images_) image.attach_to(*draft_);
    const uint64_t bytes = draft_->write();
    finishing_ = std::exchange(images_, {});
    send_outcome(CheckpointWritten{index_, bytes, pause});
  }

  // Only the last piece of an attachment may end within a block, so the parts are joined on the
  // way.
  void attach_state() {
    constexpr size_t kPiece = 64 * volume::kBlockSize;
    Bytes piece;
    uint64_t offset = 0;
    for (Encoder& encoder : encoders_) {
      for (ByteView rest = encoder.bytes(); !rest.empty();) {
        const size_t count = std::min(rest.size(), kPiece - piece.size());
        append(piece, rest.first(count));
        rest = rest.subspan(count);
        if (piece.size() < kPiece) continue;
        draft_->attach(kStateAttachment, std::exchange(offset, offset + kPiece), piece);
        piece.clear();
      }
      encoder.make_room();
    }
    draft_->attach(kStateAttachment, offset, piece);
  }

  void in_background(std::function<void()> job) {
    worker_.submit([job = std::move(job)] { or_fail(job); });
  }

  volume::Volume& volume_;
  Index index_ = 0;
  std::array<Encoder, kStateParts> encoders_;
  std::list<MemoryImage> images_;
  std::list<MemoryImage> finishing_;  // The last checkpoint's, whose repairs may still run.
  std::shared_ptr<volume::Draft> draft_;
  Worker worker_;
};

Checkpoints* checkpoints = nullptr;

}  // namespace

void restore_checkpoint(volume::Volume& volume) {
  checkpoints = new Checkpoints(volume);
  if (volume.attachments().empty()) return;
  load_state(volume.read_attachment(kStateAttachment));
  check_processor();
  if (!vitals().restores_memory) return;
  for (const auto& [pid, process] : kernel.processes) {
    if (process->memory) blame.note_owner(process->memory->carrier().pid(), pid);
  }
  for (AddressSpace* space : all_address_spaces()) {
    restore_memory(*space, volume);
    space->carrier().call([space] { prepare_restored_code(*space); });
  }
}

void cut_checkpoint(Index index, Bytes note) {
  checkpoints->cut(index, std::move(note));
}

void commit_checkpoint(std::optional<Index> keep, const std::vector<Index>& read) {
  checkpoints->commit(keep, read);
}

}  // namespace understudy::runtime
