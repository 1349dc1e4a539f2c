#include "volume/program.h"

#include <bit>

#include "volume/store.h"

namespace understudy::volume {
namespace {

// It would hold the attributes of inode 0, which does not exist. Its first block has the size.
constexpr Object kProgram = uint64_t{1} << 47;

using Size = std::array<uint8_t, sizeof(uint64_t)>;

}  // namespace

void write_program(Store& files, ByteView program) {
  files.zero(kProgram, 0, kGiB);
  files.write(kProgram, 0, std::bit_cast<Size>(program.size()));
  files.write(kProgram, kBlockSize, program);
}

Bytes read_program(const Folder& folder) {
  Store files(folder, kFiles, Access::kRead);
  files.load(require_manifest(folder));
  Size size{};
  files.read(kProgram, 0, size);
  Bytes program(std::bit_cast<uint64_t>(size));
  files.read(kProgram, kBlockSize, program);
  return program;
}

void commit_program(const Folder& folder, ByteView program, Bytes note) {
  Manifest manifest = require_manifest(folder);
  if (manifest.checkpoint.note == note && std::ranges::equal(read_program(folder), program)) {
    return refresh_manifest(folder);
  }
  Stores stores(folder, Access::kWrite);
  stores.load(manifest);
  write_program(stores[kFiles], program);
  manifest.checkpoint.note = std::move(note);
  stores.commit_now(std::move(manifest.checkpoint));
}

}  // namespace understudy::volume
