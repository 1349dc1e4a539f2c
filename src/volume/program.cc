#include "volume/program.h"

#include <bit>

#include "volume/dense.h"
#include "volume/staged.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

// It would hold the attributes of inode 0, which does not exist. Its first block has the size.
constexpr Object kProgram = uint64_t{1} << 47;

using Size = std::array<uint8_t, sizeof(uint64_t)>;

uint64_t size_in(Store& files) {
  Size size{};
  files.read(kProgram, 0, size);
  return std::bit_cast<uint64_t>(size);
}

}  // namespace

void write_program(Store& files, ByteView program) {
  files.zero(kProgram, 0, kGiB);
  files.write(kProgram, 0, std::bit_cast<Size>(program.size()));
  files.write(kProgram, kBlockSize, program);
}

uint64_t blocks_of_program(Store& files) {
  return files.has(kProgram, 0) ? with_index(1 + blocks_for(size_in(files))) : 0;
}

Bytes read_program(const Folder& folder, bool is_staged) {
  const std::optional<Staged> copy = is_staged ? load_staged(folder) : std::nullopt;
  Store files(folder, kFiles, Access::kRead);
  files.load(copy ? copy->manifest : require_manifest(folder));
  Bytes program(size_in(files));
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
