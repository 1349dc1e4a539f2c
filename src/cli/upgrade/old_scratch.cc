#include "cli/upgrade/old_scratch.h"

#include "base/codec.h"
#include "base/report.h"
#include "replica/process/state_version.h"

namespace understudy::cli {
namespace {

// Each start lays a folder over it, and no link on the host can give it another name.
constexpr std::string_view kAlwaysThere = "/dev/shm";

// A row of the old runtime's table. Release 0.4 has two more numbers in it.
template <size_t kMore>
struct Row {
  volume::Inode inode = 0;
  std::string path;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Bytes access_acl;
  uint64_t generation = 0;
  std::vector<std::string> hidden;
  std::array<uint64_t, kMore> more{};
};

// With three numbers: the count of rows, an inode, and the length of an absolute path.
bool begins_like_the_table(ByteView bytes) {
  size_t at = 0;
  for (int numbers = 0; numbers < 3 && at < bytes.size(); ++at) numbers += bytes[at] < 0x80;
  return at < bytes.size() && bytes[at] == '/';
}

template <size_t kMore>
std::optional<volume::Mirrors> read_table(Reader& reader) try {
  volume::Mirrors mirrors;
  volume::Inode last = 0;
  bool is_whole = false;
  for (auto left = reader.read<size_t>(); left > 0; --left) {
    const auto row = reader.read<Row<kMore>>();
    if (std::exchange(last, row.inode) >= row.inode || !row.path.starts_with('/'))
      return std::nullopt;
    is_whole |= row.path == kAlwaysThere;
    // The host was never asked about it, and the new runtime will find it where it is.
    if (row.mode == 0 && row.generation == 0 && row.hidden.empty()) continue;
    mirrors[row.inode] = {.path = row.path,
                          .ownership = {row.mode, row.uid, row.gid, row.access_acl},
                          .hidden = {row.hidden.begin(), row.hidden.end()}};
  }
  return is_whole ? std::optional(mirrors) : std::nullopt;
} catch (const DecodeError&) {
  return std::nullopt;
}

// To skip what precedes it would take the layout of all the runtime's state, so it is searched for.
template <size_t kMore>
volume::Mirrors find_table(ByteView state) {
  std::vector<volume::Mirrors> found;
  while (!state.empty()) {
    Reader reader(state);
    const auto table = begins_like_the_table(state) ? read_table<kMore>(reader) : std::nullopt;
    if (table) found.push_back(*table);
    state = table ? reader.rest() : state.subspan(1);
  }
  if (found.size() > 1) {
    report_warning(
        "cannot tell which of the host's names the server has removed in its scratch folders: they "
        "show again");
  }
  return found.size() == 1 ? found.front() : volume::Mirrors();
}

}  // namespace

volume::Mirrors read_old_mirrors(const Path& state) {
  const Path volume = state / "volume";
  return replica::who_wrote(state) == replica::WrittenBy::kRelease04
             ? find_table<2>(volume::read_attachment(volume, 2))
             : find_table<0>(volume::read_attachment(volume, 0));
}

}  // namespace understudy::cli
