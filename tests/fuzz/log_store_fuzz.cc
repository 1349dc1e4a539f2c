// Writes a log, spoils its files as the input says, and opens it again. Whatever the Store then
// offers must be what was written, and anything short of that must be owned up to.
#include <fcntl.h>

#include "log/disk/frame.h"
#include "log/disk/segment_pool.h"
#include "tests/log/scratch_store.h"

namespace understudy::log {
namespace {

using testing::ScratchStore;

constexpr GroupId kGroup = 9;

class Input {
 public:
  explicit Input(ByteView bytes) : bytes_(bytes) {}

  uint64_t between(uint64_t least, uint64_t most) {
    uint64_t value = 0;
    for (uint64_t range = most - least; range > 0 && !bytes_.empty(); range >>= 8) {
      value = value << 8 | bytes_.front();
      bytes_ = bytes_.subspan(1);
    }
    return least + value % (most - least + 1);
  }

  Bytes rest() const { return copy_of(bytes_); }

 private:
  ByteView bytes_;
};

// Returns each entry's Base. Every write is one frame.
std::vector<Base> write_log(ScratchStore& store, Input& input) {
  std::vector<Base> bases{Base{}};
  Index trimmed = 0;
  store.write({Promise{.group = kGroup}});
  for (int left = input.between(1, 24); left > 0; --left) {
    const auto payload = SharedBytes(Bytes(input.between(0, 9000), left));
    const Entry entry{{1, bases.size()}, payload};
    bases.push_back(extend(bases.back(), entry));
    std::vector<Record> records{entry};
    if (input.between(0, 7) == 7) {
      trimmed = input.between(trimmed + 1, entry.position.index);
      records.emplace_back(Trim{bases[trimmed]});
    }
    store.write(std::move(records));
  }
  return bases;
}

// Gives a frame other records and the right checksum, which lets the input reach the decoder.
void forge(Bytes& file, const Path& path, size_t offset, const Bytes& records) {
  const ByteView rest = ByteView(file).subspan(offset);
  FrameHeader header = header_starting(rest);
  header.records_start = std::max<uint32_t>(header.records_start, sizeof header);
  header.records_size = records.size();
  if (header.size() > rest.size()) return;
  header.checksum = checksum_of(header, records);
  Bytes payloads(header.records_start - sizeof header);
  copy_content(rest, sizeof header, payloads);
  const std::array<ByteView, 3> pieces{header.bytes(), payloads, records};
  const Address address{header.salt, segment_number(path).value(), offset};
  std::ranges::copy(seal(pieces, address, header.tag()), &file[offset]);
}

enum class Harm : uint8_t { kFlip, kCut, kDelete, kCopy, kForge };

void spoil(const std::vector<Path>& files, Harm harm, Input& input) {
  const auto any_file = [&] { return files[input.between(0, files.size() - 1)]; };
  const Path path = any_file();
  Bytes content = read_file(path);
  const auto at = input.between(0, content.size());
  if (harm == Harm::kFlip && at < content.size()) content[at] ^= input.between(0, 255);
  if (harm == Harm::kCut) content.resize(at);
  if (harm == Harm::kCopy) content = read_file(any_file());
  if (harm == Harm::kForge) {
    forge(content, path, at / kBlockSize * kBlockSize, input.rest());
  }
  write_at(open_file(path, O_WRONLY | O_TRUNC).get(), content, 0);
  if (harm == Harm::kDelete) std::filesystem::remove(path);
}

void run(Input& input) {
  ScratchStore store;
  store.reopen();
  const auto harm = static_cast<Harm>(input.between(0, 4));
  const std::vector<Base> written = write_log(store, input);
  store.close();
  spoil(store.segments(), harm, input);

  const Recovered found = store.reopen();
  const Index base = found.base.position.index;
  const Index last = base + found.entries.size();
  if (harm != Harm::kForge) {
    INVARIANT(last < written.size() && found.base == written[base]);
    INVARIANT(std::equal(found.entries.begin(), found.entries.end(), written.begin() + base + 1));
    // Losing the last file looks like an old disk, which the restart rule deals with.
    INVARIANT(harm != Harm::kFlip || !found.damage.empty() || last + 1 == written.size());
    INVARIANT(found.damage.empty() || found.promise.incomplete || found.promise.group == 0);
  }
  INVARIANT(store.read(base + 1, last).size() == found.entries.size());
  store.write({Entry{{2, last + 1}, SharedBytes(Bytes(100))}});
  const Recovered again = store.reopen();
  INVARIANT(again.damage.empty() && again.entries.size() == found.entries.size() + 1);
}

}  // namespace
}  // namespace understudy::log

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  understudy::log::Input input({data, size});
  understudy::log::run(input);
  return 0;
}
