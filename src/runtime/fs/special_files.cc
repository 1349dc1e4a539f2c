#include "runtime/fs/special_files.h"

#include <linux/random.h>

#include "runtime/fs/local_logs.h"
#include "runtime/fs/made_up_node.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"

namespace understudy::runtime::fs {
namespace {

constexpr size_t kConsoleTail = 1024;
constexpr int32_t kEntropyBits = 256;

void write_log(const std::string& path, ByteView bytes) {
  host.digest.add(bytes);
  local_logs().write(path, bytes);
}

void write_console(ByteView bytes) {
  write_log(LocalLogs::kConsoleLog, bytes);
  std::string& tail = console_tail();
  tail += text_of(bytes.last(std::min(bytes.size(), kConsoleTail)));
  tail.erase(0, tail.size() - std::min(tail.size(), kConsoleTail));
}

}  // namespace

std::string& console_tail() {
  static std::string tail;
  return tail;
}

Result DeviceFile::read(Thread&, Buffers& into, Offset) {
  if (device_ == DeviceKind::kNull || device_ == DeviceKind::kConsole) return 0;
  return into.consume(SIZE_MAX, [&](MutableBytes piece) {
    if (device_ == DeviceKind::kZero || device_ == DeviceKind::kFull) {
      std::memset(piece.data(), 0, piece.size());
    } else {
      host.random.fill(piece);
    }
  });
}

Result DeviceFile::write(Thread&, Buffers& from, Offset) {
  if (device_ == DeviceKind::kFull) return -ENOSPC;
  return from.consume(SIZE_MAX, [&](ByteView piece) {
    if (device_ == DeviceKind::kConsole) write_console(piece);
  });
}

Result DeviceFile::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  const bool is_random = device_ == DeviceKind::kRandom || device_ == DeviceKind::kUrandom;
  if (!is_random || request != RNDGETENTCNT) return File::ioctl(thread, request, argument);
  guest::write(argument, kEntropyBits);
  return 0;
}

Result TextFile::read(Thread& thread, Buffers& into, Offset offset) {
  const uint64_t start = offset.value_or(position());
  if (start == 0 || !text_) text_ = static_cast<MadeUpNode&>(node()).text(thread);
  const size_t count = into.fill_from(bytes_of(*text_).subspan(std::min(start, text_->size())));
  if (!offset) set_position(start + count);
  return count;
}

Result TextFile::write(Thread&, Buffers&, Offset) {
  return unsupported(EINVAL, "writing to {}", node().path());
}

// Reading as empty would tell a server that keeps a journal here that it had never written one.
Result LogFile::read(Thread&, Buffers&, Offset) {
  notice(
      "the server cannot read {}, because it is in `logs`; if it needs what it wrote there, put "
      "the folder in `data`",
      path_);
  return -EIO;
}

Result LogFile::write(Thread&, Buffers& from, Offset offset) {
  const size_t count = from.consume(SIZE_MAX, [&](ByteView piece) { write_log(path_, piece); });
  if (!offset) set_position(position() + count);
  return count;
}

}  // namespace understudy::runtime::fs
